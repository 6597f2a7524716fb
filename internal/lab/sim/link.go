package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// end is one side's end of a link.
type end struct {
	w      *world
	far    *end
	id     uint64
	opened judge.Tick
	inbox  []frame
	closed bool

	hello       protocol.Hello // ours
	knew        judge.Tick     // what our disk had heard by then; another may be in its place when the hello arrives
	dialed      time.Duration
	up          bool
	loose       bool
	returned    bool
	beatAt      time.Duration
	callAt      time.Duration
	uncalled    []*account
	undrained   []*account
	drained     bool
	peerDrained bool
}

// frame is a hello, a heartbeat, an account's message, or else the end of the link.
// Only the frames of one account, and those of none, keep their order.
type frame struct {
	sent    judge.Tick
	due     time.Duration
	hello   *protocol.Hello
	beat    *protocol.Heartbeat
	acc     *account
	message []byte
	seq     uint64 // how far the sender's disk had got
}

func (e *end) send(f frame) {
	if e.closed {
		return
	}
	f.sent, f.due = e.w.clock.Tick(), e.w.now+e.w.upTo(e.w.delay)
	for _, earlier := range e.far.inbox {
		if earlier.acc == f.acc {
			f.due = max(f.due, earlier.due)
		}
	}
	e.far.inbox = append(e.far.inbox, f)
}

// met reports whether there is a link, even a loose one.
func (s *server) met() bool { return s.link != nil && s.link.up }

func (s *server) linked() bool { return s.met() && !s.link.loose }

func (s *server) caughtUp() bool { return s.linked() && s.link.drained && s.link.peerDrained }

func (w *world) dial() {
	for i, s := range w.servers {
		if !s.running() || s.link != nil || w.blocked[i] {
			return
		}
	}
	if !w.chance(0.2) {
		return
	}
	w.links++
	ends, opened := [2]end{}, w.clock.Tick()
	for i, s := range w.servers {
		e := &ends[i]
		*e = end{w: w, far: &ends[1-i], id: w.links, opened: opened, dialed: w.now}
		e.hello = s.disk.Hello(uint32(s.timeOfDay().Unix()))
		if w.seed/9%4 == 3 && w.links%2 == 0 {
			e.hello.Slow, e.hello.Past = true, protocol.Alone // safety must not rest on when a link is loose
		} else if w.seed/9%4 == 2 {
			e.hello.Past = protocol.Away // nor on when a join is put off
		}
		s.link, e.knew = e, s.heard
		s.whenDurable(func() { e.send(frame{hello: &e.hello}) })
	}
}

func (s *server) unlink(why string) {
	if s.link == nil {
		return
	}
	s.log("link %d ends: %s", s.link.id, why)
	e := s.link
	e.send(frame{})
	e.closed, s.link = true, nil
	s.stepOpen()
	if e.up && s.w.chance(0.3) {
		s.makeRoom(e.inbox)
	}
}

// leave hands back the lease.
func (s *server) leave(why string) {
	if s.met() {
		s.link.send(frame{beat: &protocol.Heartbeat{Returns: true}})
	}
	s.unlink(why)
}

// makeRoom takes only the deletions from what was left on a link, as a server with a full disk does.
func (s *server) makeRoom(left []frame) {
	for _, f := range left {
		if f.acc != nil {
			m := s.unpack(f)
			s.log("%s takes the deletions in %v", f.acc.name, said{m})
			s.step(f.acc, func(a *protocol.Account) { a.ApplyDeletes(m.Changes, s.disk.PeerEpochs) })
		}
	}
}

func (s *server) unpack(f frame) *protocol.Message {
	m := new(protocol.Message)
	if err := codec.Decode(f.message, m); err != nil {
		s.w.fail(Records, "a message from the peer: %v", err)
	}
	s.disk.PeerSeq = max(s.disk.PeerSeq, f.seq)
	s.whenDurable(func() { s.heard = max(s.heard, f.sent) })
	return m
}

func (s *server) tendLink() {
	e := s.link
	// The server's timer can be late, as it is after a pause: safety must not rest on it.
	if e.up && s.moment() >= s.lease.Lapses() && s.w.chance(0.3) || !e.up && s.w.now > e.dialed+2*leaseLength {
		s.unlink("it lapsed")
		return
	}
	for i := 0; i < len(e.inbox) && !e.closed && !s.w.blocked[s.side.Peer()]; i++ {
		if f := e.inbox[i]; f.due <= s.w.now && (e.up || f.acc == nil && f.beat == nil) {
			e.inbox = slices.Delete(e.inbox, i, i+1)
			i--
			drained := e.peerDrained
			s.receive(f)
			if (f.beat == nil || e.peerDrained != drained) && s.w.chance(s.w.fragile) {
				s.unlink("it was reset")
			}
		}
	}
	if !e.up || e.closed {
		return
	}
	if e.loose && s.lease.Recovered(s.moment()) {
		s.leave("the disks keep up again")
		return
	}
	if s.call(); !e.loose && !e.drained && len(e.undrained)+len(e.uncalled) == 0 {
		s.log("has drained")
		e.drained, e.beatAt = true, 0
	}
	if e.drained && e.peerDrained && (!s.disk.Rebuilt || s.disk.Resumed) {
		s.log("is rebuilt")
		s.disk.Rebuilt, s.disk.Resumed = true, false
		s.sync()
	}
	if s.w.now >= e.beatAt {
		beat := protocol.Heartbeat{Asks: s.moment(), Drained: e.drained}
		if len(s.unsynced) > 0 {
			beat.Stalled = s.w.now - s.syncFrom
		}
		e.send(frame{beat: &beat})
		e.beatAt = s.w.now + s.lease.Interval()
	}
}

