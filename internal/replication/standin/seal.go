package standin

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrLocked is the error of reading a stream that is Locked.
var ErrLocked = errors.New("the stream was sealed with a key that this side doesn't have")

// Seal returns a keeper whose entries and notes another can neither read, change, nor move to another place. It can
// only withhold them. The pair's keys come newest first. No stream's name may begin with "key-".
//
// Each stream has a key of its own, which follows from its name and the pair's newest key. While that is being changed,
// the head also holds the stream's key under the older one, as the peer may have either. A stream that was begun before
// the newest key came takes no more: it answers that its length is 0, so that the writer begins another.
func Seal(k Keeper, keys func() []string) Keeper {
	return &sealed{Keeper: k, keys: keyring{read: keys}, writing: map[string]*seal{}}
}

type sealed struct {
	Keeper
	keys keyring

	mu      sync.Mutex
	writing map[string]*seal // by stream; up to MaxStreams
	heir    root             // the newest, when the keeper was last seen to have all the bequests that it needs
}

// MayNeedOldKey reports whether the pair's key is being changed, and a sealed keeper may have a stream that only the old one opens. A List sees to that.
func MayNeedOldKey(k Keeper) bool {
	s, isSealed := k.(*sealed)
	if !isSealed {
		return false
	}
	present, _ := s.keys.roots()
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(present) > 1 && s.heir != present[0]
}

// A seal's nonces are random, as a batch that was refused may be followed by another at the same index.
type seal struct {
	cipher.AEAD
	key  []byte
	root root // by which we have it
}

// What is not an entry is sealed as if it had one of these for its index.
const (
	noteIndex = 1<<64 - 1 - iota
	keyIndex
)

const wrappedKeySize = 32 + 12 + 16

func newSeal(key []byte, from root) *seal {
	block, _ := aes.NewCipher(key) // it has 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return &seal{aead, key, from}
}

func sealOf(from root, stream string) *seal {
	return newSeal(derive(string(from), "stream "+stream), from)
}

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
func unlock(roots []root, stream string, entry []byte) (_ *seal, head []byte) {
	wrapped, closed := splitHead(entry)
	for _, from := range roots {
		s := sealOf(from, stream)
		if key, ok := s.open(nil, keyIndex, wrapped); ok {
			s = newSeal(key, from)
		}
		if head, ok := s.open(nil, 0, closed); ok {
			return s, head
		}
	}
	return nil, nil
}

// survey lists the keeper, with all the roots that we have or can get from it. The first of those are the lasting ones,
// to which the newest key leads.
func (k *sealed) survey(ctx context.Context) (list []Info, roots []root, lasting int, err error) {
	if list, err = k.Keeper.List(ctx); err != nil {
		return nil, nil, 0, err
	}
	present, earlier := k.keys.roots()
	roots = withBequests(present[:1], list)
	var passing []root
	for _, old := range slices.Concat(present[1:], earlier) {
		inUse := func(info Info) bool {
			s, _ := unlock(withBequests([]root{old}, list), info.Stream, info.Head)
			return s != nil
		}
		if slices.Contains(roots, old) || !slices.ContainsFunc(list, inUse) {
			continue
		} else if bequeath(ctx, k.Keeper, old, present[0]) == nil {
			roots = withBequests(append(roots, old), list)
		} else { // the list says so, and the next tries again
			passing = append(passing, old)
		}
	}
	if len(passing) == 0 {
		k.mu.Lock()
		k.heir = present[0]
		k.mu.Unlock()
	}
	lasting, roots = len(roots), withBequests(append(roots, passing...), list)
	return slices.DeleteFunc(list, isBequest), roots, lasting, nil
}

// sealsOf returns those that a stream's entries may have: the head's or, if that is lost, one for each key.
func (k *sealed) sealsOf(ctx context.Context, stream string) (seals []*seal, _ error) {
	list, roots, _, err := k.survey(ctx)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(list, func(info Info) bool { return info.Stream == stream })
	if i < 0 {
		return nil, ErrNoStream
	}
	if s, _ := unlock(roots, stream, list[i].Head); s != nil {
		return []*seal{s}, nil
	} else if len(list[i].Head) > 0 {
		return nil, ErrLocked
	}
	for _, from := range roots {
		seals = append(seals, sealOf(from, stream))
	}
	return seals, nil
}

func (k *sealed) sealFor(ctx context.Context, b *Batch, newest root) (*seal, error) {
	k.mu.Lock()
	s := k.writing[b.Stream]
	k.mu.Unlock()
	if s != nil && s.root == newest {
		return s, nil
	} else if s != nil {
		_, _, _, _ = k.survey(ctx) // for its bequest, which any later list tries again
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
	roots, _ := k.keys.roots()
	s, err := k.sealFor(ctx, &b, roots[0])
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
		if index == 0 && len(roots) > 1 {
			buf = sealOf(roots[1], b.Stream).close(append(buf, 1), keyIndex, s.key)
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
	list, roots, lasting, err := k.survey(ctx)
	for i := range list {
		info := &list[i]
		s, head := unlock(roots, info.Stream, info.Head)
		if s == nil {
			info.Locked, info.Damaged = len(info.Head) > 0, info.Damaged || len(info.Head) == 0
			info.Head, info.Note = nil, nil
			continue
		}
		note, ok := s.open(nil, noteIndex, info.Note)
		info.Damaged = info.Damaged || !ok && len(info.Note) > 0
		info.Head, info.Note, info.OldKey = head, note, !slices.Contains(roots[:lasting], s.root)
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
