package ledger

import (
	"hash/crc64"
	"iter"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
)

// A backlog may be of any length. These copy it, and check its copies, without holding it in memory.

// pageWeight is about how many lines make a page of a copy.
const pageWeight = 1024

// IsBacklogLong reports whether an account's whole copy may take several pages.
func IsBacklogLong(kv KV) bool { return pagerOf(kv).long() }

// CopyInPages gives CopyAll's copy of an account that does not change meanwhile, as several that follow each other.
// With each it says whether it is the last.
func CopyInPages(kv KV) iter.Seq2[*Unconfirmed, bool] {
	return func(yield func(*Unconfirmed, bool) bool) {
		p := pagerOf(kv)
		if !p.long() {
			yield(p.of.CopyAll(), true)
			return
		}
		p.page, p.yield = p.of.emptyCopy(0), yield
		if deletes := p.addLines(); deletes && !p.stopped {
			p.addBinned()
		}
		if !p.stopped {
			yield(p.page, true)
		}
	}
}

// pager fills one page after another.
type pager struct {
	of      *Ledger
	page    *Unconfirmed
	weight  int
	yield   func(*Unconfirmed, bool) bool
	stopped bool
}

func pagerOf(kv KV) *pager { return &pager{of: Open(kv, 0)} }

func (p *pager) long() bool {
	l := p.of
	return l.Own > l.passedOn() && l.Seq-l.passedOn() > pageWeight
}

// turn begins the next page if this one is full, and reports whether to go on.
func (p *pager) turn() bool {
	if p.weight >= pageWeight {
		after := p.page.After
		if n := len(p.page.Lines); n > 0 {
			after = p.page.Lines[n-1].Seq
		}
		p.stopped = !p.yield(p.page, false)
		p.page, p.weight = p.of.emptyCopy(after), 0
		p.of.dropCaches()
	}
	return !p.stopped
}

// addLines reports whether any of them is a deletion of ours.
func (p *pager) addLines() (deletes bool) {
	const lineBytes, flagsPerLine = 128, 8
	p.of.Lines(p.page.Stored, func(ch *Change) bool {
		if !ch.isCopied() {
			return true
		}
		if !p.turn() {
			return false
		}
		u := p.page
		messages, notes := len(u.Messages), len(u.Notes)
		p.of.copyLine(u, ch)
		p.weight += int(ch.positions())
		if len(u.Messages) > messages {
			p.weight += len(u.Messages[messages].Flags) / flagsPerLine
		}
		if len(u.Notes) > notes {
			p.weight += len(u.Notes[notes].Text) / lineBytes
		}
		deletes = deletes || ch.Own && ch.Deletes
		return true
	})
	return deletes
}

// addBinned goes through the bin once. To look in it for each page's deletions would take the square of their number.
func (p *pager) addBinned() {
	p.of.EachBinned(0, func(b *Binned) bool {
		m := p.of.Message(b.ID)
		if p.of.dropCaches(); m == nil || m.Deletion == nil || m.DeletionAt <= p.page.Stored {
			return true
		}
		if !p.turn() {
			return false
		}
		p.page.Binned = append(p.page.Binned, *b)
		p.weight++
		return true
	})
}

// Copied stands for an account's copies, with a checksum of each line that is left at their end.
type Copied struct{ lines []copiedLine }

type copiedLine struct{ seq, sum uint64 }

var lineSums = crc64.MakeTable(crc64.ECMA)

func sumOf(ch *Change) copiedLine {
	return copiedLine{ch.Seq, crc64.Checksum(codec.Append(nil, ch), lineSums)}
}

// Add takes the next copy.
func (c *Copied) Add(u *Unconfirmed) {
	c.lines = c.lines[:c.upTo(u.After)]
	for i := range u.Lines {
		c.lines = append(c.lines, sumOf(&u.Lines[i]))
	}
	c.lines = c.lines[c.upTo(u.Stored):]
}

// upTo counts the lines that end at or before a position.
func (c *Copied) upTo(seq uint64) int {
	n, _ := slices.BinarySearchFunc(c.lines, seq, func(line copiedLine, seq uint64) int {
		if line.seq <= seq {
			return -1
		}
		return +1
	})
	return n
}

// IsAllOf reports whether they come to just the lines that an account's whole copy would have.
func (c *Copied) IsAllOf(kv KV) bool {
	l := Open(kv, 0)
	rest, same := c.lines[c.upTo(l.passedOn()):], true
	if l.Own > l.passedOn() {
		l.Lines(l.passedOn(), func(ch *Change) bool {
			if !ch.isCopied() {
				return true
			}
			if same = len(rest) > 0 && rest[0] == sumOf(ch); same {
				rest = rest[1:]
			}
			return same
		})
	}
	return same && len(rest) == 0
}
