package sim

import (
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// Stats counts what happened, by name.
type Stats map[string]int

// Run plays one seed, and returns a *Failure if a promise was broken. trace may be nil.
func Run(seed uint64, trace io.Writer) (Stats, error) {
	w := newSeedWorld(seed, trace)
	defer w.close()
	err := w.guard(func() { newStorm(w).playActs() })
	w.stats["links"] = int(w.links)
	if err == nil && seed%13 == 0 {
		err = runImport(seed, trace, w.stats)
	}
	if err == nil && seed%7 == 3 {
		err = runBadNetwork(seed, trace, w.stats)
	}
	if err == nil && seed%3 == 1 && w.takesSnapshots() {
		err = runForgetting(seed, trace, w.stats)
	}
	if err == nil && seed%5 == 2 {
		err = runRelapse(seed, trace, w.stats)
	}
	if err == nil && seed%5 == 4 {
		err = runPrefixes(seed, trace, w.stats)
	}
	if err == nil && seed%10 == 1 {
		err = runLongPartition(seed, trace, w.stats)
	}
	if err == nil && seed%10 == 3 {
		err = runSameMove(seed, trace, w.stats)
	}
	if err == nil && seed%10 == 5 {
		err = runTidying(seed, trace, w.stats)
	}
	if err == nil {
		err = runAlike(seed, trace, w.stats)
	}
	if err == nil {
		err = runAttempts(seed, trace, w.stats)
	}
	if err == nil && seed%3 == 0 {
		err = runFailovers(seed, trace, w.stats)
	}
	if err == nil {
		err = runWithStandIns(seed, trace, w.stats)
	}
	if err == nil && seed%10 == 8 {
		err = runRetirement(seed, trace, w.stats)
	}
	if err == nil && seed%17 < 3 {
		err = runTight(seed, trace, w.stats)
	}
	if err == nil && seed%5 == 3 {
		err = runWithRecords(seed, trace, w.stats)
	}
	if err == nil {
		err = runSeats(seed, trace, w.stats)
	}
	return w.stats, err
}

func newSeedWorld(seed uint64, trace io.Writer) *world {
	homes := []mailbox.Side{mailbox.Side(seed % 2), mailbox.Side(1 - seed%2), mailbox.A}
	return newWorld(seed, trace, homes[:[...]int{1, 1, 2, 3}[seed/2%4]]...)
}

// playActs plays the storm, and the acts that the seed adds to it.
func (st *storm) playActs() {
	w, seed := st.world, st.seed
	st.run()
	w.converge()
	if act := map[uint64]func(){0: st.unearth, 1: st.twins, 2: st.unmount, 3: st.replaceQuietly, 4: st.declareWrongly, 5: st.haunt, 6: st.crossings, 7: st.repeats, 8: st.limp, 9: st.filters, 10: st.sharing}[seed%11]; act != nil && w.failure == nil {
		act()
		w.converge()
	}
	if act := map[uint64]func(){0: st.turnUpLate, 1: st.loseDiskInMove}[seed%7]; act != nil && w.failure == nil {
		act()
		w.converge()
	}
	if seed%11 < 9 && seed/11%3 == 0 && w.failure == nil {
		st.gap()
		w.converge()
	} else if seed%5 == 0 && w.failure == nil {
		st.doubles()
		w.converge()
	}
	if act := map[uint64]func(){0: st.longChain, 1: st.sharedTwins, 2: st.sharedTwins}[seed%23]; act != nil && w.failure == nil {
		act()
		w.converge()
	}
	if seed%13 == 0 && w.failure == nil {
		st.suspends()
		w.converge()
	}
	if seed%13 == 1 && w.failure == nil {
		st.drill()
		w.converge()
	}
}

// runImport has a world of its own, as only an account that has never had mail counts as being imported.
func runImport(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, mailbox.Side(seed%2))
	defer w.close()
	return w.guard(func() {
		newStorm(w).importing()
		w.converge()
		stats["imports"] = w.stats["imports"]
	})
}

// storm is a run's random part. Each run leaves out about half the kinds of event, so
// that rare combinations of the rest get their turn ("swarm testing").
type storm struct {
	*world
	folders []string
	events  []func()
	// usersSide returns the side that an account's next client comes to.
	usersSide func(*account) *server
	resumed   bool
	storming  pace // the world's, until the faults end
}

