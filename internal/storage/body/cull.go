package body

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A body is a suspect if it had no reference when it was vetted, or has lost one. Only suspects are collected.
//
//	'G' id        no message had come for it
//	'G' id owner  that owner has let go of it

const (
	// grace is how long a body stays readable after its last reference has gone.
	grace = 3 * time.Second

	suspectsPage = 1024
	maxDead      = 1 << 17 // suspects that wait out one grace together
	maxDrops     = 32      // entries deleted under one hold of a shard's lock
)

// suspect is such a key.
type suspect []byte

func suspectKey(id mailbox.ContentID, owner []byte) suspect {
	return append(append(append(make([]byte, 0, keySize+len(owner)), meta.SuspectKey), id[:]...), owner...)
}

func (s suspect) id() mailbox.ContentID { return mailbox.ContentID(s[1:]) }

// cull deletes the entries of the suspects that have no reference, and still none after the grace.
func (c *collector) cull(ctx context.Context) (err error) {
	for from := []byte{meta.SuspectKey}; from != nil; {
		var dead []suspect
		for from != nil && len(dead) < maxDead {
			if dead, from, err = c.sift(dead, from); cmp.Or(err, ctx.Err()) != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
		if len(dead) > 0 {
			sleep.For(ctx, grace)
		}
		for len(dead) > 0 {
			n := 1
			for n < min(len(dead), maxDrops) && dead[n].id()[0] == dead[0].id()[0] {
				n++
			}
			if err = ctx.Err(); err == nil {
				err = c.drop(dead[:n])
			}
			if dead = dead[n:]; err != nil {
				return err
			}
		}
	}
	return nil
}

// sift goes through a page of suspects. It clears those that are in use or retained, adds the rest to dead, and returns where to go on, or nil.
func (c *collector) sift(dead []suspect, from []byte) (_ []suspect, next []byte, err error) {
	list, err := c.db.NewIter(meta.Span{From: from, To: []byte{meta.SuspectKey + 1}})
	if err != nil {
		return nil, nil, err
	}
	cleared := c.db.NewBatch()
	defer cleared.Close()
	err = c.withView(func(v view) error { // which is no older than the list
		retained, err := v.retained()
		if err != nil {
			return err
		}
		defer retained.Close()
		list.First()
		for n := 0; list.Valid() && n < suspectsPage; n++ {
			id := suspect(list.Key()).id()
			stays, err := v.referenced(id)
			if err == nil && !stays {
				stays, err = retained.has(id)
			}
			if err != nil {
				return err
			} else if stays {
				_ = cleared.Delete(list.Key()) // can't fail without an index
			} else {
				dead = append(dead, bytes.Clone(list.Key()))
			}
			list.Next()
		}
		return c.db.Apply(cleared)
	})
	if list.Valid() {
		next = bytes.Clone(list.Key())
	}
	return dead, next, errors.Join(err, list.Close())
}

// drop deletes entries of one shard, but for those that have turned out to be in use.
//
// Whoever adds a reference holds a pin or another reference until it is committed, and no pin
// comes or goes under the lock. The deletion follows the Unlink in Pebble's log, so no crash keeps it alone.
func (c *collector) drop(dead []suspect) error {
	shard := c.lock(dead[0].id())
	defer shard.Unlock()
	v, err := c.view()
	if err != nil {
		return err
	}
	defer v.Close()
	retained, err := v.retained()
	if err != nil {
		return err
	}
	defer retained.Close()
	batch := c.db.NewBatch()
	defer batch.Close()
	var dropped []mailbox.ContentID
	for _, key := range dead {
		it, err := v.find(key.id())
		if err != nil {
			return err
		}
		isRetained, err := retained.has(it.id)
		switch {
		case err != nil:
			return err
		case it.referenced, isRetained:
		case len(key) == keySize && c.keepsUnlisted(it.Segment):
		case shard.pinned[it.id] != nil:
			c.Freed(0) // it may be let go without ever being linked
			continue
		case it.stored && (len(dropped) == 0 || dropped[len(dropped)-1] != it.id):
			shard.early.take(it.id)
			_ = batch.Delete(entryKey(it.id))
			_ = batch.Delete(lineKey(it.Location))
			if live, counted := c.live[it.Segment]; counted {
				c.count(batch, it.Segment, live-it.Length)
			}
			dropped = append(dropped, it.id)
		}
		c.linked.forget(it.id)
		_ = batch.Delete(key)
	}
	return c.commitWithoutSummaries(batch, dropped)
}