func (s *server) receive(f frame) {
	switch {
	case f.hello != nil:
		s.meet(*f.hello)
	case f.beat != nil:
		if answer, ok := s.lease.Hear(s.moment(), *f.beat, s.patienceEnds()); ok {
			s.link.send(frame{beat: &answer})
		}
		if f.beat.Drained && !s.link.peerDrained {
			s.link.peerDrained = true
			s.stepOpen()
		}
	case f.acc != nil:
		m := s.unpack(f)
		s.log("%s hears %v", f.acc.name, said{m})
		s.step(f.acc, func(a *protocol.Account) { a.Receive(m) })
		if m.Through > 0 {
			s.whenDurable(func() { f.acc.judge.Heard(s.side.Peer(), f.sent, m.Through) })
		}
	default:
		s.unlink("the peer closed it")
	}
}

// patienceEnds returns when the client that has waited longest for a light round gives up on the peer.
func (s *server) patienceEnds() protocol.Moment {
	for _, r := range s.waiting {
		if a := s.open[r.acc.index]; a.Joined() && !a.Heavy() {
			return r.since + s.lease.Patience()
		}
	}
	return math.MaxInt64
}

func (s *server) meet(theirs protocol.Hello) {
	e := s.link
	met, err := protocol.Meet(e.hello, theirs)
	if err != nil {
		s.turnedAway(err)
		return
	}
	*met.Position(), met.Age, met.Highest = *s.disk.Position(), s.disk.Age, s.disk.Highest
	met.Clear = met.Clear && s.disk.Clear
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
	s.disk, s.doubted = met, false
	s.sync()
	e.up, e.loose = true, protocol.Loose(e.hello, theirs)
	s.log("link %d is up, loose=%v %+v", e.id, e.loose, s.disk.Births)
	if e.returned = s.lease.Link(s.moment(), e.loose); e.loose {
		s.w.stats["loose_links"]++
	}
	s.stepOpen()
	for _, acc := range s.w.accounts {
		if kv := s.kvs[acc.index]; kv.Queued() || !s.disk.Rebuilt && len(kv.Keys("")) > 0 {
			e.undrained, e.uncalled = append(e.undrained, acc), append(e.uncalled, acc)
		}
	}
	if s.w.chance(0.3) {
		e.callAt = s.w.now + s.w.upTo(leaseLength) // other accounts, or the backfill of bodies, come first
	}
	s.call()
}

// call starts the joins of catching up, once it is their turn.
func (s *server) call() {
	if e := s.link; s.w.now >= e.callAt {
		for _, acc := range e.uncalled {
			s.step(acc, func(a *protocol.Account) { a.Want(false) })
		}
		e.uncalled = nil
	}
}

// pack encodes a message, and checks that we have the bodies that must go ahead of it.
func (s *server) pack(acc *account, m *protocol.Message) frame {
	for _, ch := range m.Changes {
		if ch.NeedsBody() && !s.kvs[acc.index].Linked(ch.Message.ID) {
			s.w.fail(Records, "%v offers %s without its body", s.side, judge.Short(ch.Message.ID))
		}
	}
	s.noteTold(acc, m.Changes)
	return frame{acc: acc, message: codec.Append(nil, m)}
}

// said describes a message for a trace.
type said struct{ *protocol.Message }

func (m said) String() string {
	var b strings.Builder
	add := func(when bool, format string, args ...any) {
		if when {
			fmt.Fprintf(&b, format, args...)
		}
	}
	add(true, "stored=%d", m.Stored)
	add(m.Health == merge.Stale, " stale")
	add(m.Health == merge.Rebuilding, " rebuilding")
	add(!m.Joined, " unjoined")
	add(m.More, " more")
	add(m.Through > 0, " through=%d", m.Through)
	add(m.Ack > 0, " ack=%d", m.Ack)
	add(m.Report != nil, " report=%d", m.Round)
	add(m.Verdict != nil, " verdict=%d answers=%d", m.Round, m.Answers)
	add(m.Audit, " audit")
	add(len(m.Broken) > 0, " broken=%x", m.Broken)
	add(len(m.Requests)+len(m.Results) > 0, " requests=%v results=%v", m.Requests, m.Results)
	for _, ch := range m.Changes {
		add(true, "\n\t\t%d:", ch.Seq)
		if f := ch.Message; f != nil {
			add(true, " %s in %x%s", judge.Short(f.ID), f.Folder, strings.Join(f.FlagsOn(), ""))
			add(f.Gone, " gone")
			add(ch.Creates, " creates")
		}
		if f := ch.Folder; f != nil {
			add(true, " folder %x %q exists=%v", f.ID, f.Name, f.Exists)
		}
		if n := ch.Name; n != nil {
			add(true, " name %q highest=%x/%d subscribed=%v", n.Name, n.Highest.Folder, n.Highest.Validity, n.Subscribed)
		}
	}
	for _, views := range [...]*merge.Views{m.Report, m.Verdict} {
		for i := 0; views != nil && i < len(views.Folders); i++ {
			f := views.Folders[i]
			add(true, "\n\t\tview %x %q validity=%d era=%d high=%v agreed=%v served=%d %s vanished=%v",
				f.ID, f.Name, f.Validity, f.Era, f.HighWater, f.Agreed, f.Served, judge.List(f.Entries), f.Vanished)
		}
	}
	return b.String()
}
