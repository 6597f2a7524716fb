package deleted

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// BinReader returns an account's deleted messages, each once, whichever side has them. It goes through the bins twice: to choose
// the records, and to return them. So it holds only a short note of each, and none of the records.
type BinReader struct {
	bins      *Bins
	account   string
	link      *replica.Link // on another, the peer may have another disk
	lastPurge any

	read   [2]uint64 // how far Find has read our bin, and the peer's
	finds  uint32
	chosen map[shortDeletion]choice
}

// shortDeletion is a deletion with only the start of its body's hash.
type shortDeletion struct {
	id      mailbox.ID
	content uint64
}

func shortly(m *ledger.Binned) shortDeletion {
	return shortDeletion{m.ID, binary.BigEndian.Uint64(m.Content[:])}
}

// choice is the record that stands for a deletion, and what Supersedes needs of it.
type choice struct {
	serial   uint64
	deleted  mailbox.Stamp
	at       int64
	find     uint32 // the one that made it
	bin      uint8  // as in read
	presumed bool
	keptBy   [2]bool // the sides of another pair; see Compare
}

// Reader returns one that is at the start.
func (b *Bins) Reader(account string) *BinReader {
	lastPurge, _ := b.lastPurge.Load(account)
	return &BinReader{bins: b, account: account, chosen: map[shortDeletion]choice{}, lastPurge: lastPurge}
}

// Outdated reports whether a purge may have dropped some of what it has found.
func (r *BinReader) Outdated() bool {
	now, _ := r.bins.lastPurge.Load(r.account)
	return now != r.lastPurge
}

// Count returns how many it has found in all.
func (r *BinReader) Count() int64 { return int64(len(r.chosen)) }

func (r *BinReader) pages() [2]binCall { return [2]binCall{r.bins.page, r.bins.peerPage} }

// Found is the messages that one call of Find has found.
type Found struct {
	r     *BinReader
	find  uint32
	first [2]uint64 // in each bin, a serial that is no higher than any of theirs; 0 if there is none
}

// Find finds those that it has not found before. With ErrApart it finds only this side's.
func (r *BinReader) Find(ctx context.Context) (found Found, err error) {
	if l := r.bins.engine.Standing().Link; l != r.link {
		r.link, r.read[1] = l, 0
	}
	r.finds++
	found = Found{r: r, find: r.finds}
	for bin := 0; bin < len(r.read) && err == nil; bin++ {
		err = eachPage(ctx, r.pages()[bin], r.account, &r.read[bin], func(page []ledger.Binned) error {
			for _, m := range page {
				was, again := r.chosen[shortly(&m)]
				if !again || was.find == r.finds && m.Supersedes(&ledger.Binned{ID: m.ID, Deleted: was.deleted, At: was.at, Presumed: was.presumed}) {
					r.chosen[shortly(&m)] = choice{serial: m.Serial, deleted: m.Deleted, at: m.At, find: r.finds, bin: uint8(bin), presumed: m.Presumed}
					found.first[bin] = cmp.Or(found.first[bin], m.Serial)
				}
			}
			return nil
		})
	}
	return found, err
}

// Each visits about so many at a time, but for those that have gone since, and those that both sides of another pair keep.
func (f Found) Each(ctx context.Context, atOnce int, visit func([]ledger.Binned) error) error {
	r := f.r
	var some []ledger.Binned
	for bin, first := range f.first {
		if first == 0 {
			continue
		}
		err := eachPage(ctx, r.pages()[bin], r.account, new(first-1), func(page []ledger.Binned) (err error) {
			if bin == 1 && r.bins.engine.Standing().Link != r.link {
				return replica.ErrApart
			}
			for _, m := range page {
				if c := r.chosen[shortly(&m)]; c.find == f.find && int(c.bin) == bin && c.serial == m.Serial && c.keptBy != [2]bool{true, true} {
					some = append(some, m)
				}
			}
			if len(some) >= atOnce {
				some, err = nil, visit(some)
			}
			return err
		})
		if err == nil && bin == 1 && r.bins.engine.Standing().Link != r.link {
			err = replica.ErrApart
		}
		if errors.Is(err, replica.ErrApart) && len(some) > 0 {
			return cmp.Or(visit(some), err)
		} else if err != nil {
			return err
		}
	}
	if len(some) == 0 {
		return nil
	}
	return visit(some)
}

// ReadAll returns an account's deleted messages, each once, whichever side has them. It reads each bin once, this side's first.
// So with ErrApart it has all of this side's, whenever the link has ended.
func (b *Bins) ReadAll(ctx context.Context, account string) (all []ledger.Binned, _ error) {
	link, places := b.engine.Standing().Link, map[deletion]int{}
	add := func(page []ledger.Binned) error {
		for _, m := range page {
			if i, again := places[deletionOf(&m)]; !again {
				places[deletionOf(&m)], all = len(all), append(all, m)
			} else if m.Supersedes(&all[i]) {
				all[i] = m
			}
		}
		return nil
	}
	if err := eachPage(ctx, b.page, account, new(uint64), add); err != nil {
		return nil, fmt.Errorf("reading this side's deleted mail: %v", err) // which must not pass for ErrApart
	}
	err := eachPage(ctx, b.peerPage, account, new(uint64), add)
	if ctx.Err() == nil && (link == nil || link.Err() != nil) { // on the next link the peer may have another disk, with other serials
		err = replica.ErrApart
	}
	return all, err
}

// Compare takes what each side of another pair keeps, a page at a time, and returns the bodies that only that pair has. It follows the first Find.
func (r *BinReader) Compare(kept func(side int, visit func([]ledger.Binned)) error) (surplus []mailbox.ContentID, _ error) {
	var ours []uint64 // the starts of our bodies' hashes, once they are needed
	extra := map[mailbox.ContentID]bool{}
	for side := range len(choice{}.keptBy) {
		err := kept(side, func(page []ledger.Binned) {
			for _, m := range page {
				key := shortly(&m)
				if c, found := r.chosen[key]; found {
					c.keptBy[side] = true
					r.chosen[key] = c
					continue
				}
				if ours == nil {
					ours = r.contents()
				}
				if _, found := slices.BinarySearch(ours, key.content); !found {
					extra[m.Content] = true
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Keys(extra)), nil
}

func (r *BinReader) contents() []uint64 {
	all := make([]uint64, 0, len(r.chosen))
	for key := range r.chosen {
		all = append(all, key.content)
	}
	slices.Sort(all)
	return all
}

// Kept returns about so many of this side's deleted messages after a serial, and where the next begin, or 0 at the end.
// Those that it can't read name only their body.
func (b *Bins) Kept(ctx context.Context, account string, after uint64, most int) (kept []ledger.Binned, next uint64, _ error) {
	for len(kept) < most {
		page, err := b.page(ctx, binRequest{account: account, after: after})
		if err = cmp.Or(err, ctx.Err()); err != nil || len(page) == 0 {
			return kept, 0, err
		}
		after = page[len(page)-1].Serial
		absent, err := b.unsound(bodiesOfBinned(page))
		if err != nil {
			return nil, 0, err
		}
		sound := slices.DeleteFunc(page, func(m ledger.Binned) bool { return slices.Contains(absent, m.Content) })
		kept = append(append(kept, sound...), naming(absent)...)
	}
	return kept, after, nil
}
