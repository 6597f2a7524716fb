package lodging

import (
	"errors"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
)

// What becomes of one stream of a lost disk's: it is taken, or kept until the operator has decided.

// Trust is how much of a stream is taken.
type Trust uint8

// The degrees.
const (
	NoTrust   Trust = iota
	TrustMail       // its mail, deleted mail too, and what holds mail or shuts somebody out
	TrustAll
)

// News counts what a side lacks of a stream.
type News struct{ Messages, Deleted, Changes int }

// finding is what has been made of one.
type finding struct {
	// It stands for as long as these do.
	reading  protocol.Reading
	length   uint64
	lateMail int64     // if it is admitted with its changes
	recount  time.Time // of one that is doubted, as its machine may hand all over itself

	head    *protocol.Disk
	sequels []stream
	kept    *Kept // nil if the pair has all of it that it wants
	taken   bool  // this run has merged some of it
	room    room
	decision
	decisions int // how many the operator has made
}

type decision struct {
	admitted Trust
	givenUp  bool
}

// Kept is a stream that waits for an operator.
type Kept struct {
	Machine  string    `json:"machine"` // as `twinbox admit` takes it
	StandIn  string    `json:"stand_in"`
	Why      string    `json:"why"`
	Messages int       `json:"messages"` // that this side lacks
	Changes  int       `json:"changes"`  // of any kind
	Written  time.Time `json:"written,omitzero"`
}

// Why a stream is kept.
const (
	WhyDoubtful = "doubtful"
	WhyDamaged  = "damaged"
	WhyLocked   = "locked"
	WhyCut      = "cut"
)

// stands reports whether there is no need to read a stream again.
func (f *finding) stands(was *finding, s *stream) bool {
	switch {
	case was.reading != f.reading || was.length != f.length:
		return false
	case f.kept == nil:
		return f.admitted != TrustAll || was.lateMail == f.lateMail
	case f.admitted != NoTrust && s.head != nil:
		return false
	case f.kept.Why == WhyDamaged: // another stream may have filled a hole
		return f.reading.Fate != protocol.Orphaned || s.Damaged
	}
	return f.kept.Why != WhyDoubtful || time.Now().Before(f.recount)
}

// settle reads a stream, unless it has been read as it is.
func (r *reader) settle(s *stream, f *finding) error {
	r.mu.Lock()
	was := r.found[s.Stream]
	if was != nil {
		f.kept, f.taken, f.room, f.decision, f.decisions = was.kept, was.taken, was.room, was.decision, was.decisions
		f.recount = was.recount
	}
	stands := was != nil && f.stands(was, s)
	cut := s.note.cut && !r.l.remainders.has(s.note.rest)
	nothing := f.givenUp || f.reading.Fate == protocol.Spent || s.head != nil && !s.note.mail && !cut && !s.Damaged
	r.reading = r.reading || !stands && !nothing && f.kept == nil
	r.mu.Unlock()
	if nothing {
		f.kept = nil
	}
	if stands || nothing {
		return nil
	}
	kept := &Kept{Machine: s.machine(), StandIn: r.name(), Why: WhyDoubtful}
	if s.head == nil {
		if f.kept, kept.Why = kept, WhyDamaged; s.Locked {
			kept.Why = WhyLocked
		}
		return nil
	}
	kept.Written = time.Unix(s.note.written, 0).UTC()
	if s.note.cut {
		if f.kept, kept.Why = kept, WhyCut; f.admitted != NoTrust {
			f.kept = nil
		}
		return nil
	}
	if f.reading.Fate == protocol.Orphaned {
		if whole, err := r.takeOrphan(s, f); whole || err != nil {
			return err
		}
		kept.Why = WhyDamaged
	}
	return r.weigh(s, f, kept)
}

func (r *reader) takeOrphan(s *stream, f *finding) (whole bool, _ error) {
	f.taken = true
	in, err := r.takeIn(s, f, false, TrustAll, func(account string, some []merge.Lodgment, leftOut []ledger.Binned) (int, error) {
		return r.l.side.Take(account, f.reading, some, leftOut)
	})
	if damaged := isDamage(err) || s.Damaged; damaged {
		return false, nil
	} else if err != nil || len(in.holes) > 0 {
		return false, err
	}
	r.l.log.Warn("took over what a lost disk had lodged with a stand-in", "stand_in", r.name(), "machine", s.machine(), "changes", in.changes)
	r.noteTaken(s, f)
	f.kept = nil
	return true, nil
}

