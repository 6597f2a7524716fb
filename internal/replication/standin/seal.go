package standin

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// ErrLocked is the error of reading a stream that is Locked.
var ErrLocked = errors.New("the stream was sealed with a key that this side doesn't have")

// Seal returns a keeper whose entries and notes another can neither read, change, nor move to another place. It can
// only withhold them. The pair's keys come newest first, and are asked for once a second at most.
//
// Each stream has a key of its own, which follows from its name and the pair's newest key. While that is being changed,
// the head also holds the stream's key under the older one, as the peer may have either. A stream that was begun before
// the newest key came takes no more: it answers that its length is 0, so that the writer begins another.
func Seal(k Keeper, keys func() []string) Keeper {
	return &sealed{Keeper: k, keys: recent{read: keys}, writing: map[string]*seal{}}
}

type sealed struct {
	Keeper
	keys recent

	mu      sync.Mutex
	writing map[string]*seal // by stream; up to MaxStreams
}

// recent spares each batch a look at the key's files.
type recent struct {
	read func() []string

	mu   sync.Mutex
	keys []string
	at   time.Time
}

const keysLast = time.Second

func (r *recent) get() []string {
	r.mu.Lock()
	keys := r.keys
	stale := keys == nil || time.Since(r.at) >= keysLast
	r.mu.Unlock()
	if stale {
		keys = r.read()
		r.mu.Lock()
		r.keys, r.at = keys, time.Now()
		r.mu.Unlock()
	}
	return keys
}

func derive(pairKey, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, []byte(pairKey), nil, "twinbox stand-in "+purpose, 32) // that length is never refused
	return key
}

// A seal's nonces are random, as a batch that was refused may be followed by another at the same index.
type seal struct {
	cipher.AEAD
	key     []byte
	pairKey string // by which we have it
}

// What is not an entry is sealed as if it had one of these for its index.
const (
	noteIndex = 1<<64 - 1 - iota
	keyIndex
)

const wrappedKeySize = 32 + 12 + 16

func newSeal(key []byte, pairKey string) *seal {
	block, _ := aes.NewCipher(key) // it has 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return &seal{aead, key, pairKey}
}

func sealOf(pairKey, stream string) *seal { return newSeal(derive(pairKey, "stream "+stream), pairKey) }

func (s *seal) close(to []byte, index uint64, plain []byte) []byte {
	return s.Seal(to, nil, plain, binary.BigEndian.AppendUint64(nil, index))
}

func (s *seal) open(to []byte, index uint64, closed []byte) (plain []byte, ok bool) {
	plain, err := s.Open(to, nil, closed, binary.BigEndian.AppendUint64(nil, index))
	return plain, err == nil
}

// splitHead parts a count of 0 or 1, so many wrapped keys, and the sealed head.
func splitHead(entry []byte) (wrapped, head []byte) {
	if len(entry) == 0 || entry[0] > 1 || len(entry) < 1+int(entry[0])*wrappedKeySize {
		return nil, nil
	}
	end := 1 + int(entry[0])*wrappedKeySize
	return entry[1:end], entry[end:]
}

// unlock returns nil if no key opens a stream's head.
func unlock(keys []string, stream string, entry []byte) (_ *seal, head []byte) {
	wrapped, closed := splitHead(entry)
	for _, pairKey := range keys {
		s := sealOf(pairKey, stream)
		if key, ok := s.open(nil, keyIndex, wrapped); ok {
			s = newSeal(key, pairKey)
		}
		if head, ok := s.open(nil, 0, closed); ok {
			return s, head
		}
	}
	return nil, nil
}

// sealsOf returns those that a stream's entries may have: the head's or, if that is lost, one for each key.
func (k *sealed) sealsOf(ctx context.Context, stream string) (seals []*seal, _ error) {
	list, err := k.Keeper.List(ctx)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(list, func(info Info) bool { return info.Stream == stream })
	if i < 0 {
		return nil, ErrNoStream
	}
	if s, _ := unlock(k.keys.get(), stream, list[i].Head); s != nil {
		return []*seal{s}, nil
	} else if len(list[i].Head) > 0 {
		return nil, ErrLocked
	}
	for _, pairKey := range k.keys.get() {
		seals = append(seals, sealOf(pairKey, stream))
	}
	return seals, nil
}

