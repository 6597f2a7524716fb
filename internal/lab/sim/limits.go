package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// This file is the registrar, and what a server does about its folders' limits. tight.go has the acts.

// registrar is a third machine.
type registrar struct {
	register protocol.Register
	silent   bool
	coming   []errand
}

// errand is a petition on its way, or its reply.
type errand struct {
	due time.Duration
	run func()
}

// serve answers at once. All goes through its bytes, as it does in a server.
func (r *registrar) serve(p protocol.Petition) (reply protocol.Reply) {
	if r.silent {
		return reply
	}
	var heard protocol.Petition
	copyOver(&p, &heard)
	register := r.register
	said, changed := register.Serve(heard)
	if changed {
		copyOver(&register, &r.register)
	}
	copyOver(&said, &reply)
	return reply
}

func copyOver(from, to codec.Record) {
	err := codec.Decode(codec.Append(nil, from), to)
	if err != nil {
		panic(err)
	}
}

// petition takes its time each way, and may be overtaken.
func (s *server) petition(p protocol.Petition, answered func(protocol.Reply)) {
	w, r, of := s.w, &s.w.registrar, s.process
	later := func(run func()) { r.coming = append(r.coming, errand{w.now + w.upTo(2*w.delay), run}) }
	later(func() {
		reply := r.serve(p)
		s.log("asks the registrar %+v: %v", p, reply.Ruling)
		later(func() {
			if s.process == of && s.running() {
				answered(reply)
			}
		})
	})
}

func (w *world) tendRegistrar() {
	r := &w.registrar
	for i := 0; i < len(r.coming); i++ {
		if e := r.coming[i]; e.due <= w.now {
			r.coming = slices.Delete(r.coming, i, i+1)
			i--
			e.run()
		}
	}
}

// tendLimits is a server's timer for all of that.
func (s *server) tendLimits() {
	caughtUp := s.caughtUp() && len(s.Aside()) == 0
	if caughtUp && s.disk.RelyOnLimits() {
		s.sync()
	}
	if s.w.now < s.petitionsAt {
		return
	}
	if s.disk.OwesFence() {
		s.consult()
	}
	if p, ok := s.disk.Renewal(); ok && caughtUp {
		s.petitionsAt = s.w.now + leaseLength
		s.petition(p, func(reply protocol.Reply) {
			if s.disk.Renewed(p, reply) {
				s.sync()
			}
		})
	}
}

// raise sends the registrar what a step has asked.
func (s *server) raise(acc *account, rd *protocol.Ready) {
	p, ok := s.disk.Raising(rd.Raises)
	if !ok || !rd.Events.Has(protocol.EventRaise) {
		return
	}
	s.petition(p, func(reply protocol.Reply) {
		if reply.Ruling == protocol.Granted {
			s.w.stats["registered_raises"]++
		}
		s.step(acc, func(a *protocol.Account) { a.Answer(p, reply) })
	})
}

// consult comes before a side goes on without its peer.
func (s *server) consult() {
	p, ok := s.disk.Fencing()
	if !ok {
		return
	}
	s.sync()
	reply := s.w.registrar.serve(p)
	s.log("consults the registrar: %+v", reply)
	s.w.stats["fences_"+reply.Ruling.String()]++
	for _, r := range reply.Raises {
		s.step(s.w.account(r.Account), func(a *protocol.Account) { a.Hold(r) })
	}
	s.disk.Consulted(reply, uint32(s.timeOfDay().Unix()))
	s.petitionsAt = s.w.now + leaseLength
	s.sync()
}

// outrun is a folder's taking a new UIDVALIDITY at its limit, in one process, since its side was last linked.
type outrun struct {
	process *process
	folder  mailbox.FolderID
}

// noteOutrun excuses that, but only once, and only on a side that has no full link. A world with tight limits has one account.
func (s *server) noteOutrun(acc *account, a *protocol.Account, names []string) {
	for _, name := range names {
		s.log("%s: %s HAS OUTRUN ITS LIMIT", acc.name, name)
		s.w.stats["outrun_folders"]++
		f := a.Ledger.Lookup(name)
		if f == nil || s.w.offer.Least == 0 || s.Standing(s.moment()).Link != 0 {
			continue
		}
		now := outrun{s.process, f.ID()}
		if slices.Contains(s.outruns, now) {
			s.w.fail(judge.NewValidity, "%s of %s has outrun its limit twice", name, acc.name)
		}
		s.outruns = append(s.outruns, now)
		acc.judge.FolderRemade(f.ID())
	}
}

// forgetLimits leaves a disk as 1.2.0 would have it, if that is what the machine runs.
func (s *server) forgetLimits() {
	if s.earlier {
		s.disk.Protocol15, s.disk.PeerProtocol15, s.disk.Limits = false, false, protocol.Limits{}
	}
}

// dropLimits does the same to a message that it hears.
func (s *server) dropLimits(m *protocol.Message) {
	if len(m.Raised) > 0 {
		s.w.stats["raises"]++
	}
	if !s.earlier {
		return
	}
	m.Raises, m.Raised = nil, nil
	for _, views := range []*merge.Views{m.Report, m.Verdict} {
		for i := 0; views != nil && i < len(views.Folders); i++ {
			views.Folders[i].Bounds = mailbox.Bounds{}
		}
	}
}

// inbox returns a side's records of it.
func (s *server) inbox(acc *account) *ledger.Folder {
	return ledger.Open(s.kvs[acc.index], s.synced.Base).Folder(mailbox.InboxID)
}
