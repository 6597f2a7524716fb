package body

import (
	"encoding/binary"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Linked remembers the last million or so bodies that were linked. Each of those is in use, or has been made a suspect by
// Unlink, so vet need not look it up. One that is forgotten costs a lookup, and a wrong one leaves garbage for the scrub.
// The zero value is ready, is safe for concurrent use, and grows to 8 MiB.
type Linked struct{ shards [256]linkedShard }

type linkedShard struct {
	sync.Mutex
	buckets *[1024]linkedBucket
}

// linkedBucket has a part of each id, the latest first.
type linkedBucket [8]uint32

// with needs no hash, as an id is one.
func (c *Linked) with(id mailbox.ContentID, use func(b *linkedBucket, part uint32)) {
	shard := &c.shards[id[0]]
	shard.Lock()
	defer shard.Unlock()
	if shard.buckets == nil {
		shard.buckets = new([1024]linkedBucket)
	}
	use(&shard.buckets[int(binary.BigEndian.Uint16(id[1:]))%len(shard.buckets)], binary.BigEndian.Uint32(id[3:])|1)
}

// Note goes with Link.
func (c *Linked) Note(id mailbox.ContentID) {
	c.with(id, func(b *linkedBucket, part uint32) {
		if !slices.Contains(b[:], part) {
			copy(b[1:], b[:])
			b[0] = part
		}
	})
}

func (c *Linked) has(id mailbox.ContentID) (found bool) {
	c.with(id, func(b *linkedBucket, part uint32) { found = slices.Contains(b[:], part) })
	return found
}

// forget is for a body that has been found dead, and may yet be stored again.
func (c *Linked) forget(id mailbox.ContentID) {
	c.with(id, func(b *linkedBucket, part uint32) {
		if i := slices.Index(b[:], part); i >= 0 {
			b[i] = 0
		}
	})
}