func (k *sealed) sealFor(ctx context.Context, b *Batch, newest string) (*seal, error) {
	k.mu.Lock()
	s := k.writing[b.Stream]
	k.mu.Unlock()
	if s != nil && s.pairKey == newest {
		return s, nil
	} else if s != nil {
		return nil, &LengthError{}
	}
	if s = sealOf(newest, b.Stream); b.At > 0 {
		seals, err := k.sealsOf(ctx, b.Stream)
		if errors.Is(err, ErrNoStream) || errors.Is(err, ErrLocked) || err == nil && !bytes.Equal(seals[0].key, s.key) {
			return nil, &LengthError{}
		} else if err != nil {
			return nil, err
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.writing) >= MaxStreams {
		clear(k.writing)
	}
	k.writing[b.Stream] = s
	return s, nil
}

var sealing = sync.Pool{New: func() any { return new([]byte) }}

func (k *sealed) Begin(ctx context.Context, b Batch) (wait func() error) {
	if err := b.check(); err != nil {
		return failed(err)
	}
	keys := k.keys.get()
	s, err := k.sealFor(ctx, &b, keys[0])
	if err != nil {
		return failed(err)
	}
	size := len(b.Note) + sealRoom
	for _, e := range b.Entries {
		size += len(e) + sealRoom
	}
	room := sealing.Get().(*[]byte)
	defer sealing.Put(room)
	*room = slices.Grow((*room)[:0], size)
	buf, closed := *room, Batch{Stream: b.Stream, At: b.At, Entries: make([][]byte, len(b.Entries))}
	for i, e := range b.Entries {
		index := b.At + uint64(i)
		if index == 0 && len(keys) > 1 {
			buf = sealOf(keys[1], b.Stream).close(append(buf, 1), keyIndex, s.key)
		} else if index == 0 {
			buf = append(buf, 0)
		}
		buf = s.close(buf, index, e)
		closed.Entries[i], buf = buf, buf[len(buf):]
	}
	if len(b.Note) > 0 {
		closed.Note = s.close(buf, noteIndex, b.Note)
	}
	return k.Keeper.Begin(ctx, closed)
}

func (k *sealed) List(ctx context.Context) ([]Info, error) {
	list, err := k.Keeper.List(ctx)
	keys := k.keys.get()
	for i := range list {
		info := &list[i]
		s, head := unlock(keys, info.Stream, info.Head)
		if s == nil {
			info.Locked, info.Damaged = len(info.Head) > 0, info.Damaged || len(info.Head) == 0
			info.Head, info.Note = nil, nil
			continue
		}
		note, ok := s.open(nil, noteIndex, info.Note)
		info.Damaged = info.Damaged || !ok && len(info.Note) > 0
		info.Head, info.Note, info.OldKey = head, note, s.pairKey != keys[0]
	}
	return list, err
}

func (k *sealed) Read(ctx context.Context, stream string, from uint64, visit func(uint64, []byte) error) error {
	seals, err := k.sealsOf(ctx, stream)
	if err != nil {
		return err
	}
	var buf []byte
	next, whole := from, true
	err = k.Keeper.Read(ctx, stream, from, func(index uint64, entry []byte) error {
		if index == 0 {
			_, entry = splitHead(entry)
		}
		for _, s := range seals {
			if plain, ok := s.open(buf[:0], index, entry); ok && index >= next && index < keyIndex {
				buf, next, whole = plain, index+1, whole && index == next
				return visit(index, plain)
			}
		}
		whole = false
		return nil
	})
	if err == nil && !whole {
		return fmt.Errorf("%w: some entries of %s are not those that were lodged", ErrDamaged, stream)
	}
	return err
}
