package sim

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// The checks of an answer that rests on a slip.
const (
	Unreceipted judge.Promise = "mail was acknowledged as on both disks, and the peer's has neither it nor its slip"
	Unechoed    judge.Promise = "mail was acknowledged by a receipt before the peer had heard of our sync"
	Unfiled     judge.Promise = "a side let go of the slip of acknowledged mail that it lacks"
	SlippedPast judge.Promise = "a slip overtook a script, a name or a right"
)

// storedSlip is one of the peer's, on a drive.
type storedSlip struct {
	record  []byte
	account string
	mail    *mailbox.Message
	line    ledger.Position // of that
	acked   bool            // an answer has rested on it
}

// slipper is a process's part in slips.
type slipper struct {
	s        *server
	written  []*storedSlip // what the drive has after the next sync
	bodiless []arrivedSlip
	last     *protocol.Slip // of ours
}

type arrivedSlip struct {
	*protocol.HeldSlip
	record []byte
	link   uint64
}

// sendsSlips reports whether the run's releases have them. The seeds of replay_test.go have none, so that they play as they did when they found their bugs.
func sendsSlips(w *world) bool {
	replayed := w.seed >= 400_000_000 && w.seed < 900_000_000
	return !replayed && w.seed%17 != 0
}

// start loads what the drive has.
func (p *slipper) start(s *server) {
	p.s, p.written = s, slices.Clone(s.drive.slips)
	for _, stored := range p.written {
		var m protocol.Message
		_ = codec.Decode(stored.record, &m) // it was decoded when it came
		s.Slips.Load(&m, p.releaser(stored))
		s.w.stats["loaded_slips"]++
	}
}

// send is for Ready.Slip.
func (p *slipper) send(e *end, acc *account, m *protocol.Message) {
	s := p.s
	s.w.stats["slips"]++
	p.checkOrder(acc, m.Slip)
	e.send(s.stamped(frame{acc: acc, message: codec.Append(nil, m)}))
	s.after(m.Slip.Ticket, func() { e.send(s.stamped(frame{onlyPosition: true})) })
}

// checkOrder holds a slip against what a peer that may show the account has heard.
func (p *slipper) checkOrder(acc *account, slip *protocol.Slip) {
	s, peer := p.s, p.s.peer()
	if peer.process == nil || peer.link != s.link.far || peer.lost { // a first meeting that broke off counts as a loss too
		return
	}
	ours, theirs := s.open[acc.index].Ledger, ledger.Open(copyKV(peer.kvs[acc.index]), 0)
	ours.Log(ours.Stored, func(ch *ledger.Change) bool {
		if ch.Own && (ch.Folder != nil || ch.Note != nil && ch.Note.Kind != mailbox.Memo) && !theirs.HasHeard(ch.Position) {
			s.w.fail(SlippedPast, "%s: line %d", acc.name, ch.Seq)
		}
		return ch.Seq < slip.Lines.Through()
	})
}

// take is for the peer's.
func (p *slipper) take(m *protocol.Message, record []byte) {
	s := p.s
	if h := s.Slips.Take(s.link.id, s.moment(), m); h != nil {
		p.bodiless = append(p.bodiless, arrivedSlip{h, record, s.link.id})
	}
	if !s.w.chance(s.w.bodyLag) {
		p.keep()
	}
}

// keep writes those whose bodies are here.
func (p *slipper) keep() {
	s := p.s
	p.bodiless = slices.DeleteFunc(p.bodiless, func(a arrivedSlip) bool {
		mail := a.Lines.Mail()
		if peer := s.peer(); a.Pull && s.link != nil && peer.running() && peer.link == s.link.far && peer.bodies[mail.Content] && !s.w.chance(s.w.bodyLag) {
			s.bodies[mail.Content] = true
		}
		if !s.bodies[mail.Content] {
			return s.Slips.Dropped(a.HeldSlip)
		}
		stored := &storedSlip{record: a.record, account: a.Account, mail: mail}
		for _, ch := range a.Lines {
			if ch.Message == mail {
				stored.line = ch.Position
			}
		}
		p.written = append(p.written, stored)
		if onLink, _ := s.Slips.Keep(a.HeldSlip, p.releaser(stored)); onLink { // tend steps for one that is late
			s.whenDurable(func() { s.Slips.Receipt(a.link, []uint64{a.Number}) })
		}
		return true
	})
}

