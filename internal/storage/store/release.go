package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// References lie in the order of their bodies, so those of a large account can't be deleted as a range, and don't fit one batch.
// A step lists them on disk as it goes, in pages that mean nothing until its commit adds their head. Commit then works off
// the pages before it returns, and after a crash the start does. See journal/erasing-in-bounded-memory.md.
//
//	'R' epoch list 0 account  -> those that the step has taken up again, which stay
//	'R' epoch list 1 number   -> a page
const (
	releasesPerPage = 4096
	releaseListSize = 1 + 8 + 8 // of what a list's keys begin with
)

// A release is a body, its owner, and 1 if it is only retained.
type release [len(mailbox.ContentID{}) + len(mailbox.ID{}) + 1]byte

func releaseOf(content mailbox.ContentID, owner mailbox.ID, retained bool) (r release) {
	copy(r[copy(r[:], content[:]):], owner[:])
	if retained {
		r[len(r)-1] = 1
	}
	return r
}

// releases are those of the present step.
type releases struct {
	count int
	list  []byte // nil while they are few
	page  []byte
	kept  map[release]bool
}

// Release implements ledger.KV.
func (a *Account) Release(reference ledger.Reference, retained bool) {
	all, r := &a.releases, releaseOf(reference.Content, reference.Message, retained)
	all.count++
	if all.count <= releasesPerPage || a.s.readOnly || a.frozen != nil {
		a.letGo(a.writer(), r)
		return
	}
	if all.list == nil {
		epoch := new(a.s.Disk()).Position().Epoch
		all.list = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{meta.ReleaseKey}, epoch), rand.Uint64())
		all.kept = map[release]bool{}
	}
	delete(all.kept, r)
	all.page = append(all.page, r[:]...)
	if all.count%releasesPerPage == 0 && a.s.Err() == nil {
		a.check(a.s.db.Set(all.pageKey(), all.page))
		all.page = all.page[:0]
	}
}

func (all *releases) pageKey() []byte {
	return binary.BigEndian.AppendUint64(append(slices.Clip(all.list), 1), uint64(all.count))
}

// keep notes a reference that the step makes. It must never be without it, or the body might be collected.
func (all *releases) keep(content mailbox.ContentID, owner mailbox.ID, retained bool) {
	if all.list != nil {
		all.kept[releaseOf(content, owner, retained)] = true
	}
}

func (a *Account) letGo(batch *meta.Batch, r release) {
	content := mailbox.ContentID(r[:])
	if owner := a.owner(mailbox.ID(r[len(content):])); r[len(r)-1] == 1 {
		body.Unretain(batch, content, owner)
	} else {
		body.Unlink(batch, content, owner)
	}
}

// sealReleases adds the head of the step's list to its batch. It returns that list, or nil.
func (a *Account) sealReleases() []byte {
	all := a.releases
	a.releases = releases{}
	if all.list == nil {
		return nil
	}
	if len(all.page) > 0 {
		a.check(a.writer().Set(all.pageKey(), all.page))
	}
	var kept []byte
	for r := range all.kept {
		kept = append(kept, r[:]...)
	}
	a.check(a.writer().Set(slices.Concat(all.list, []byte{0}, []byte(a.name)), kept))
	return all.list
}

// finishReleases works off the lists whose keys begin with a prefix. It only deletes one that has no head, or is not of
// the given epoch: a program that doesn't know of them has run since, and its references may be in use again.
func (s *Store) finishReleases(prefix []byte, epoch uint64) (err error) {
	scanErr := s.db.Scan(meta.Under(meta.ReleaseKey), func(it *meta.Iterator) {
		for it.SeekGE(prefix); it.Valid() && bytes.HasPrefix(it.Key(), prefix) && err == nil; {
			head, kept := bytes.Clone(it.Key()), bytes.Clone(it.Value())
			it.Next()
			if head[releaseListSize] == 0 && epochOfList(head) == epoch {
				err = s.finishList(it, head, kept)
			}
			if err == nil {
				err = s.db.Delete(head)
			}
		}
	})
	return cmp.Or(err, scanErr)
}

func epochOfList(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// finishList moves an iterator past the pages that follow a head.
func (s *Store) finishList(it *meta.Iterator, head, kept []byte) error {
	a, stays := &Account{name: string(head[releaseListSize+1:])}, map[release]bool{}
	for r := range slices.Chunk(kept, len(release{})) {
		stays[release(r)] = true
	}
	for ; it.Valid() && bytes.HasPrefix(it.Key(), head[:releaseListSize]); it.Next() {
		s.GiveWay(context.Background())
		if err := s.Err(); err != nil {
			return err
		}
		batch := s.db.NewBatch()
		for r := range slices.Chunk(it.Value(), len(release{})) {
			if !stays[release(r)] {
				a.letGo(batch, release(r))
			}
		}
		if err := cmp.Or(batch.Delete(it.Key()), s.db.Apply(batch), batch.Close()); err != nil {
			return err
		}
	}
	return it.Error()
}
