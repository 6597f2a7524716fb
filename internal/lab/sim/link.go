package sim

import (
	"math"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// end is one side's end of a link.
type end struct {
	w      *world
	side   mailbox.Side
	far    *end
	of     *process
	number uint64 // among the world's links
	id     uint64 // as its side knows it; 0 until our hello has left
	opened judge.Tick
	queue  []frame
	free   time.Duration // when a narrow link will have carried what it has taken
	closed bool
	heard  protocol.Moment // when the last frame came
	// When TCP was last asked, when the connection for our messages stuck, and when we abandoned the link; or 0.
	sampled, stuck, abandoned time.Duration

	hello    protocol.Hello // ours
	knew     judge.Tick     // what our disk had heard by then; another may be in its place when the hello arrives
	standing protocol.Standing
	copyOnly bool
	callAt   time.Duration
	uncalled []*account
	unjoined []*account

	lingering map[*account]frame // see protocol.Message.Lingers
	peerSyncs protocol.Ticket

	questions questions
	inflow    inflow
	peerWhole bool
	swept     func() // see sweep
}

// frame is a hello, a signal, an account's message, only a position, or else the end of the link. Messages overtake anything; the rest keep their order.
type frame struct {
	sent    judge.Tick
	due     time.Duration
	hello   *protocol.Hello
	signal  *protocol.Signal
	page    *protocol.RollPage
	acc     *account
	message []byte
	seq     uint64          // how far the sender's disk had got
	synced  judge.Tick      // and when
	syncs   protocol.Ticket // and its last ticket that was durable

	onlyPosition bool
}

func (e *end) send(f frame) {
	if e.closed || f.acc != nil && e.stuck != 0 {
		return
	}
	if s := e.w.servers[e.side]; f.signal == nil && s.process != nil {
		s.told = max(s.told, f.seq)
	}
	e.questions.noteSent(f.signal, e.w.now)
	overtakes := f.acc != nil
	if f.signal != nil && f.signal.Redial {
		overtakes, e.abandoned = true, e.w.now
	}
	f.sent, f.due = e.w.clock.Tick(), e.w.now+e.w.upTo(e.w.delay)
	if e.w.lossy[e.side] && e.w.chance(0.25) {
		f.due += e.w.upTo(leaseLength)
	}
	if f.acc != nil {
		e.free = max(e.free, e.w.now) + time.Duration(len(f.message))*e.w.perByte
		f.due += e.free - e.w.now
	}
	for _, earlier := range e.far.queue {
		if !overtakes && earlier.acc == nil {
			f.due = max(f.due, earlier.due)
		}
	}
	e.far.queue = append(e.far.queue, f)
}

func (e *end) endLingering(acc *account) {
	f, found := e.lingering[acc]
	if found {
		delete(e.lingering, acc)
		e.send(f)
	}
}

// met reports whether there is a connection, even if it isn't a link yet.
func (s *server) met() bool { return s.link != nil }

func (s *server) linked() bool { return s.link != nil && s.link.standing.Link != 0 }

func (s *server) caughtUp() bool { return s.linked() && s.link.standing.Current() }

func (w *world) dial() {
	for i, s := range w.servers {
		if !s.running() || s.link != nil || w.blocked[i] || s.moment() < s.NextLink() {
			return
		}
	}
	if !w.chance(0.3) {
		return
	}
	w.links++
	ends, opened := [2]end{}, w.clock.Tick()
	for i, s := range w.servers {
		e := &ends[i]
		*e = end{w: w, side: s.side, far: &ends[1-i], of: s.process, number: w.links, opened: opened, lingering: map[*account]frame{}, sampled: w.now}
		s.link, e.knew = e, s.heard
	}
	for _, s := range w.servers {
		e := s.link
		s.disk.Offer = w.offer
		e.hello = s.disk.Introduced(s.told).Hello(uint32(s.timeOfDay().Unix()))
		*e.hello.Position() = *s.synced.Position()
		e.send(frame{hello: &e.hello, seq: e.hello.Position().Seq})
		e.id = s.Connect(s.moment(), func(g *protocol.Signal) { e.send(frame{signal: g, seq: s.synced.Position().Seq}) })
	}
}

// unlink closes the connection with no goodbye, unless the side has just said one.
func (s *server) unlink(why string) {
	if s.link == nil {
		return
	}
	s.log("link %d ends: %s", s.link.number, why)
	e := s.link
	s.Broken(e.id, s.moment())
	e.send(frame{})
	e.closed, s.link = true, nil
	s.noteParted()
	s.stepOpen()
}

func (s *server) noteParted() {
	for _, acc := range s.w.accounts {
		acc.judge.Parted(s.side)
	}
}

// leave hands back the lease.
func (s *server) leave(why string) {
	if s.link != nil {
		s.Leave(s.link.id, s.moment())
	}
	s.unlink(why)
}

// tick is the server's timer.
func (s *server) tick() {
	c := protocol.Condition{Trusted: s.disk.MayServe(), ThirdMachine: s.w.isPrompt()}
	if s.link != nil {
		c.Traffic, c.Network = s.link.heard, s.link.sample()
	}
	if len(s.unsynced) > 0 {
		c.Stalled = s.w.now - s.syncFrom
	}
	if _, ended := s.Tick(s.readClocks(), c); ended != nil {
		s.hangUp(ended)
	}
	if e := s.link; e != nil && e.abandoned != 0 && s.w.now > e.abandoned+leaseLength/4 {
		s.unlink("no answer came")
	}
	if s.Leased(s.moment()) {
		s.notePeerHeard()
	}
}

func (s *server) notePeerHeard() {
	s.disk.PeerHeard = uint32(s.timeOfDay().Unix())
	if s.w.seed == 0 { // a script's jumps get no extra, so that its UIDs don't depend on how long its lines take
		s.disk.PeerHeard = math.MaxUint32
	}
}

func (s *server) tendLink() {
	e := s.link
	for i := 0; i < len(e.queue) && !e.closed && !s.w.blocked[s.side.Peer()]; i++ {
		if f := e.queue[i]; f.due <= s.w.now && (s.carries() || f.acc == nil) {
			if f.acc == nil || !s.w.chance(0.05) { // a message that a client waits for may be sent twice
				e.queue = slices.Delete(e.queue, i, i+1)
				i--
			}
			was := e.standing
			s.receive(f)
			s.noteStanding()
			if (f.signal == nil || f.signal.Kind >= protocol.Notice || was.PeerThrough != e.standing.PeerThrough) && s.w.chance(s.w.fragile) {
				s.unlink("it was reset")
			}
		}
	}
	s.noteStanding()
	if s.carries() && !s.linked() {
		s.call()
		s.pullCopies()
	}
	if !s.linked() {
		return
	}
	if s.call(); !e.standing.Through && len(e.unjoined) == 0 {
		s.log("is through its queue")
		s.Through(e.id, s.moment())
	}
	if s.caughtUp() && s.disk.Fill != merge.Rebuilt && len(s.Aside()) == 0 {
		s.log("is rebuilt")
		s.disk.FinishRebuild()
		s.stirred()
		s.sync()
	}
	if s.caughtUp() && s.disk.SelfSufficient() {
		s.MayCopyOnly(e.id, s.moment())
	}
	giveUpInterests(s)
	s.pullBodies()
}

// noteStanding begins the catch-up once the sides are linked.
func (s *server) noteStanding() {
	e := s.link
	if e == nil {
		return
	}
	s.noteCopyOnly()
	was := e.standing
	if e.standing = s.Standing(s.moment()); e.standing.Link == was.Link || e.standing.Link == 0 {
		return
	}
	s.log("link %d is up, %+v", e.number, s.disk.Births)
	if peer := s.peer(); peer.process != nil && peer.link == e.far && e.far.standing.Link != 0 {
		if s.disk.Fill != merge.Rebuilt {
			s.w.rehearse()
		}
		rehearseCatchUp(s.w)
	}
	s.outruns = nil
	s.slipper.stepDue()
	s.beginStream()
	for _, acc := range s.w.accounts {
		kv := s.kvs[acc.index]
		if s.needsBodies[acc.index] = true; kv.Queued() || s.disk.Fill != merge.Rebuilt && len(kv.Keys("")) > 0 {
			e.unjoined, e.uncalled = append(e.unjoined, acc), append(e.uncalled, acc)
		}
	}
	e.callRoll(s)
	if s.w.chance(0.3) {
		e.callAt = s.w.now + s.w.upTo(2*leaseLength) // other accounts come first
	}
}

func (s *server) receive(f frame) {
	e := s.link
	e.heard = s.moment()
	switch {
	case f.hello != nil:
		s.meet(*f.hello)
	case f.signal != nil && f.signal.IsProbe():
		e.questions.noteHeard(f.signal, s.w.now)
		_, _ = s.Hear(e.id, s.moment(), f.signal) // it ends no link
	case f.signal != nil && f.signal.IsAboutSlips():
		for _, name := range s.Receipts.Hear(e.id, f.signal) {
			s.heardOf(s.w.account(name))
		}
	case f.signal != nil:
		e.questions.noteHeard(f.signal, s.w.now)
		noteNotice(s, f.signal)
		if f.signal.Kind >= protocol.Notice {
			s.log("%s hears the signal %+v", f.signal.Account, *f.signal)
			s.w.stats[signalNames[f.signal.Kind]]++
		}
		if f.signal.Kind == protocol.Heartbeat && s.carries() {
			s.disk.PeerSynced = f.seq
		}
		if f.signal.Kind == protocol.Receipt {
			s.heardOf(s.w.account(f.signal.Account))
		}
		if step, ended := s.Hear(e.id, s.moment(), f.signal); ended != nil {
			s.unlink(ended.Error())
		} else if step {
			s.heardOf(s.w.account(f.signal.Account))
			s.step(s.w.account(f.signal.Account), nil)
		}
	case f.page != nil:
		e.hearRoll(s, f.page)
	case f.onlyPosition:
		s.hearPosition(f)
		s.Slips.Echo(e.id, s.moment(), f.syncs)
	case f.acc != nil:
		m := new(protocol.Message)
		if err := codec.Decode(f.message, m); err != nil {
			s.w.fail(Records, "a message from the peer: %v", err)
		}
		s.dropLimits(m)
		s.hearPosition(f)
		if m.Slip != nil {
			s.slipper.take(m, f.message)
			return
		}
		s.sentAt[m] = f.sent
		s.heardOf(f.acc)
		for _, m := range s.Heard(e.id, s.moment(), m) {
			s.take(f.acc, m)
		}
	default:
		s.unlink("the peer closed it")
	}
}

var signalNames = map[protocol.Kind]string{protocol.Notice: "notices", protocol.Receipt: "receipts",
	protocol.Take: "requests_for_the_lead", protocol.Yield: "hand_overs", protocol.Aside: "accounts_set_aside",
	protocol.Hurry: "late_bids", protocol.Cede: "leads_ceded",
	protocol.Interest: "interests", protocol.Heeded: "interests_heeded", protocol.Disuse: "interests_given_up", protocol.Part: "partings"}

func (s *server) take(acc *account, m *protocol.Message) {
	s.log("%s hears %v", acc.name, said{m})
	id, sent := s.link.id, s.sentAt[m]
	delete(s.sentAt, m)
	s.step(acc, func(a *protocol.Account) {
		mergeBothWays(s, acc, a, m)
		a.Receive(id, m)
	})
	if m.Through > 0 {
		s.whenDurable(func() { acc.judge.Heard(s.side.Peer(), sent, m.Through) })
	}
	if m.Closing != nil && m.Verdict != nil { // it has been installed
		s.whenDurable(func() { acc.judge.Heard(s.side.Peer(), sent, m.Closing.Own) })
	}
}

func (s *server) meet(theirs protocol.Hello) {
	e := s.link
	ours := e.hello // which may still be on its way
	ours.Answered(s.age())
	met, err := protocol.Meet(ours, theirs)
	if err != nil {
		s.disk.KeepProof(&e.hello.Disk, &theirs.Disk)
		s.turnedAway(err)
		return
	}
	if met.Birth == e.hello.Birth && e.hello.HasRunTwice(&theirs.Disk) {
		if !s.doubted {
			s.w.fail(Records, "%v takes itself for a snapshot with its memory", s.side)
		}
		s.unlink("it has run twice")
		s.disk.Relapse()
		s.sync()
		return
	}
	*met.Position(), met.Age, met.Highest = *s.disk.Position(), s.disk.Age, s.disk.Highest
	met.Clear, met.Withdrew = met.Clear && s.disk.Clear, s.disk.Withdrew
	s.w.noteMisled(e.hello, theirs, met)
	if s.doubted && met.Birth == s.disk.Birth {
		if e.far.knew > s.copied {
			s.w.fail(Unnoticed, "%v", s.side)
		}
		s.w.waiveAll() // the peer knew no better than the witness
	}
	if s.disk.Pair == 0 && met.Birth > 0 && !s.lost {
		s.noteLost() // the first meeting broke off, and the peer can't tell that from an empty disk
	}
	reborn := met.Birth != s.disk.Birth
	s.disk, s.doubted = met, false
	if peer := s.peer(); peer.process != nil && peer.link == e.far {
		peer.likeAClone = false
	}
	s.forgetLimits()
	s.notePeerHeard()
	s.sync()
	if s.disk.SelfSufficient() {
		s.MayCopyOnly(e.id, s.moment())
	}
	if s.w.hasInterests() {
		s.Interests.Declare(e.id, s.moment(), s.side)
	}
	s.Met(e.id, s.moment(), reborn)
}

// call starts the joins of catching up, once it is their turn, and tries again those that were set aside.
func (s *server) call() {
	e, due := s.link, s.Aside()
	if s.w.now >= e.callAt {
		for _, acc := range e.uncalled {
			if s.Joined(e.id, acc.name) {
				s.after(s.tickets[acc.index], func() { e.noteJoined(acc) })
			} else {
				due = append(due, acc.name)
			}
		}
		e.uncalled = nil
	}
	for _, name := range due {
		s.step(s.w.account(name), func(a *protocol.Account) { a.Want(false) })
	}
}

func (e *end) noteJoined(acc *account) {
	e.unjoined = slices.DeleteFunc(e.unjoined, func(o *account) bool { return o == acc })
}

// pullBodies fetches some of those that are lacking or lost, at the link's pace.
func (s *server) pullBodies() {
	peer := s.peer()
	if !peer.running() || peer.link != s.link.far || s.w.blocked != [2]bool{} {
		return
	}
	s.tendStream()
	for _, acc := range s.w.accounts {
		if !s.needsBodies[acc.index] || s.w.chance(s.w.bodyLag) {
			continue
		}
		s.step(acc, func(a *protocol.Account) {
			for _, lack := range a.Ledger.AllLacking(s.w.bodiesAtOnce()) {
				s.fetch(acc, a, a.Ledger.Message(lack.Message))
			}
			for _, id := range a.Ledger.AllLost() {
				if m := a.Ledger.Message(id); s.bodies[m.Content] || peer.bodies[m.Content] {
					s.fetch(acc, a, m)
				}
			}
		})
	}
}

func (w *world) bodiesAtOnce() int {
	if w.bodyLag > 0 {
		return 1 + w.rand.IntN(4)
	}
	return 1000
}

// fetch asks the peer for a body.
func (s *server) fetch(acc *account, a *protocol.Account, m *ledger.Message) {
	found := s.bodies[m.Content] || s.peer().bodies[m.Content]
	if found {
		s.bodies[m.Content] = true
	} else {
		s.log("%s: the body of %s is lost", acc.name, judge.Short(m.ID))
		s.w.stats["lost_bodies"]++
		if m.Post == nil && m.Handoff == nil {
			acc.judge.BodyLost(m.ID)
		}
	}
	a.Rules.SetLost(m.ID, !found)
	a.Rules.Arrived(m.ID)
}