// weigh is for a stream that can't be taken unasked, or not all of it.
func (r *reader) weigh(s *stream, f *finding, kept *Kept) error {
	log := r.l.log.With("stand_in", r.name(), "machine", kept.Machine)
	began := time.Now()
	news, whole, err := r.adopt(s, f, f.admitted)
	if err != nil {
		return err
	}
	const rest = 100 // times as long as that took
	f.recount = time.Now().Add(r.l.opts.Lease + rest*time.Since(began))
	kept.Messages, kept.Changes = news.Messages, news.Changes
	ranTwice := s.head.Position().Epoch == new(r.l.store.Disk()).Position().Epoch // other lines have been heard under its positions
	switch {
	case f.admitted == TrustAll && !whole:
		log.Error("some changes of an admitted stream rest on others that are missing, and were not taken: see `twinbox status`")
		f.admitted, kept.Why = NoTrust, WhyDamaged
	case f.admitted != NoTrust:
		log.Warn("took a stream that the operator has admitted", "messages", news.Messages, "other_changes_dropped", f.admitted != TrustAll)
		kept = nil
	case news.Messages+news.Changes == 0 && kept.Why == WhyDoubtful && !ranTwice:
		if news.Deleted > 0 { // the pair has heard of it, so it is no drill's
			if _, _, err := r.adopt(s, f, TrustMail); err != nil {
				return err
			}
		}
		log.Warn("passing over a stream that may be a copy's, as this side has all that is in it")
		kept = nil
	case f.kept == nil:
		log.Error("a stand-in has a lost disk's stream that can't be taken unasked: see `twinbox status`", "why", kept.Why)
	}
	f.kept = kept
	return nil
}

func (r *reader) adopt(s *stream, f *finding, trust Trust) (news News, whole bool, _ error) {
	f.taken = f.taken || trust != NoTrust
	in, err := r.takeIn(s, f, true, trust, func(account string, one []merge.Lodgment, leftOut []ledger.Binned) (int, error) {
		if taken, err := r.l.side.Adopt(account, f.reading, &one[0], leftOut, trust, &news); !taken || err != nil {
			return 0, err
		}
		return 1, nil
	})
	if err != nil && !isDamage(err) {
		return news, false, err
	}
	news.Changes += len(in.memos) // no log says whether the pair has heard of those
	return news, err == nil && len(in.holes) == 0, nil
}

func isDamage(err error) bool {
	return errors.Is(err, standin.ErrDamaged) || errors.Is(err, codec.ErrMalformed)
}

// machine returns the name that the run which wrote the stream had in status.
func (s *stream) machine() string {
	if s.head == nil {
		return s.Stream[max(0, len(s.Stream)-8):]
	}
	return fmt.Sprintf("%08x", s.head.Position().Epoch>>32)
}

// Admit has a machine's kept streams taken as a spare's, and reports whether there are any. With all their changes come those of
// its earlier runs, on which they rest.
func (l *Lodger) Admit(machine string, trust Trust) bool {
	var runs protocol.History
	l.eachKept(func(_ *reader, f *finding) {
		if f.kept.Machine == machine && f.head != nil && trust == TrustAll {
			runs = append(runs, f.head.Epochs...)
		}
	})
	return l.decide(decision{admitted: trust}, func(f *finding) bool {
		return f.kept.Machine == machine || f.head != nil && !f.givenUp && runs.Reached(f.head.Position().Epoch) >= max(1, f.head.Position().Seq)
	})
}

// GiveUp has a machine's kept streams dropped.
func (l *Lodger) GiveUp(machine string) bool {
	return l.decide(decision{givenUp: true}, func(f *finding) bool { return f.kept.Machine == machine })
}

func (l *Lodger) decide(d decision, concerns func(*finding) bool) (found bool) {
	l.eachKept(func(r *reader, f *finding) {
		if concerns(f) {
			f.decision, found = d, true
			f.decisions++
			r.woken.ring()
		}
	})
	return found
}

// eachKept holds the reader's lock for each visit.
func (l *Lodger) eachKept(visit func(*reader, *finding)) {
	for _, r := range l.readers {
		r.mu.Lock()
		for _, f := range r.found {
			if f.kept != nil {
				visit(r, f)
			}
		}
		r.mu.Unlock()
	}
}