func newStorm(w *world) *storm {
	const ms = time.Millisecond
	w.pace = pace{
		tick:    pick(w, []time.Duration{20 * ms, 40 * ms}),
		sync:    pick(w, []time.Duration{0, 50 * ms, 200 * ms}),
		delay:   pick(w, []time.Duration{0, 50 * ms, 300 * ms}),
		fragile: pick(w, []float64{0, 0, 0.02, 0.15}),
		perByte: pick(w, []time.Duration{0, 0, 0, ms}),
		bodyLag: pick(w, []float64{0, 0.5, 0.97}),
	}
	st := &storm{world: w, storming: w.pace}
	st.usersSide = func(*account) *server { return st.server() }
	st.folders = pick(w, [][]string{{"INBOX"}, {"INBOX", "Trash"}, {"INBOX", "X", "Y"}, {"X", "Y"}, {"INBOX", "Trash", "X", "Y", "X/Z", "X (conflict)"}})
	harsh := pick(w, []int{1, 1, 2, 4})
	for _, kind := range []struct {
		odds   float64 // of being in a run
		weight int
		event  func()
	}{
		{1, 16, st.deliver}, {1, 16, st.read}, {0.8, 12, st.roam},
		{0.6, 8, st.store}, {0.3, 6, st.swap}, {0.6, 8, st.delete}, {0.5, 6, st.move}, {0.3, 6, st.bounce}, {0.4, 4, st.copy},
		{0.6, 6, st.create}, {0.4, 4, st.remove}, {0.4, 4, st.rename}, {0.2, 3, st.subscribe},
		{0.6, 8, st.evict}, {0.2, 2, st.check}, {0.004, 2, st.flood},
		{0.7, 2 * harsh, st.cut}, {0.5, 2 * harsh, st.reset}, {0.5, harsh, st.crash}, {0.3, harsh, st.pause}, {0.2, harsh, st.hangDisk},
		{0.4, 2 * harsh, st.slowDisk}, {0.15, harsh, st.setAside}, {0.3, 2, st.collect},
		{0.3, harsh, st.jumpClock}, {0.35, harsh, st.loseDisk}, {0.2, 8, st.resume}, {0.05, 1, st.damage},
	} {
		if w.chance(kind.odds) {
			st.events = append(st.events, slices.Repeat([]func(){kind.event}, kind.weight)...)
		}
	}
	for _, acc := range w.accounts {
		acc.roamers = []*roamer{{trusting: true}, {}}
	}
	return st
}

func (st *storm) run() {
	if st.chance(0.9) && st.until(10*leaseLength, st.quiet) && st.chance(0.1) {
		st.exhaust(st.accounts[0], mailbox.UID(st.rand.IntN(40)))
	}
	st.rage()
}

func (st *storm) rage() {
	gap := pick(st.world, []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond})
	for range pick(st.world, []int{20, 50, 100, 150}) {
		pick(st.world, st.events)()
		if st.chance(0.7) {
			st.sleep(st.upTo(gap))
		}
		if s := st.server(); st.chance(0.03) && len(s.backups) < 4 && s.synced.Pair != 0 {
			s.backUp()
		}
	}
}

// rageAgain is a second storm with more kinds of event, and the calm after it.
func (st *storm) rageAgain(more ...func()) {
	for _, acc := range st.accounts {
		acc.sessions = nil // the first act has ended by letting their withdrawn numbers expire
	}
	for _, s := range st.servers {
		s.sync() // or a crash would undo that leap of its age, and leave records from the future
	}
	st.pace = st.storming
	st.events = append(st.events, slices.Repeat(more, 1+len(st.events)/16)...)
	st.rage()
	st.converge()
}

func (st *storm) server() *server   { return pick(st.world, st.servers[:]) }
func (st *storm) account() *account { return pick(st.world, st.accounts) }
func (st *storm) folder() string    { return pick(st.world, st.folders) }

// after runs f later.
func (st *storm) after(limit time.Duration, f func()) {
	due := st.now + st.upTo(limit)
	st.spawn(func(t *task) {
		if t.wait(func() bool { return st.now >= due }) {
			f()
		}
	})
}

func (st *storm) letter(acc *account) letter { return st.newLetter(acc, 1000, st.folder()) }

func (st *storm) deliver() {
	acc := st.account()
	st.attempt(acc, st.letter(acc))
}

// attempt is an MTA, which tries again on either side if it loses the reply.
func (st *storm) attempt(acc *account, l letter) {
	st.spawn(func(t *task) {
		for try := 0; try < 4 && (t.deliver(st.server(), acc, l) != nil || st.chance(0.2)); try++ {
			due := st.now + st.upTo(3*time.Second)
			t.wait(func() bool { return st.now >= due })
		}
	})
}

