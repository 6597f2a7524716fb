package sim

import (
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// runRetirement has a world of its own, in which both sides change their machines in turn.
func runRetirement(seed uint64, trace io.Writer, stats Stats) error {
	homes := []mailbox.Side{mailbox.A, mailbox.B}
	tight := seed/10%2 == 0
	if tight { // which takes a world of one account
		homes = homes[seed/20%2:][:1]
	}
	w := newWorld(seed, trace, homes...)
	defer w.close()
	if w.chance(0.5) {
		w.standIns = &standIns{folders: [2]*keeper{{}, {}}, machines: []*keeper{{}}[:w.rand.IntN(2)]}
	}
	if tight {
		w.offer.Least = pick(w, []uint64{20, mailbox.BlockUIDs + 6})
		w.offer.Registrars = registrars[:w.rand.IntN(2)]
	}
	err := w.guard(func() {
		st := newStorm(w)
		for range 3 {
			if st.heal(); w.failure != nil {
				return
			}
			r := retirement{st, st.server()}
			pick(w, []func(){r.planned, r.planned, r.byItsWitness, r.tooSoon, r.ofASnapshot, r.andALoss})()
			w.converge()
		}
	})
	for _, name := range []string{"retirements", "unheard_retirements"} {
		stats[name] += w.stats[name]
	}
	return err
}

type retirement struct {
	*storm
	old *server
}

// calm lets clients work, and ends with clear witnesses.
func (r retirement) calm() {
	r.clients()
	r.heal()
	r.clearWitnesses()
}

// mayCrash restarts either side, or neither.
func (r retirement) mayCrash() {
	for _, s := range r.servers {
		if s.process != nil && r.chance(0.25) {
			s.crash()
			s.start()
		}
	}
}

// visit tells the peer, and reports whether that has taken the word.
func (r retirement) visit(visitor protocol.Disk) bool {
	host := r.old.peer()
	if protocol.TakeRetirement(&host.disk, &visitor) {
		host.log("hears that its peer has retired")
		host.sync()
	}
	return host.disk.Retirement.PeerRetired
}

// showAlone has the old machine number mail that its peer never hears of.
func (r retirement) showAlone() {
	r.old.sever()
	r.sleep(2 * leaseLength)
	for _, acc := range r.accounts {
		r.do(func(t *task) { _ = t.deliver(r.old, acc, r.newLetter(acc, 1000, mailbox.Inbox)) })
	}
	r.viewsOn(r.old)
}

// succeed starts a new machine, through crashes, and has the pair number more mail.
func (r retirement) succeed(disk backup, meanwhile func()) {
	s := r.old
	s.loseDisk(disk, witnessMissing)
	r.blocked, r.pace = [2]bool{}, pace{tick: r.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond, fragile: 0.3}
	s.start()
	for range r.rand.IntN(4) {
		r.sleep(r.upTo(leaseLength))
		r.mayCrash()
	}
	r.heal()
	meanwhile()
	for _, acc := range r.accounts {
		r.do(func(t *task) { _ = t.deliver(s, acc, r.newLetter(acc, 1000, mailbox.Inbox)) })
	}
	r.viewsOn(s)
	r.clients()
}

func (r retirement) planned() {
	r.log("%v IS TO RETIRE", r.old.side)
	r.calm()
	r.deliver() // a round is under way
	r.sleep(r.upTo(200 * time.Millisecond))
	if protocol.RetireDisk(&r.old.disk) != nil {
		return
	}
	r.old.sync()
	r.old.sever()
	r.finish()
}

func (r retirement) byItsWitness() {
	r.log("%v IS TO LOSE ITS DISK, AND RETIRE", r.old.side)
	if r.calm(); r.chance(0.3) {
		r.showAlone()
	}
	r.old.sever()
	r.old.loseDisk(backup{drive: r.old.emptyDrive()}, witnessKept)
	r.old.witness = new(*r.old.witness)
	refused := protocol.RetireWitness(r.old.witness) != nil
	if r.old.start(); !refused {
		r.finish()
	}
}

// finish follows the old machine's mark. Just if the peer has heard of that, nothing may change for clients.
func (r retirement) finish() {
	s, host := r.old, r.old.peer()
	r.stats["retirements"]++
	r.mayCrash()
	r.sleep(2 * leaseLength)
	r.do(func(t *task) {
		acc := r.account()
		if _, _, err := t.list(s, acc); err == nil || s.disk.TakesMail() || s.disk.Service != protocol.Replaced {
			r.fail(Unnoticed, "%v serves, though it has retired", s.side)
		}
	})
	told := r.chance(0.8)
	if told && !r.visit(s.disk) {
		r.fail(Stuck, "%v doesn't take its peer's word", host.side)
	}
	r.mayCrash()
	s.crash()
	r.clients()
	r.sleep(2 * leaseLength)
	before, brought, harmful := r.viewsOn(host), r.broughtBack(), host.disk.Harmful
	if told && r.chance(0.3) {
		host.declarePeerGone() // as `twinbox replace-peer` does
	}
	r.succeed(backup{drive: s.emptyDrive()}, func() {
		switch {
		case !told && host.disk.Harmful == harmful:
			r.fail(Unnoticed, "%v has made no jump, though it had no word", host.side)
		case !told:
			r.stats["unheard_retirements"]++
		case r.broughtBack() == brought:
			r.expectSame(before, r.server(), false)
		}
	})
}

// tooSoon has a side try to retire under a live mark. If it could, the judge would see its numbers used again.
func (r retirement) tooSoon() {
	r.log("%v IS TO RETIRE TOO SOON", r.old.side)
	r.calm()
	r.showAlone()
	if protocol.RetireDisk(&r.old.disk) == nil {
		r.old.sync()
		r.visit(r.old.disk)
	}
	r.succeed(backup{drive: r.old.emptyDrive()}, func() {})
}

// ofASnapshot has an earlier copy of the machine give the word, which the original has since made false.
func (r retirement) ofASnapshot() {
	r.log("A SNAPSHOT OF %v IS TO RETIRE", r.old.side)
	r.calm()
	snapshot := r.old.justOld()
	r.do(func(t *task) { acc := r.account(); _ = t.deliver(r.old, acc, r.letter(acc)) }) // so that the peer can tell
	r.heal()
	r.showAlone()
	if seen := *snapshot.witness; protocol.RetireWitness(&seen) == nil && snapshot.synced.Start(r.rand.Uint64()|1, &seen) == nil {
		r.visit(snapshot.synced)
	}
	r.succeed(backup{drive: r.old.emptyDrive()}, func() {})
}

// andALoss loses the successor, for which the word says nothing.
func (r retirement) andALoss() {
	r.planned()
	if r.converge(); r.failure == nil {
		r.showAlone()
		r.succeed(backup{drive: r.old.emptyDrive()}, func() {})
	}
}
