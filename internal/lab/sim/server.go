package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// server is a machine. It drives package protocol by the same rules as package replica.
type server struct {
	w    *world
	side mailbox.Side
	drive
	witness *protocol.Witness
	backups []backup
	skew    time.Duration // of its time of day
	// Until the pair is whole again: it lost its disk, and its witness too.
	lost, blind bool
	losses      int
	repaired    ledger.Age // its age when the pair was last made whole, or 0
	// doubted is set from when an old disk comes without its witness, until it meets the peer.
	doubted bool
	misled  bool // until the pair is whole again: a clear witness was put back from a snapshot

	*process // nil while it is down
}

// drive is a data folder.
type drive struct {
	synced protocol.Disk
	kvs    []*memkv.KV // by account
	heard  judge.Tick  // when the peer sent the newest message that is durable here
	copied judge.Tick  // when the backup was made that this came from
}

// process is what a crash forgets.
type process struct {
	started     time.Duration
	rate        float64 // of its monotonic clock
	pausedUntil time.Duration

	disk    protocol.Disk
	ageWas  ledger.Age
	lease   protocol.Lease
	open    []*protocol.Account // by account
	waiting []*request
	link    *end

	unsynced []func() // what to do once the steps so far are durable
	syncs    int
	syncFrom time.Duration
	syncAt   time.Duration
}

func (s *server) emptyDrive() drive {
	d := drive{synced: protocol.Disk{Side: s.side}}
	for range s.w.accounts {
		d.kvs = append(d.kvs, new(memkv.KV))
	}
	return d
}

// survivor returns the drive after a crash. spared says how many of some unsynced steps it keeps.
func (d drive) survivor(spared func(steps int) int) drive {
	left := drive{synced: d.synced.Clone(), heard: d.heard, copied: d.copied}
	for _, kv := range d.kvs {
		left.kvs = append(left.kvs, kv.Survivor(spared(kv.Unsynced())))
	}
	return left
}

func (s *server) peer() *server { return s.w.servers[s.side.Peer()] }

func (s *server) running() bool { return s.process != nil && s.w.now >= s.pausedUntil }

func (s *server) log(format string, args ...any) {
	if s.w.trace != nil {
		s.w.log(s.side.String()+": "+format, args...)
	}
}

func (s *server) start() {
	s.process = &process{
		started: s.w.now, rate: 0.98 + 0.04*s.w.rand.Float64(),
		disk: s.synced.Clone(), ageWas: s.synced.Age, open: make([]*protocol.Account, len(s.kvs)),
	}
	s.disk.Highest = 0 // it is not on the disk
	s.lease = protocol.NewLease(leaseLength, s.moment())
	if err := s.disk.Start(s.w.rand.Uint64()|1, s.witness); err != nil {
		s.w.fail(Stuck, "%v can't start: %v", s.side, err)
	}
	s.log("starts, %+v unwitnessed=%v", s.disk.Births, s.disk.Unwitnessed)
	s.sync()
}

// crash loses power.
func (s *server) crash() {
	if s.process == nil {
		return
	}
	if s.w.chance(0.5) {
		s.unlink("the process ended") // else the peer hears nothing
	}
	s.log("is down")
	heard := s.synced.PeerSeq
	s.drive = s.survivor(func(steps int) int {
		spared := s.w.rand.IntN(steps + 1)
		if spared > 0 {
			heard = s.disk.PeerSeq // the store logs it ahead of each step
		}
		return spared
	})
	s.synced.PeerSeq, s.process = heard, nil
}

func (s *server) stop() {
	s.leave("stopping")
	s.sync()
	s.crash()
}

func (s *server) moment() protocol.Moment {
	return time.Millisecond + time.Duration(float64(s.w.now-s.started)*s.rate)
}

// dayOne is when every run starts, in Unix seconds.
const dayOne = 1_800_000_000

func (s *server) timeOfDay() time.Time { return time.Unix(dayOne, 0).Add(s.w.now + s.skew) }

func (s *server) age() ledger.Age { return s.ageWas + ledger.Age((s.w.now-s.started)/time.Second) }

func (s *server) self() merge.Self {
	return merge.Self{Side: s.side, Epoch: s.disk.Position().Epoch, Base: s.disk.Base, Now: s.timeOfDay(), Age: s.age(), RetryWindow: s.w.window(), Births: s.disk.Births}
}

// work does what is due.
func (s *server) work() {
	s.lease.Wake(s.moment())
	if age := s.age(); age > s.disk.Age {
		s.disk.Age = age
		s.expire()
	}
	if len(s.unsynced) > 0 && s.w.now >= s.syncAt {
		s.sync()
	}
	if s.link != nil {
		s.tendLink()
	}
}

