package body

import (
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// retainedIndex is index for the bodies that are only retained. One that was never stored has no entry, so it goes by their own keys.
func (c *scrub) retainedIndex(ctx context.Context) error {
	for from := []byte{meta.RetainedKey}; from != nil; {
		var page []item
		err := c.withView(func(v view) (err error) {
			page, from, err = v.retainedFrom(from)
			return err
		})
		for i := 0; i < len(page) && err == nil; i++ {
			if it := page[i]; !it.referenced && !c.seemsSound(it) {
				var found Finding
				if found, err = c.examine(it.id, it.stored); found != Fine {
					c.checked(c.at, it.id, found)
				}
			}
			c.rest(ScrubIndexCost)
			err = errors.Join(err, ctx.Err())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retainedFrom returns a page of them, and the key at which the next begins, or nil.
func (v view) retainedFrom(from []byte) (page []item, next []byte, _ error) {
	keys, err := v.retained()
	if err != nil {
		return nil, nil, err
	}
	defer keys.Close()
	for keys.SeekGE(from); keys.Valid(); keys.Next() {
		id := mailbox.ContentID(keys.Key()[1:keySize])
		if len(page) > 0 && page[len(page)-1].id == id {
			continue
		}
		if len(page) == scrubPage {
			return page, retainedKey(id, nil), nil
		}
		it, err := v.find(id)
		if err != nil {
			return nil, nil, err
		}
		page = append(page, it)
	}
	return page, nil, keys.Error()
}

// examine reads a body that doesn't seem sound, and then sees who wants it.
func (c *scrub) examine(id mailbox.ContentID, stored bool) (found Finding, _ error) {
	if err := c.Verify(id); !Absent(err) {
		return Fine, err
	}
	err := c.withView(func(v view) error {
		used, kept, err := v.wanted(id)
		switch {
		case used && stored:
			found = Spoilt
		case used:
			found = Awaited
		case kept && stored:
			found = RetainedSpoilt
		case kept:
			found = RetainedAbsent
		}
		return err
	})
	return found, err
}

// wanted reports whether a body has a reference, or else is retained.
func (v view) wanted(id mailbox.ContentID) (used, kept bool, _ error) {
	if used, err := v.referenced(id); used || err != nil {
		return used, false, err
	}
	keys, err := v.retained()
	if err != nil {
		return false, false, err
	}
	defer keys.Close()
	kept, err = keys.has(id)
	return false, kept, err
}