func (st *storm) read() {
	acc := st.account()
	st.spawn(func(t *task) {
		if se, err := t.selectFolder(st.usersSide(acc), acc, st.folder(), nil); err == nil && len(se.Entries) > 0 {
			acc.sessions = append(acc.sessions[max(0, len(acc.sessions)-5):], se)
			t.fetch(se, acc, pick(st.world, se.Entries))
		}
	})
}

// roamer is a client that caches every folder, and connects to either side.
type roamer struct {
	trusting, busy bool
	caches         map[string]*judge.Cache
}

func (r *roamer) cache(name string) *judge.Cache {
	if r.caches == nil {
		r.caches = map[string]*judge.Cache{}
	}
	if r.caches[name] == nil {
		r.caches[name] = &judge.Cache{Trusting: r.trusting}
	}
	return r.caches[name]
}

func (st *storm) roam() {
	acc, name := st.account(), st.folder()
	if r := pick(st.world, acc.roamers); !r.busy {
		r.busy = true
		st.spawn(func(t *task) {
			_, _ = t.selectFolder(st.usersSide(acc), acc, name, r.cache(name)) // it will try again
			r.busy = false
		})
	}
}

// inSession runs commands on some of the messages that a session knows, which may be out of date.
func (st *storm) inSession(commands func(*session, []mailbox.UID) []command) {
	acc := st.account()
	if len(acc.sessions) == 0 {
		return
	}
	se := pick(st.world, acc.sessions)
	var uids []mailbox.UID
	for range pick(st.world, []int{1, 1, 2, min(2*len(se.Entries), 600)}) {
		uids = append(uids, pick(st.world, se.Entries).UID)
	}
	slices.Sort(uids)
	st.change(se.server, acc, commands(se, slices.Compact(uids))...)
}

func (st *storm) change(s *server, acc *account, commands ...command) {
	st.spawn(func(t *task) {
		for i := 0; i < len(commands) && t.change(s, acc, commands[i]) == nil; i++ {
		}
	})
}

func (st *storm) store() {
	st.inSession(func(se *session, uids []mailbox.UID) []command {
		op := pick(st.world, []mailbox.FlagOp{mailbox.AddFlags, mailbox.AddFlags, mailbox.RemoveFlags, mailbox.SetFlags})
		flags := []string{pick(st.world, []string{mailbox.Seen, mailbox.Flagged, mailbox.Deleted, "$Todo"})}
		if op == mailbox.SetFlags {
			for _, acc := range st.accounts {
				acc.judge.Waive(judge.Swaps) // it turns the lock off
			}
		}
		return []command{se.store(uids, op, flags...)}
	})
}

func (st *storm) swap() {
	st.inSession(func(se *session, uids []mailbox.UID) []command {
		e, _ := se.Entry(uids[0])
		return []command{se.swap(e)}
	})
}

func (st *storm) delete() {
	st.inSession(func(se *session, uids []mailbox.UID) []command {
		return []command{se.store(uids, mailbox.AddFlags, mailbox.Deleted), se.expunge(pick(st.world, [][]mailbox.UID{uids, nil}))}
	})
}

// bounce moves a message away and back again. Sometimes the disk is then restored, and hands both moves over.
func (st *storm) bounce() {
	s, acc, from, to := st.server(), st.account(), st.folder(), st.folder()
	st.spawn(func(t *task) {
		var moving mailbox.ID
		for range 2 {
			se, err := t.selectFolder(s, acc, from, nil)
			if err != nil || len(se.Entries) == 0 {
				return
			}
			e := se.Entries[max(0, slices.IndexFunc(se.Entries, func(e mailbox.Entry) bool { return e.Message == moving }))]
			if moving = e.Message; t.change(s, acc, se.move([]mailbox.UID{e.UID}, to)) != nil {
				return
			}
			if st.chance(0.7) {
				_, _ = t.selectFolder(s, acc, from, nil) // a session is told at once what its MOVE did
			}
			from, to = to, from
		}
		if s.running() && !s.met() && st.stats["lost_disks"] == 0 && !s.peer().lost && st.chance(0.3) {
			s.loseDisk(s.justOld(), witnessKept)
			st.restart(s)
		}
	})
}

func (st *storm) move() {
	st.inSession(func(se *session, uids []mailbox.UID) []command { return []command{se.move(uids, st.folder())} })
}

func (st *storm) copy() {
	if acc := st.account(); st.chance(0.5) {
		l := st.letter(acc)
		l.mail.Flags = []string{mailbox.Seen}
		st.change(st.server(), acc, appendTo(l.folder, l.mail))
		return
	}
	st.inSession(func(se *session, uids []mailbox.UID) []command { return []command{se.copy(uids, st.folder())} })
}

