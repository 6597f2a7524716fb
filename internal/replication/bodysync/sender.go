package bodysync

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// pushWindow bounds the pushes that the peer has yet to take.
	pushWindow = 32 << 20
	// readers is how many requests a track serves at once.
	readers = 16
	// The urgent track has at most readAhead bytes on order from the disk, and no read counts as
	// less than minRead. That keeps the disk busy; any more would only queue ahead of live syncs.
	readAhead = 1 << 20
	minRead   = 32 << 10
	// The workers share an urgent request, turn bodies at a time.
	turn = 8
	// Urgent requests for up to shortRequest bytes keep their order.
	shortRequest = maxMeanSize
	// A body counts as no more than this, or one large live message would wait behind every backlog that is smaller.
	maxMeanSize = 64 << 10
	// retryPause is how long a body that can't be read for the moment waits for the next try.
	retryPause = time.Second
	// maxQueued is more than a receiver asks for at once.
	maxQueued = 16 * maxWanted
)

// sender is the half of a carrier that has bodies.
type sender struct {
	*Carrier
	outlets [tracks]*outlet
	reading *semaphore.Weighted // see readAhead
	sent    atomic.Int64        // see Carrier.Sent
	given   atomic.Int64        // see Carrier.Crossed
	jobs    atomic.Int64        // begun so far

	mu      sync.Mutex
	wanted  map[mailbox.ContentID]need   // asked for and not yet begun
	had     map[mailbox.ContentID]prefix // of the few that the peer has a remnant of
	queued  int
	hurried map[mailbox.ContentID]func() // has those that are crossing in parts; to be called once a client waits
	resume  func()                       // ends the pause that the peer has asked for; nil if there is none

	// The pushes that the peer had not taken when it last spoke. If it wants one, it is about to get it.
	pushes      []push
	pushing     map[mailbox.ContentID]bool
	pushBytes   int64
	pushesTaken int64
}

type push struct {
	id   mailbox.ContentID
	cost int64
}

// outlet is the sending end of a track.
type outlet struct {
	track track
	large chan struct{}

	// Guarded by sender.mu.
	queue   []request
	workers int
}

// request is what is left to send of one want.
type request struct {
	ids []mailbox.ContentID
	// rank is an urgent one's whole size. If it were what is left, the first shares would wait in the window behind all later ones.
	rank int
}

// job is a worker's share of a request.
type job struct {
	*outlet
	peer.Place
}

// need is how much the peer wants a body that has not begun to cross.
type need uint8

const (
	unneeded need = iota
	needed
	neededNow // it was hurried, and so is in both queues
)

func newSender(f *Carrier) *sender {
	s := &sender{Carrier: f, wanted: map[mailbox.ContentID]need{}, pushing: map[mailbox.ContentID]bool{}, hurried: map[mailbox.ContentID]func(){}}
	s.reading, s.had = semaphore.NewWeighted(readAhead), map[mailbox.ContentID]prefix{}
	for t := range tracks {
		s.outlets[t] = &outlet{track: t, large: make(chan struct{}, maxLarge/tracks)}
	}
	// If a backlog's took turns, none would be on both disks until nearly all were.
	s.outlets[bulk].large = make(chan struct{}, 1)
	return s
}

func (s *sender) push(id mailbox.ContentID, record []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pushBytes >= pushWindow || s.pushing[id] {
		return s.pushing[id]
	}
	if sent := s.link.Urgent.TrySend(frame{kind: kindPush, ids: []mailbox.ContentID{id}}.head(), record); !sent {
		return false
	}
	s.pushes = append(s.pushes, push{id, cost(record)})
	s.pushing[id] = true
	s.pushBytes += cost(record)
	delete(s.wanted, id)
	return true
}

// obey acts on a frame from the peer's receiver. It does not block.
func (s *sender) obey(fr frame) error {
	switch fr.kind {
	case kindPause, kindResume:
		s.peerPaused(fr.kind == kindPause)
	case kindOffer:
		return s.takeOffer(fr)
	case kindWantHeaders:
		return s.wantHeaders(fr)
	case kindAnswer:
		return s.offers.answer(fr.count)
	default:
		return s.want(fr)
	}
	return nil
}