// whenDurable runs f once all that has been written is.
func (s *server) whenDurable(f func()) {
	if len(s.unsynced) == 0 {
		s.syncFrom, s.syncAt = s.w.now, max(s.syncAt, s.w.now+s.w.upTo(s.w.sync))
	}
	s.unsynced = append(s.unsynced, f)
}

func (s *server) sync() {
	s.disk.Position().Seq++
	s.synced = s.disk.Clone()
	for _, kv := range s.kvs {
		kv.Sync()
	}
	witness, due := s.disk.Witness(), s.unsynced
	s.witness, s.unsynced = &witness, nil
	s.syncs++
	for _, f := range due {
		f()
	}
}

// step runs one step of an account. do may be nil.
func (s *server) step(acc *account, do func(*protocol.Account)) {
	kv, a := s.kvs[acc.index], s.open[acc.index]
	if a == nil {
		a = protocol.Open(acc.name, kv, s.self())
		s.open[acc.index] = a
	}
	var link protocol.Link
	e := s.link
	if s.met() {
		link = protocol.Link{ID: e.id, PeerEpochs: s.disk.PeerEpochs, PeerDrained: e.peerDrained, Returned: e.returned, PeerAway: e.far.hello.Past == protocol.Away, Loose: e.loose}
		if s.w.seed/3%3 == 2 {
			link.VerdictSize = 1 + a.Seq/128 // most logs here are short, but a flood's would take hundreds of round trips
		}
	}
	a.Begin(s.self(), link)
	if do != nil {
		do(a)
	}
	s.disk.Clear = s.disk.Clear && !a.Alone
	out := a.Advance()
	a.Flush()
	s.disk.Highest = max(s.disk.Highest, a.Counter)
	if err := kv.Commit(); err != nil {
		s.w.fail(Records, "%s on %v: %v", acc.name, s.side, err)
	}
	if a.Repairs > 0 && !acc.damaged {
		s.w.fail(Mismatch, "%s on %v", acc.name, s.side)
	}
	if a.Home() && a.Joined() && a.Idle() && a.Seq < 8+s.w.seed%32 {
		acc.earlier = s.snapshot(acc)
	}
	frames, settled := make([]frame, len(out)), link.ID != 0 && a.Settled()
	for i, m := range out {
		frames[i] = s.pack(acc, m)
	}
	s.whenDurable(func() {
		for _, f := range frames {
			f.seq = s.disk.Position().Seq
			e.send(f)
		}
		if settled {
			e.undrained = slices.DeleteFunc(e.undrained, func(o *account) bool { return o == acc })
			acc.judge.Joined(s.side, e.opened)
		}
	})
}

// evict drops an account from memory if it may be, or else shrinks it.
func (s *server) evict(acc *account) {
	switch a := s.open[acc.index]; {
	case a == nil:
	case a.Idle() && !slices.ContainsFunc(s.waiting, func(r *request) bool { return r.acc == acc }):
		s.log("drops %s from memory", acc.name)
		s.open[acc.index] = nil
	default:
		a.Shrink()
	}
}

func (w *world) window() ledger.Age { return ledger.Age(w.retryWindow / time.Second) }

// expire ends the retry window of what is old enough.
func (s *server) expire() {
	window := s.w.window()
	if s.disk.Age <= window || !s.caughtUp() {
		return
	}
	for _, acc := range s.w.accounts {
		if due := s.kvs[acc.index].Due(s.disk.Age - window); len(due) > 0 {
			s.step(acc, func(a *protocol.Account) {
				s.log("%s: %d records expire", acc.name, len(due))
				for _, key := range due {
					a.Expire(key, s.disk.Age-window)
				}
			})
		}
	}
}

// mayServeAlone is asked within a step, or between steps of an open account.
func (s *server) mayServeAlone(a *protocol.Account) bool {
	switch {
	case !s.disk.MayServe() || a.Health() != merge.Sound:
		return false
	case s.linked():
		return !s.link.drained && a.MayGoOnAlone()
	}
	return s.moment() >= s.lease.Free()
}

// resume is the operator's override.
func (s *server) resume() {
	s.w.stats["overrides"]++
	s.w.waive(judge.Validities | judge.Changes)
	if s.w.stats["lost_disks"] > 1 {
		s.w.waive(judge.Numbers) // it can't know how far an earlier loss made the numbers jump
	}
	s.unlink("resuming")
	s.disk.Resume(uint32(s.timeOfDay().Unix()))
	s.log("is resumed, %+v", s.disk.Births)
	s.sync()
	s.stepOpen()
}

func (s *server) stepOpen() {
	for _, acc := range s.w.accounts {
		if s.open[acc.index] != nil {
			s.step(acc, nil)
		}
	}
}