// flood makes more changes at once than fit in a chunk, or in a folder's memory of them.
func (st *storm) flood() {
	acc, mail := st.account(), make([]merge.Mail, 300)
	for i := range mail {
		mail[i] = st.newLetter(acc, 1000, "").mail
	}
	st.change(st.server(), acc, appendTo(st.folder(), mail...))
}

func (st *storm) create() { st.change(st.server(), st.account(), create(st.folder())) }
func (st *storm) remove() { st.change(st.server(), st.account(), remove(st.folder())) }
func (st *storm) rename() { st.change(st.server(), st.account(), rename(st.folder(), st.folder())) }
func (st *storm) subscribe() {
	st.change(st.server(), st.account(), subscribe(st.folder(), st.chance(0.5)))
}

// onRunning picks a server, and calls f unless that is down or paused.
func (st *storm) onRunning(f func(*server)) {
	if s := st.server(); s.running() {
		f(s)
	}
}

func (st *storm) evict()  { st.onRunning(func(s *server) { s.evict(st.account()) }) }
func (st *storm) check()  { st.onRunning(func(s *server) { s.check(st.account()) }) }
func (st *storm) damage() { st.onRunning(func(s *server) { s.damage(st.account()) }) }
func (st *storm) reset()  { st.onRunning(func(s *server) { s.unlink("it was reset") }) }

func (st *storm) cut() {
	st.blocked = pick(st.world, [][2]bool{{true, true}, {true, true}, {true, false}, {false, true}})
	st.log("the network loses what a, b send: %v", st.blocked)
	st.stats["cuts"]++
	if st.chance(0.5) {
		st.reset()
	}
	st.after(8*leaseLength, func() {
		st.log("the network heals")
		st.blocked = [2]bool{}
	})
}

func (st *storm) restart(s *server) {
	st.after(3*leaseLength, func() {
		if s.process == nil {
			s.start()
		}
	})
}

func (st *storm) crash() {
	s := st.server()
	st.stats["crashes"]++
	if s.running() && st.chance(0.3) {
		s.stop()
	}
	s.crash()
	st.restart(s)
}

func (st *storm) pause() {
	st.onRunning(func(s *server) {
		st.pausedAt[s.side], s.pausedUntil = st.now, st.now+st.upTo(3*leaseLength)
		s.log("pauses until %v", s.pausedUntil)
	})
}

func (st *storm) hangDisk() {
	st.onRunning(func(s *server) {
		s.syncAt = st.now + st.upTo(3*leaseLength)
		s.log("its disk hangs until %v", s.syncAt)
	})
}

func (st *storm) slowDisk() {
	st.onRunning(func(s *server) {
		s.slowness = pick(st.world, []time.Duration{0, leaseLength / 8, leaseLength / 2})
		s.log("its syncs take %v longer", s.slowness)
	})
}

func (st *storm) collect() { st.onRunning((*server).collect) }

func (st *storm) setAside() {
	st.onRunning(func(s *server) {
		acc := st.account()
		s.log("sets %s aside", acc.name)
		s.SetAside(acc.name, s.moment())
		s.step(acc, nil)
	})
}

func (st *storm) jumpClock() {
	s := st.server()
	s.skew = pick(st.world, []time.Duration{-time.Second, time.Second, -time.Hour, 1000 * time.Hour})
	s.log("its clock is off by %v", s.skew)
}

func (st *storm) loseDisk() {
	s := st.server()
	if s.synced.Pair == 0 && !s.lost || s.peer().synced.Pair == 0 && !s.peer().lost || s.peer().lost && st.chance(0.7) {
		return
	}
	b := backup{drive: s.emptyDrive()}
	if st.chance(0.2) && s.running() && s.synced.Pair != 0 {
		b = s.justOld()
	} else if len(s.backups) > 0 && st.chance(0.7) {
		b = pick(st.world, s.backups)
	}
	f := pick(st.world, []fate{witnessKept, witnessKept, witnessKept, witnessMissing, witnessRolledBack})
	if s.peer().lost && (b.synced.Pair == 0 || s.peer().synced.Pair == 0) && (b.synced.Pair == s.peer().synced.Pair || f != witnessKept || s.peer().blind || st.resumed) {
		return // that would be a new pair
	}
	s.loseDisk(b, f)
	st.restart(s)
}

// resume overrides a side that won't serve. Its peer is not really gone, and may come back.
func (st *storm) resume() {
	st.onRunning(func(s *server) {
		if s.lost && !s.blind && !s.met() && (!s.disk.MayServe() || s.disk.Fill != merge.Rebuilt) {
			st.resumed = true
			s.resume()
		}
	})
}