func (s *sender) tellPaused(paused bool) {
	if paused {
		s.tell(frame{kind: kindPause})
	} else {
		s.tell(frame{kind: kindResume})
	}
}

func (s *sender) peerPaused(paused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.resume != nil {
		s.resume()
	}
	if s.resume = nil; paused && s.ctx.Err() == nil {
		s.resume = s.bodies.Throttle().PeerPaused()
	}
}

func (s *sender) want(fr frame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := fr.count - s.pushesTaken
	if taken < 0 || taken > int64(len(s.pushes)) {
		return errBadFrame
	}
	for _, p := range s.pushes[:taken] {
		delete(s.pushing, p.id)
		s.pushBytes -= p.cost
	}
	s.pushes, s.pushesTaken = s.pushes[taken:], fr.count

	ids := fr.ids[:0]
	for _, id := range fr.ids {
		if fr.kind == kindWant && !s.pushing[id] {
			s.wanted[id] = needed
			delete(s.had, id)
		}
		if fr.had.length > 0 && len(s.had) < maxWanted {
			s.had[id] = fr.had
		}
		if fr.kind == kindHurry && s.wanted[id] == needed {
			s.wanted[id] = neededNow
		}
		if hurry, crossing := s.hurried[id]; crossing && fr.kind == kindHurry {
			hurry()
		}
		if s.wanted[id] != unneeded {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	if s.queued += len(ids); s.queued > maxQueued {
		return errors.New("the peer asked for too many bodies at once")
	}
	o := s.outlets[fr.track]
	at, rank := len(o.queue), 0
	if o.track == urgent {
		// The shortest goes first. If they took turns, or kept their order, then under overload all would be late.
		rank = max(len(ids)*int(min(fr.meanSize, maxMeanSize)), shortRequest)
		at = sort.Search(at, func(i int) bool { return o.queue[i].rank > rank })
	}
	o.queue = slices.Insert(o.queue, at, request{ids, rank})
	for range min(len(ids), readers-o.workers) {
		o.workers++
		s.tasks.Go(func() { s.work(o) })
	}
	return nil
}

func (s *sender) work(o *outlet) {
	plan := (*body.Store).Plan
	if o.track == urgent {
		plan = body.PlanUrgent
	}
	for ids, rank := s.next(o); ids != nil; ids, rank = s.next(o) {
		j, done := s.begin(o, rank), s.serve()
		for _, run := range plan(s.bodies, ids, s.offers.hinted(ids)) {
			s.sendRun(j, run)
		}
		done()
	}
}

// begin starts a job. Bulk's all have one place, and so take turns: a slow offer must not hold up the rest.
func (s *sender) begin(o *outlet, rank int) job {
	if o.track == bulk {
		return job{o, peer.Place{Class: peer.Bodies}}
	}
	return job{o, peer.Place{Class: peer.Awaited, Rank: rank, Begun: s.jobs.Add(1)}}
}

// awaitDisk returns once a track may read a run. See body.Pacer.
func (s *sender) awaitDisk(t track, run body.Run) (read, used func(), _ error) {
	if err := s.ctx.Err(); err != nil {
		return nil, nil, err
	}
	if t == bulk {
		s.pauseBulk()
		read, used = s.pacer.Admit(run)
		return read, used, nil
	}
	n := min(max(run.Size(), minRead), readAhead)
	if err := s.reading.Acquire(s.ctx, n); err != nil {
		return nil, nil, err
	}
	if s.link.Flying(peer.Awaited) >= readAhead { // with a backlog that a client has opened; less may be what a late delivery waits for
		s.bodies.Throttle().GiveWay()
	}
	return func() { s.reading.Release(n) }, func() {}, nil
}

// sendRun ignores errors in sending: they mean that the link has ended, and next then says so.
func (s *sender) sendRun(o job, run body.Run) {
	read, used, err := s.awaitDisk(o.track, run)
	if err != nil {
		return
	}
	defer used()
	send := func(run []body.Loaded) {
		for len(run) > 0 {
			frameSize := s.link.PieceSize()
			n := fitting(run, frameSize)
			if first := run[0]; len(first.Bytes) <= wholePieces*frameSize {
				s.sendLoaded(o, run[:n])
			} else if s.sendInParts(o, first.ID, first.Bytes) {
				s.sent.Add(segment.BodySize(first.Bytes))
			}
			run = run[n:]
		}
	}
	for _, id := range s.bodies.LoadRun(run, read, send) {
		err := s.bodies.Load(id, func(record []byte) { send([]body.Loaded{{ID: id, Bytes: record}}) })
		if errors.Is(err, body.ErrLarge) {
			s.tasks.Go(func() { s.sendLarge(o, id) })
		} else if err != nil {
			s.failed(o, id, err)
		}
	}
}

// failed follows an error in reading a body. The peer takes kindAbsent to mean
// that the body is lost, so trouble that may pass, such as a lack of descriptors, is waited out.
func (s *sender) failed(o job, id mailbox.ContentID, err error) {
	if !body.Absent(err) {
		s.tasks.Go(func() {
			if sleep.For(s.ctx, retryPause) {
				s.sendRun(o, body.Run{IDs: []mailbox.ContentID{id}})
			}
		})
	} else if len(s.claim([]body.Loaded{{ID: id}})) > 0 {
		_ = s.send(o, s.link.Urgent, id, frame{kind: kindAbsent})
	}
}

// sendLoaded sends, in one frame, those of the records that the other track has not sent by their turn.
func (s *sender) sendLoaded(o job, run []body.Loaded) {
	pass, err := s.link.Admit(o.Place, length(run))
	if err != nil {
		return
	}
	run = s.claim(run)
	var size int64
	for _, r := range run {
		size += segment.BodySize(r.Bytes)
	}
	s.sent.Add(size)
	switch parts := (frame{kind: kindRun, track: o.track}).with(run); {
	case len(run) == 0:
		pass.Cancel()
	case o.track == urgent && !s.crowded():
		pass.Send(s.link.Urgent, parts...)
	default:
		pass.SendBulk(parts...)
	}
}

func length(run []body.Loaded) (n int) {
	for _, r := range run {
		n += len(r.Bytes)
	}
	return n
}

// fitting returns how many records from the front fit in room. That is at least one.
func fitting(run []body.Loaded, room int) int {
	for i, r := range run {
		if room -= len(r.Bytes); room < 0 {
			return max(i, 1)
		}
	}
	return len(run)
}

// claim returns those of the bodies that are still to be sent. Until the last moment, the urgent track may take one.
func (s *sender) claim(run []body.Loaded) []body.Loaded {
	s.mu.Lock()
	defer s.mu.Unlock()
	run = slices.DeleteFunc(run, func(r body.Loaded) bool {
		wanted := s.wanted[r.ID] != unneeded
		delete(s.wanted, r.ID)
		return !wanted
	})
	s.given.Add(int64(len(run)))
	return run
}

// next returns the next bodies to send, or retires the worker.
func (s *sender) next(o *outlet) (ids []mailbox.ContentID, rank int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(o.queue) == 0 || s.ctx.Err() != nil {
		if o.workers--; len(s.wanted) == 0 && o.track == bulk && o.workers == 0 {
			s.wanted, o.queue = map[mailbox.ContentID]need{}, nil // a map never shrinks
		}
		return nil, 0
	}
	if ids, rank = o.queue[0].ids, o.queue[0].rank; o.track == urgent && len(ids) > turn {
		ids, o.queue[0].ids = ids[:turn], ids[turn:]
	} else {
		o.queue = o.queue[1:]
	}
	s.queued -= len(ids)
	return slices.DeleteFunc(ids, func(id mailbox.ContentID) bool { return s.wanted[id] == unneeded }), rank
}

// crowded reports whether urgent bodies should take the bulk connections. A crowd of them would hold
// up live mail on the urgent one, and be more than one connection can carry over a long path. Or pushes may hold them up.
func (s *sender) crowded() bool {
	return s.link.Flying(peer.Awaited) > 2*s.link.PieceSize() || s.link.Urgent.Clogged()
}

func (s *sender) send(o job, stream *peer.Stream, id mailbox.ContentID, fr frame) error {
	fr.track, fr.ids = o.track, []mailbox.ContentID{id}
	pass, err := s.link.Admit(o.Place, len(fr.data))
	if err == nil {
		pass.Send(stream, fr.head(), fr.data)
	}
	return err
}
