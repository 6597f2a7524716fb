package lodging

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
)

// A step may be undone anywhere later in its disk's log: further on in a stream that is too long to gather at once, or in a
// later run's stream. So before a move, or a change of a folder, is taken, the lines of all those are read.

// ahead is what one reading knows of the lines that it has yet to gather.
type ahead struct {
	sequels  []stream
	accounts map[string]*merge.Foresight // nil until they have been read
}

// sequelsOf returns those of a keeper's later streams in which the same log goes on, and which will be taken too.
func sequelsOf(s *stream, later []stream, found map[string]*finding) (sequels []stream) {
	reading := found[s.Stream].reading
	if s.head == nil || reading.Fate != protocol.Orphaned || reading.MayHaveRunTwice() {
		return nil
	}
	for _, next := range later {
		if next.side != s.side || next.head != nil && !next.note.mail {
			continue
		}
		if next.head == nil || next.Damaged || found[next.Stream].reading != reading || next.head.Birth != s.head.Birth || !s.isIn(next.head.Epochs) {
			break // those beyond it may have a hole
		}
		sequels, s = append(sequels, next), &next
	}
	return sequels
}

// mark is for an account's lodgments that are about to be taken. unread is the stream's first entry that has not been gathered whole, or 0.
func (a *ahead) mark(in *intake, account string, lodgments []merge.Lodgment, unread uint64) error {
	mayBeUndone := slices.ContainsFunc(lodgments, func(l merge.Lodgment) bool { return l.MayBeSuperseded() })
	if a.accounts == nil && mayBeUndone {
		a.accounts = map[string]*merge.Foresight{}
		if err := a.seeAll(in, unread); err != nil {
			return err
		}
	}
	if f := a.accounts[account]; f != nil {
		f.LookAhead(lodgments)
	} else {
		merge.LookAhead(lodgments)
	}
	return nil
}

func (a *ahead) seeAll(in *intake, unread uint64) (err error) {
	whole := true
	if unread > 0 {
		whole, err = a.see(in, in.s, unread)
	}
	for i := 0; whole && i < len(a.sequels); i++ {
		whole, err = a.see(in, &a.sequels[i], 1)
	}
	return err
}

// see stops at the first damage, as the lines beyond that may never be taken.
func (a *ahead) see(in *intake, s *stream, from uint64) (whole bool, _ error) {
	last := from - 1
	err := read(in.l.ctx, in.r.Keeper, s.Stream, from, func(r *record, _ int) error {
		if r.entry > last+1 {
			return standin.ErrDamaged
		}
		if last = r.entry; len(r.lines.Changes) > 0 {
			if a.accounts[r.account] == nil {
				a.accounts[r.account] = &merge.Foresight{}
			}
			a.accounts[r.account].See(&r.lines)
		}
		return nil
	})
	if isDamage(err) {
		return false, nil
	}
	return err == nil, err
}
