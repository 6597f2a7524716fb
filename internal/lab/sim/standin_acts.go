package sim

import (
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// The checks of a third machine as a witness.
const (
	Unwitnessed judge.Promise = "a stand-in let an old disk serve"
	Slandered   judge.Promise = "a stand-in made a sound disk old"
)

var standInStats = []string{"lodgments", "missed_lodgments", "inherited_lodgments", "admitted_streams", "dropped_streams",
	"rollbacks_seen_by_stand_ins", "losses_in_outages", "clones_that_lodge", "reused_drills", "streams_put_back"}

// runWithStandIns plays a seed again, with stand-ins. A run without them stays as it was, as any of them may be away.
func runWithStandIns(seed uint64, trace io.Writer, stats Stats) error {
	w := newSeedWorld(seed, trace)
	defer w.close()
	w.standIns = &standIns{folders: [2]*keeper{{}, {}}}
	for range pick(w, []int{0, 0, 1, 1, 2}) {
		w.standIns.machines = append(w.standIns.machines, new(keeper))
	}
	w.log("THE SIDES HAVE STAND-INS, on %d third machines", len(w.standIns.machines))
	err := w.guard(func() {
		st := newStorm(w)
		st.addStandInFaults()
		plots := []func(){st.playActs, st.playActs, st.playActs, st.outageAndMore, st.outageAndMore, st.outageAndMore, st.outageAndErasure, st.roughStorm, st.relapses, st.importAndConverge,
			st.rollBackAfterALook}
		pick(w, plots)()
	})
	for _, name := range standInStats {
		stats[name] += w.stats[name]
	}
	return err
}

func (st *storm) outageAndMore() {
	st.loseInOutage()
	st.converge()
	st.playActs()
	st.loseAfterCrossedMoves()
}

func (st *storm) importAndConverge() {
	st.importing()
	st.converge()
}

// roughStorm adds a bad network, and slips whose senders crash.
func (st *storm) roughStorm() {
	st.sync = max(st.sync, 50*time.Millisecond)
	st.events = append(st.events, slices.Repeat([]func(){st.stick, st.lose, st.forget, st.loseDisk}, 1+len(st.events)/32)...)
	st.run()
	st.converge()
}

// outageAndErasure puts back the streams of the lost disk twice: when their tombstones have been pruned, and when an account has been erased.
func (st *storm) outageAndErasure() {
	kept := st.loseInOutage()
	putBack := func() {
		st.log("DROPPED STREAMS ARE PUT BACK")
		st.stats["streams_put_back"]++
		for i, k := range slices.Concat(st.standIns.machines, st.standIns.folders[:]) {
			k.streams = kept[i].clone().streams
		}
		for _, s := range st.servers {
			s.readings = nil
		}
		st.settle()
	}
	st.heal()
	st.clients()
	st.converge()
	putBack()
	st.converge()
	acc := st.account()
	if st.failure != nil {
		return
	}
	st.install(acc, st.servers[mailbox.Home(acc.name)], func(a *protocol.Account) {
		if err := a.Rules.Erase(); err != nil {
			st.fail(Records, "%s can't be erased: %v", acc.name, err)
		}
	})
	st.settle()
	putBack()
	for _, s := range st.servers {
		if s.durable(acc).HasMail() {
			st.fail(judge.Undeleted, "%s has been erased, and %v has its mail", acc.name, s.side)
		}
	}
}

// relapses has a machine go back to a snapshot with its memory, in the end while its peer is away. The mail of both runs must be kept.
func (st *storm) relapses() {
	defer st.converge()
	if len(st.standIns.machines) == 0 || st.chance(0.5) {
		st.relapse()
		return
	}
	st.log("A MACHINE IS TO GO BACK WITH ITS MEMORY, IN AN OUTAGE")
	s, acc := st.server(), st.account()
	st.heal()
	snapshot, told := s.justOld(), s.told
	st.put(s, acc)
	st.heal()
	s.sever()
	var letters []letter
	for range 1 + st.rand.IntN(4) {
		letters = append(letters, st.put(s, acc))
	}
	s.loseDisk(snapshot, witnessRolledBack)
	s.start()
	s.disk, s.told = snapshot.synced.Clone(), told // as if it had never stopped
	s.sync()
	for range st.rand.IntN(6) {
		letters = append(letters, st.put(s, acc))
	}
	st.heal()
	st.checkQuarantine(acc, letters)
}

// setHold reports whether that was acknowledged with a stand-in up.
func (st *storm) setHold(s *server, acc *account, held bool) (lodged bool) {
	st.do(func(t *task) {
		_ = t.serve(s, acc, func(r *request) error {
			lodged = r.admit(r.call(protocol.ToChange), func(a *protocol.Account, _ judge.Visit) { a.Rules.SetLegalHold(held) }) &&
				r.read(func(*protocol.Account, judge.Visit) {}) && s.taker() != nil
			return nil
		})
	})
	return lodged
}

func (st *storm) addStandInFaults() {
	events := []func(){st.standInAway, st.standInFull}
	if st.chance(0.5) {
		events, st.standIns.forgetful = append(events, st.cutStreamShort, st.rollStandInBack), true
	}
	for _, event := range events {
		if st.chance(0.4) {
			st.events = append(st.events, event, event)
		}
	}
}

func (st *storm) keeper() *keeper { return pick(st.world, st.server().keepers()) }

func (st *storm) standInAway() {
	st.log("a stand-in is away")
	st.keeper().awayUntil = st.now + st.upTo(4*leaseLength)
}

func (st *storm) standInFull() {
	st.log("a stand-in is full")
	st.keeper().fullUntil = st.now + st.upTo(4*leaseLength)
}

func (st *storm) cutStreamShort() {
	k := st.keeper()
	if len(k.streams) == 0 {
		return
	}
	left := k.clone()
	cut := pick(st.world, left.streams[max(0, len(left.streams)-3):])
	cut.entries = slices.Clip(cut.entries[:st.rand.IntN(len(cut.entries)+1)])
	if n := len(cut.entries); n > 0 {
		cut.head.Position().Seq = cut.entries[n-1].seq
	}
	st.log("stream %d is cut short", cut.id)
	st.putBack(k, left)
}

// rollStandInBack also brings back streams that have been dropped.
func (st *storm) rollStandInBack() {
	k := st.keeper()
	earlier := k.clone()
	st.after(8*leaseLength, func() {
		st.log("a stand-in is rolled back")
		st.putBack(k, earlier)
	})
}

// putBack gives a stand-in other contents, and tells the judge what it has lost.
func (w *world) putBack(k, left *keeper) {
	left = left.clone()
	for _, st := range k.streams {
		var kept int
		if found := left.find(st.id); found != nil {
			kept = len(found.entries)
		}
		for _, e := range st.entries[min(kept, len(st.entries)):] {
			if e.acc != nil {
				e.acc.judge.Unlodged(st.head.Side, e.at)
			}
		}
	}
	k.streams = left.streams
	if slices.Contains(w.standIns.machines, k) {
		w.standIns.shown = [2]*protocol.Disk{}
	}
}

// folderOf returns what a backup has of the folder beside the witness.
func (s *server) folderOf() *keeper {
	if s.w.standIns == nil {
		return nil
	}
	return s.w.standIns.folders[s.side].clone()
}

// loseFolder is part of a disk's loss: the folder shares the witness's fate.
func (s *server) loseFolder(b backup, f fate) {
	si := s.w.standIns
	s.wentBack = s.wentBack || f != witnessKept
	switch {
	case si == nil, f == witnessKept:
	case f == witnessMissing:
		s.w.putBack(si.folders[s.side], nil)
	default:
		s.w.putBack(si.folders[s.side], b.folder)
	}
	// If it goes back to the very end of a run, the later runs may as well have been a drill on a copy of the stopped server.
	if runs := b.synced.Epochs; si != nil && f == witnessRolledBack && len(runs) > 0 && len(s.synced.Epochs) > 0 && slices.Contains(s.synced.Epochs[:len(s.synced.Epochs)-1], runs[len(runs)-1]) {
		for _, acc := range s.w.accounts {
			acc.judge.Doubted(s.side, b.copied)
		}
	}
}

// awaitReading lets a side read what it can with no link.
func (st *storm) awaitReading(s *server) {
	if st.standIns == nil {
		return
	}
	st.until(30*leaseLength, func() bool {
		return !slices.ContainsFunc(st.standIns.machines, func(k *keeper) bool {
			return slices.ContainsFunc(k.streams, func(stream *lodgedStream) bool {
				verdict, r := s.disk.Judge(&stream.head, false), s.readings[stream.id]
				return verdict.Fate == protocol.Orphaned && stream.holdsChanges() && (r == nil || r.Reading != verdict || r.unfinished(stream))
			})
		})
	})
}

// loseInOutage is what a stand-in is for: a disk or a machine is destroyed just after an answer, while its peer is stopped, cut off or behind.
// It returns what the stand-ins had then.
func (st *storm) loseInOutage() (kept []*keeper) {
	st.log("A DISK IS TO BE LOST IN AN OUTAGE")
	st.stats["losses_in_outages"]++
	st.heal()
	s, acc := st.server(), st.account()
	survivor, snapshot := s.peer(), s.justOld()
	saved := st.put(s, acc)
	st.clients()
	st.settle()
	if len(st.standIns.machines) > 0 && st.chance(0.2) {
		if st.lodgeAsClone(s, snapshot) {
			snapshot, saved = s.justOld(), st.put(s, acc)
			st.settle()
		}
	}
	switch st.rand.IntN(4) {
	case 0:
		survivor.crash()
	case 1:
		st.pace.bodyLag, survivor.slowness = 0.99, st.upTo(leaseLength/2)
	default:
		s.sever()
	}
	st.sleep(st.upTo(3 * leaseLength))
	st.clients()
	if st.chance(0.3) {
		st.moveToAndFro(s, acc)
	}
	if st.chance(0.3) { // its mail is lodged by the sweep
		s.keepers()[0].awayUntil = st.now + leaseLength/2
		st.put(s, acc)
		st.sleep(leaseLength)
	}
	if st.chance(0.3) {
		s.crash()
		s.start()
	}
	st.take(s, acc, saved, "Sent")
	if st.chance(0.5) && survivor.running() {
		st.take(survivor, acc, saved, "")
	}
	st.clients()
	if st.chance(0.3) { // it begins to catch up
		st.blocked, st.pace.bodyLag = [2]bool{}, 0.97
		st.sleep(st.upTo(3 * leaseLength))
	}
	holds := st.chance(0.2)
	held := holds && st.setHold(s, acc, true)
	st.put(s, acc)
	for _, k := range slices.Concat(st.standIns.machines, st.standIns.folders[:]) {
		kept = append(kept, k.clone())
	}
	b, f := backup{drive: s.emptyDrive()}, witnessKept
	if len(st.standIns.machines) > 0 {
		f = pick(st.world, []fate{witnessKept, witnessMissing, witnessRolledBack})
	}
	if f == witnessRolledBack || st.chance(0.2) {
		b = snapshot
	}
	s.loseDisk(b, f)
	if survivor.process == nil {
		survivor.start()
	}
	if f == witnessMissing && st.chance(0.5) {
		st.replaceDeclared(s)
	} else {
		st.clients()
		s.start()
		st.blocked, st.pace.delay = [2]bool{}, 50*time.Millisecond
		if st.chance(0.3) { // so the rebuild comes first
			s.keepers()[0].awayUntil = st.now + 2*leaseLength
		}
		st.clients()
		st.heal()
	}
	for _, s := range st.servers {
		if held && !s.facts(acc).Bin.Held {
			st.fail(judge.Unmerged, "%v lacks the legal hold on %s", s.side, acc.name)
		}
	}
	if holds { // the other checks count on a bin that uses no body
		st.setHold(survivor, acc, false)
	}
	return kept
}

// loseAfterCrossedMoves has each side move a message while they are apart. The later mover deletes it, and loses its disk.
func (st *storm) loseAfterCrossedMoves() {
	st.log("A DISK IS TO BE LOST AFTER MOVES THAT CROSS")
	defer st.converge()
	st.heal()
	s, acc := st.server(), st.account()
	saved := st.put(s, acc)
	st.settle()
	s.sever()
	st.sleep(3 * leaseLength)
	st.take(s.peer(), acc, saved, "Sent")
	st.take(s, acc, saved, "Junk")
	st.do(func(t *task) {
		se, err := t.selectFolder(s, acc, "Junk", nil)
		if err != nil {
			return
		}
		if i := slices.IndexFunc(se.Entries, func(e mailbox.Entry) bool { return e.Content == saved.mail.Content }); i >= 0 {
			uids := []mailbox.UID{se.Entries[i].UID}
			if t.change(s, acc, se.store(uids, mailbox.AddFlags, mailbox.Deleted)) == nil {
				_ = t.change(s, acc, se.expunge(uids)) // the judge knows what came of it
			}
		}
	})
	s.loseDisk(backup{drive: s.emptyDrive()}, witnessKept)
	s.start()
}

// moveToAndFro takes a message out of INBOX and back, twice.
func (st *storm) moveToAndFro(s *server, acc *account) {
	st.do(func(t *task) {
		var moving mailbox.ID
		for i := range 4 {
			folders := [...]string{mailbox.Inbox, "Junk"}
			se, err := t.selectFolder(s, acc, folders[i%2], nil)
			if err != nil || len(se.Entries) == 0 {
				return
			}
			e := se.Entries[max(0, slices.IndexFunc(se.Entries, func(e mailbox.Entry) bool { return e.Message == moving }))]
			moving = e.Message
			_ = t.change(s, acc, se.move([]mailbox.UID{e.UID}, folders[1-i%2])) // the judge knows what came of it
		}
	})
}

// replaceDeclared declares a lost machine gone. What its peer shows once it has read the streams must outlast the rebuild.
func (st *storm) replaceDeclared(s *server) {
	survivor := s.peer()
	survivor.declarePeerGone()
	st.clients()
	st.sleep(2 * leaseLength)
	st.awaitReading(survivor)
	before, brought := st.viewsOn(survivor), st.broughtBack()
	rescueDue := slices.ContainsFunc(st.accounts, func(acc *account) bool { // of a move that had crossed, so that no stream has it
		return len(survivor.facts(acc).MessagesWhere(func(m *ledger.Message) bool {
			return m.Escape != nil && !survivor.kvs[acc.index].Linked(m.ID.Rescued())
		})) > 0
	})
	outbid := survivor.outbid()
	s.start()
	st.heal()
	if st.broughtBack() == brought && !rescueDue {
		st.expectSame(before, st.server(), true, outbid...)
	}
}

// outbid returns the folders that the peer has made too, under a higher UIDVALIDITY. The next link gives them a new one (docs/imap.md).
func (s *server) outbid() (folders []mailbox.Ref) {
	for _, acc := range s.w.accounts {
		l := s.facts(acc)
		for _, f := range l.Folders() {
			if highest := l.Name(f.Name).Fact.Highest; f.Fact.Made == mailbox.Both && highest.Folder == f.ID() && highest.Validity > f.Validity {
				folders = append(folders, f.Ref())
			}
		}
	}
	return folders
}

// rollBackAfterALook has a machine show its folders alone, change nothing, and go back to a snapshot.
func (st *storm) rollBackAfterALook() {
	st.heal()
	s := st.server()
	st.put(s.peer(), st.account())
	st.settle()
	s.sever()
	st.sleep(2 * leaseLength)
	snapshot := s.justOld()
	st.viewsOn(s)
	s.loseDisk(snapshot, witnessRolledBack)
	s.start()
	st.clients()
	st.converge()
}

// lodgeAsClone starts a snapshot somewhere else, where a drill deletes all the mail. The real side goes on, and restarts.
// Or the drill's machine takes its place, with an empty disk and the drill's witness.
func (st *storm) lodgeAsClone(s *server, snapshot backup) (tookOver bool) {
	st.log("A CLONE LODGES")
	st.stats["clones_that_lodge"]++
	if st.chance(0.5) {
		s.stop()
		s.backUp()
		snapshot = s.backups[len(s.backups)-1]
		s.start()
		st.heal()
		tookOver = st.chance(0.5)
	}
	clone := &server{w: st.world, side: s.side, drive: snapshot.survivor(nothing), witness: snapshot.witness, wentBack: true}
	si := st.standIns
	st.standIns = nil // it doesn't get to ask
	clone.start()
	st.standIns = si
	for _, acc := range st.accounts {
		clone.wreck(acc)
		clone.write(si.machines[0], acc, []mailbox.ContentID{})
	}
	s.crash()
	if tookOver {
		st.log("THE DRILL'S MACHINE TAKES OVER")
		st.stats["reused_drills"]++
		s.loseDisk(backup{drive: s.emptyDrive(), witness: clone.witness}, witnessRolledBack)
	}
	s.start()
	st.heal()
	return tookOver
}
