package lodging

import (
	"errors"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Answer is one that may come to rest on this side's disk alone.
type Answer struct {
	Account string
	Ticket  store.Ticket        // of its step
	Brought []mailbox.ContentID // the peer may have their lines already
	Copies  bool                // it has made messages of bodies that were here
	Changed bool                // it is no mere look

	begun   *writer
	started staged
}

var errLate = errors.New("it has not answered within peer.wait")

// Begin is for an answer that is likely to need Await, and whose step has just run. Its bodies then leave beside our own sync.
func (l *Lodger) Begin(a *Answer) {
	for _, w := range l.writers {
		if w.isSkipped() {
			continue
		}
		if isClosed(w.resumed) {
			if s, err := w.stage(a, false, l.ctx.Done()); err == nil {
				a.begun, a.started = w, s
			}
		}
		return
	}
}

// Await returns once a stand-in has all that the answer rests on, or after peer.wait in all. Its step must be durable.
// It reports whether a third machine has that.
func (l *Lodger) Await(a *Answer) (elsewhere bool) {
	if len(l.writers) == 0 {
		return false
	}
	l.fresh.want()
	var usable []*writer
	for _, w := range l.writers {
		switch {
		case !w.isSkipped():
			usable = append(usable, w)
		case len(usable) == 0:
			w.owe(a.Account)
		default:
			w.passOver()
		}
	}
	var lodged bool
	switch {
	case len(usable) == 1:
		lodged = usable[0].lodge(a, l.opts.Wait)
		elsewhere = lodged && !usable[0].local
	case len(usable) > 1:
		lodged, elsewhere = l.lodgeWithAny(*a, usable[0], usable[1:])
	}
	switch {
	case !a.Changed:
	case lodged:
		l.lodged.Add(1)
	default:
		l.uncover()
	}
	return elsewhere
}

// lodgeWithAny gives the first half the time, and then asks the others too. Our own folder doesn't end the wait for a third machine.
func (l *Lodger) lodgeWithAny(a Answer, first *writer, others []*writer) (lodged, elsewhere bool) {
	results := make(chan *writer, 1+len(others)) // nil for a failure
	deadline := time.Now().Add(l.opts.Wait)
	try := func(w *writer) {
		if !w.lodge(&a, time.Until(deadline)) {
			w = nil
		}
		results <- w
	}
	go try(first)
	half := time.NewTimer(l.opts.Wait / 2)
	defer half.Stop()
	waiting := len(others)
	select {
	case w := <-results:
		if w != nil {
			for _, other := range others {
				other.passOver()
			}
			return true, !w.local
		}
	case <-half.C:
		waiting++
	}
	for _, w := range others {
		go try(w)
	}
	for ; waiting > 0; waiting-- {
		if w := <-results; w != nil && !w.local {
			return true, true
		} else if w != nil {
			lodged = true
		}
	}
	return lodged, false
}

// lodge reports whether the keeper has got all that an answer rests on in time. If not, the account is left to the sweep.
func (w *writer) lodge(a *Answer, patience time.Duration) bool {
	failed := w.noteUse()
	late := make(chan struct{})
	timer := time.AfterFunc(patience, func() { close(late) })
	defer timer.Stop()
	wait := func(done, ended <-chan struct{}) bool {
		select {
		case <-done:
			return true
		case <-ended:
			return true
		case <-failed:
		case <-late:
		case <-w.l.ctx.Done():
		}
		return isClosed(done)
	}

	var s staged
	var err error
	if a.begun == w {
		s = a.started
	}
	var long, excused bool
	for ok := wait(w.resumed, nil); ok; s = (staged{}) {
		if s.chain == nil {
			if s, err = w.stage(a, false, late); err != nil {
				break
			}
		}
		if p := s.piece; p != nil {
			// A later change to the account may have come into it. Our own disk's time is not the keeper's.
			if !excused && uint64(p.ticket) > w.l.store.Seq() && timer.Stop() {
				_ = w.l.store.WaitUnlessFull(p.ticket) // the timer ends the wait then
				timer.Reset(patience)
			}
			ok = wait(p.done, s.chain.ctx.Done())
			long, excused = long || s.more || p.heavy.Load(), true
		}
		if ok && !s.more && (s.piece == nil || isClosed(s.piece.done)) {
			return true
		}
	}
	w.owe(a.Account)
	if isClosed(late) {
		w.blame(long)
	}
	return false
}

// staged is what an answer has to wait for.
type staged struct {
	chain *chain
	piece *piece // nil if the keeper has it all
	more  bool   // that is not all of the account's log
}

// stage queues the next stretch of an account's log.
func (w *writer) stage(a *Answer, sweeps bool, cancel <-chan struct{}) (staged, error) {
	c, acc := w.account(a.Account)
	select {
	case acc.staging <- struct{}{}:
		defer func() { <-acc.staging }()
	case <-cancel:
		return staged{}, errLate
	}
	if a.Account == memosAccount {
		return w.stageMemos(c, acc), nil
	}
	if !sweeps && a.Ticket < acc.covers && len(a.Brought) == 0 && !a.Copies {
		return staged{c, acc.last, false}, nil
	}
	durable := store.Ticket(w.l.store.Seq())
	s, err := w.l.side.Gather(a.Account, acc.cursor, sweeps || a.Copies)
	if err != nil {
		return staged{}, err
	}
	p := &piece{account: a.Account, ticket: s.Ticket, cursor: s.Next, bodies: s.Bodies, before: acc.last, done: make(chan struct{})}
	for _, id := range a.Brought {
		if !s.Safe && (len(a.Brought) > fewBodies || !slices.Contains(s.Bodies, id)) {
			p.bodies = append(p.bodies, id)
		}
	}
	if len(s.Lines.Changes) > 0 {
		p.lines = appendRecord(nil, &record{account: a.Account, lines: s.Lines, deleted: s.Deleted, cursor: s.Next})
	}
	if acc.cursor, acc.covers = s.Next, durable+1; s.More {
		acc.covers = 0
	}
	// A third machine is a witness too, so it must know how far the disk had got even if a client has only looked.
	vouches := !w.local && !sweeps && uint64(s.Ticket) > c.noted.Load()
	if len(p.lines)+len(p.bodies) > 0 || vouches {
		acc.last = p
		w.enqueue(c, p)
	}
	if sweeps && !w.local {
		acc.covers = 0
	}
	return staged{c, acc.last, s.More}, nil
}