func (p *slipper) releaser(stored *storedSlip) func() {
	return func() {
		s, acc := p.s, p.s.w.account(stored.account)
		p.written = slices.DeleteFunc(p.written, func(o *storedSlip) bool { return o == stored })
		s.whenDurable(func() {})
		if a := s.open[acc.index]; stored.acked && a != nil && a.Trusted() && s.copied == 0 && !hasMail(a.Ledger, stored) {
			s.w.fail(Unfiled, "%s of %s on %v", judge.Short(stored.mail.ID), acc.name, s.side)
		}
	}
}

func hasMail(l *ledger.Ledger, stored *storedSlip) bool {
	return l.Message(stored.mail.ID) != nil || l.HasHeard(stored.line) && !l.Omitted(stored.mail.ID)
}

// tend is part of the server's work. Each account that a client comes for has a step anyway, so this may be late.
func (p *slipper) tend() {
	if p.keep(); len(p.written)+len(p.bodiless) > 0 && p.s.w.chance(0.3) {
		p.stepDue()
	}
}

func (p *slipper) stepDue() {
	s := p.s
	for _, name := range s.Slips.Due(s.moment()) {
		s.step(s.w.account(name), nil)
	}
}

// countFiled follows a step whose lines follow seq.
func (p *slipper) countFiled(acc *account, a *protocol.Account, seq uint64) {
	if a.Ledger.Own <= seq {
		return
	}
	a.Ledger.Log(seq, func(ch *ledger.Change) bool {
		if ch.Slipped != nil {
			p.s.log("FILES the slip of %s", judge.Short(ch.Message))
			p.s.w.stats["filed_slips"]++
			acc.judge.SlipFiled(ch.Message)
		}
		return true
	})
}

// checkReceipt comes with a delivery's answer. It reports whether that rests on the slip, with no copy in the outbox or a stand-in.
func (r *request) checkReceipt(c *protocol.Call) bool {
	if !c.Receipted() {
		return false
	}
	r.w.stats["receipted_deliveries"]++
	peer := r.peer()
	if peer.process == nil || r.slipTo != peer.process || r.peersLosses != peer.losses { // it has crashed since, and may have lost its disk
		return true
	}
	if peer.link != nil && peer.link.far == r.link && peer.link.peerSyncs < r.ticket {
		r.w.fail(Unechoed, "%s on %v", r.acc.name, r.side)
	}
	durable := ledger.Open(peer.kvs[r.acc.index].Survivor(0), 0)
	for _, ch := range r.slip.Lines {
		if ch.Message == nil || durable.Message(ch.Message.ID) != nil || durable.HasHeard(ch.Position) {
			continue
		}
		i := slices.IndexFunc(peer.drive.slips, func(o *storedSlip) bool {
			return o.account == r.acc.name && o.mail.Arrived == r.slip.Lines.Mail().Arrived
		})
		if i < 0 || !peer.bodies[ch.Message.Content] {
			r.w.fail(Unreceipted, "%s of %s", judge.Short(ch.Message.ID), r.acc.name)
			continue
		}
		peer.drive.slips[i].acked = true
	}
	return true
}

// slipsHold reports whether a drive has a message as a slip, with its body.
func (d *drive) slipsHold(acc *account, id mailbox.ID) bool {
	return slices.ContainsFunc(d.slips, func(o *storedSlip) bool {
		return o.acked && o.account == acc.name && o.mail.ID == id && d.bodies[o.mail.Content]
	})
}
