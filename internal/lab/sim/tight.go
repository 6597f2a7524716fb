package sim

import (
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// No ordinary run comes near a folder's limit. So some seeds play again with an allowance of a few UIDs, or of a lane or two.

var registrars = []string{"third"}

// runTight has a world for the ordinary storm and acts, and one for each act of its own, as a storm's faults may waive what those check.
func runTight(seed uint64, trace io.Writer, stats Stats) error {
	for _, play := range []func(*storm){(*storm).tightStorm, (*storm).outages, (*storm).raises, (*storm).raisesInVain, (*storm).comeBack, (*storm).upgrade} {
		w := newWorld(seed, trace, mailbox.Side(seed%2))
		w.offer.Least = pick(w, []uint64{6, 6, 20, mailbox.BlockUIDs + 6, 2*mailbox.BlockUIDs + 6})
		if w.chance(0.5) {
			w.offer.Registrars = registrars
		}
		w.log("THE LIMITS ARE TIGHT: %+v", w.offer)
		err := w.guard(func() {
			play(newStorm(w))
			w.registrar.silent = false
			w.converge()
		})
		w.close()
		for _, name := range []string{"raises", "registered_raises", "outrun_folders", "fences_granted", "fences_refuted", "fences_silent", "fences_forgotten", "upgrades"} {
			stats[name] += w.stats[name]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (st *storm) tightStorm() {
	st.events = append(st.events, st.burst, st.burst, st.upsetRegistrar)
	st.run()
	st.registrar.silent = false
	st.converge()
	if st.failure == nil {
		pick(st.world, []func(){st.replaceQuietly, st.declareWrongly, st.haunt, st.twins, st.unmount})()
	}
}

func (st *storm) burst() {
	s, acc, folder := st.server(), st.account(), st.folder()
	st.spawn(func(t *task) { _ = st.showMore(t, s, acc, folder, 1+st.rand.IntN(25)) }) // only an answer is judged
}

// showMore appends so many messages, and has a client look at their folder.
func (st *storm) showMore(t *task, s *server, acc *account, folder string, messages int) error {
	mail := make([]merge.Mail, messages)
	for i := range mail {
		mail[i] = st.newLetter(acc, 1000, "").mail
	}
	err := t.change(s, acc, appendTo(folder, mail...))
	if err == nil {
		_, err = t.selectFolder(s, acc, folder, nil)
	}
	return err
}

// bursts has a few on a side, one after another.
func (st *storm) bursts(s *server) {
	for range st.rand.IntN(4) {
		st.do(func(t *task) {
			_ = st.showMore(t, s, st.accounts[0], mailbox.Inbox, 1+st.rand.IntN(1+st.rand.IntN(12)))
		})
	}
}

func (st *storm) upsetRegistrar() {
	if st.chance(0.3) {
		st.log("the registrar is emptied")
		st.registrar = registrar{}
		return
	}
	st.registrar.silent = !st.registrar.silent
	st.log("the registrar is silent: %v", st.registrar.silent)
}

// calm lets the pair catch up, and renew its term.
func (st *storm) calm() {
	st.registrar.silent = false
	st.heal()
	st.sleep(2 * leaseLength)
}

func (st *storm) wipe(s *server, f fate) { s.loseDisk(backup{drive: s.emptyDrive()}, f) }

// outages has both sides show bursts while apart, or beside a slow peer, and then loses one of them.
func (st *storm) outages() {
	for range 3 {
		st.calm()
		s, f := st.server(), pick(st.world, []fate{witnessKept, witnessMissing})
		st.bursts(st.server())
		st.settle()
		declarer := pick(st.world, []*server{nil, s, s.peer(), s.peer()})
		st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
		if (declarer != s || f == witnessKept) && st.chance(0.6) { // the link ends with a verdict or a raise on its way; bug SJ1 is the exception
			if slow := st.server(); slow.link != nil && st.chance(0.6) {
				slow.link.stuck = st.now // its accounts' messages never arrive, though its signals do
			} else {
				slow.slowness = leaseLength / 2
			}
			st.burst()
			st.burst()
			st.sleep(st.upTo(2 * leaseLength))
		}
		s.sever()
		st.bursts(s)
		if st.chance(0.5) {
			st.upsetRegistrar()
		}
		if declarer != nil {
			declarer.declarePeerGone()
		}
		if declarer == s && st.registrar.silent {
			f = witnessKept // a limit: the registrar would vouch for a survivor though it has not heard of that wide jump
		}
		st.bursts(s)
		st.bursts(s.peer())
		if st.chance(0.2) { // it was a mistake, and the sides meet for a moment
			st.blocked, st.fragile = [2]bool{}, 0.3
			st.sleep(st.upTo(leaseLength))
			s.sever()
			st.bursts(s)
		}
		st.wipe(s, f)
		if st.chance(0.3) {
			s.peer().crash()
			s.peer().start()
		}
		st.registrar.silent = st.registrar.silent != st.chance(0.4)
		st.bursts(s.peer())
		s.peer().slowness = 0
		s.start()
		st.heal()
		st.viewsOn(st.server())
	}
}

// raises has a side go far past its limit where it can have that raised: at the registrar, over a copy-only link, or beside a lagging peer.
func (st *storm) raises() {
	st.calm()
	s, acc := st.server(), st.accounts[0]
	switch {
	case st.offer.Registrars != nil:
		s.sever()
	case st.chance(0.5):
		s.peer().slowness = leaseLength / 2
	default:
		st.lossy = [2]bool{true, true}
		st.until(time.Minute, func() bool { return s.link != nil && s.link.copyOnly && s.peer().link != nil && s.peer().link.copyOnly })
		st.lossy = [2]bool{}
		st.sleep(leaseLength) // the last heartbeats to be held up may yet end it
		st.until(time.Minute, func() bool { return s.carries() && s.peer().carries() && s.link.far == s.peer().link })
	}
	st.pace.tick = 10 * time.Millisecond
	for links := st.links; st.links == links && st.mail < 40 && st.failure == nil; {
		st.do(func(t *task) {
			err := st.showMore(t, s, acc, mailbox.Inbox, 10)
			if st.links == links && (err != nil || st.stats["outrun_folders"] > 0) {
				st.fail(judge.NewValidity, "%v has not had its limit raised (%v)", s.side, err)
			}
		})
	}
	s.sever()
	s.peer().slowness = 0
	st.wipe(s, witnessKept)
	s.start()
	st.heal()
}

// raisesInVain has it go as far where it can't: its messages stall on a link that lasts, or its peer has declared it gone.
func (st *storm) raisesInVain() {
	st.calm()
	s, acc := st.server(), st.accounts[0]
	showMore := func(s *server, messages int) {
		st.do(func(t *task) { _ = st.showMore(t, s, acc, mailbox.Inbox, messages) }) // only an answer is judged
	}
	showMore(s, 1)
	st.heal()
	if st.chance(0.5) && s.link != nil {
		s.link.stuck = st.now
	} else {
		s.sever()
		s.peer().declarePeerGone()
		showMore(s.peer(), 1)
		st.sleep(leaseLength) // for the answer to its own raise
	}
	raised := st.stats["registered_raises"]
	showMore(s, 30)
	if s.peer().disk.PeerGone && st.stats["registered_raises"] > raised { // the lanes mostly hide what clients would suffer
		st.fail(judge.LowNumber, "%v may go on above the numbers that its peer has declared its own", s.side)
	}
	s.sever()
	st.wipe(s, witnessKept)
	s.start()
	st.heal()
}

// comeBack loses both machines, and goes back to one that was replaced. The judge waives all after that, but nobody has vouched for it, so it must jump wide.
func (st *storm) comeBack() {
	st.calm()
	s, acc := st.server(), st.accounts[0]
	st.do(func(t *task) { _ = st.showMore(t, s, acc, mailbox.Inbox, 1) })
	st.heal()
	s.sever()
	ghost := s.justOld()
	st.wipe(s, witnessMissing)
	s.peer().declarePeerGone()
	s.start()
	st.calm()
	st.bursts(s)
	st.heal()
	shown := *s.inbox(acc)

	s.sever()
	st.wipe(s.peer(), witnessMissing)
	s.loseDisk(ghost, witnessRolledBack)
	s.start()
	if st.offer.Registrars != nil && st.chance(0.5) {
		s.declarePeerGone()
	}
	if st.offer.Registrars == nil && st.chance(0.5) {
		s.witness = nil
		s.crash()
		s.start()
		s.resume()
		st.viewsOn(s)
	}
	if s.disk.PeerGone && s.inbox(acc).Validity == shown.Validity {
		st.fail(judge.Backwards, "%v goes on alone under the UIDVALIDITY of those that replaced it", s.side)
	}
	s.peer().start()
	st.heal()
	if now := s.inbox(acc); now.Validity == shown.Validity && now.Next <= shown.Next {
		st.fail(judge.Backwards, "%v goes on at %d, and clients have seen %d", s.side, now.Next, shown.Next)
	}
}

// upgrade takes a pair from 1.2.0 to this release and back, a side at a time, and may lose a disk or a machine at each step.
func (st *storm) upgrade() {
	for _, s := range st.servers {
		s.earlier = true
		s.forgetLimits()
	}
	st.calm()
	first := st.server()
	for _, s := range []*server{first, first.peer(), first, first} {
		st.stats["upgrades"]++
		st.log("%v CHANGES ITS RELEASE", s.side)
		st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
		s.sever()
		st.bursts(s)
		if s.earlier = !s.earlier; s.earlier { // which can't read the disk
			st.wipe(s, pick(st.world, []fate{witnessKept, witnessMissing}))
		}
		s.crash()
		st.bursts(s.peer())
		s.start()
		st.blocked, st.fragile = [2]bool{}, 0.2
		st.sleep(st.upTo(2 * leaseLength))
		if s.lost || st.chance(0.5) {
			st.calm()
		}
		if lost := st.server(); st.chance(0.7) {
			lost.sever()
			st.bursts(lost)
			st.wipe(lost, pick(st.world, []fate{witnessKept, witnessMissing}))
			if st.chance(0.5) {
				lost.peer().declarePeerGone()
				st.bursts(lost.peer())
			}
			lost.start()
		}
		st.calm()
		st.viewsOn(st.server())
	}
}
