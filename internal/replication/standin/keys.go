package standin

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"
)

func derive(secret, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, []byte(secret), nil, "twinbox stand-in "+purpose, 32) // that length is never refused
	return key
}

// A root follows from one of the pair's keys, and gives the keys of the streams.
type root string

// keyring follows the pair's keys.
type keyring struct {
	read func() []string

	mu      sync.Mutex
	at      time.Time
	keys    []string
	present []root // of those keys
	earlier []root // of the last few that have been dropped since the start
}

const (
	// keysLast spares most batches a look at the key's files.
	keysLast    = 20 * time.Millisecond
	earlierKept = 4
)

// roots returns them newest first.
func (r *keyring) roots() (present, earlier []root) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.keys != nil && time.Since(r.at) < keysLast {
		return r.present, r.earlier
	}
	began := time.Now()
	r.mu.Unlock()
	keys := r.read()
	r.mu.Lock()
	if began.Before(r.at) { // another has read them later
		return r.present, r.earlier
	}
	if r.at = began; !slices.Equal(keys, r.keys) {
		was := slices.Concat(r.present, r.earlier)
		r.keys, r.present = keys, nil
		for _, key := range keys {
			r.present = append(r.present, root(derive(key, "streams")))
		}
		was = slices.DeleteFunc(was, func(old root) bool { return slices.Contains(r.present, old) })
		r.earlier = was[:min(len(was), earlierKept)]
	}
	return r.present, r.earlier
}

// A side that has an old root and a new one leaves the first with the keeper, sealed under the second. So a stream stays
// readable when its key is dropped, though nobody has lodged it again, and though its writer is lost.
// Such a bequest is the head of a stream that is dropped at once.
const bequestPrefix = "key-"

func isBequest(info Info) bool { return strings.HasPrefix(info.Stream, bequestPrefix) }

// withBequests adds the roots that some lead to.
func withBequests(roots []root, list []Info) []root {
	roots = slices.Clone(roots)
	for i := 0; i < len(roots); i++ {
		for _, info := range list {
			if !isBequest(info) {
				continue
			}
			if old, ok := sealOf(roots[i], info.Stream).open(nil, keyIndex, info.Head); ok && !slices.Contains(roots, root(old)) {
				roots = append(roots, root(old))
			}
		}
	}
	return roots
}

// bequeath returns nil once the keeper durably has the bequest, from this side or the other.
func bequeath(ctx context.Context, k Keeper, old, heir root) error {
	name := bequestPrefix + hex.EncodeToString(derive(string(heir), "bequest "+string(old))[:16])
	err := Append(ctx, k, Batch{Stream: name, Entries: [][]byte{sealOf(heir, name).close(nil, keyIndex, []byte(old))}})
	if _, there := errors.AsType[*LengthError](err); err == nil || there || errors.Is(err, ErrDropped) {
		err = k.Drop(ctx, name, 1)
	}
	return err
}
