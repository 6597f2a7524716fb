package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/workerpool"
)

var (
	errLapsed      = errors.New("the lease lapsed: the peer doesn't answer, or its disk doesn't")
	errCannotStore = errors.New("can't store the peer's mail")
	errRecovered   = errors.New("both disks keep up again, so the loose link makes way for a full one")
	errHandshake   = errors.New("the peer didn't finish the handshake")
)

// A long log is numbered in several verdicts, one to a round trip. On a long link they are larger, so that the waiting is no more than the work.
const (
	minVerdict    = 384
	timePerChange = 25 * time.Microsecond
	maxRoundTrip  = 150 * time.Millisecond // that is allowed for
)

// link is one link's life: handshake, heartbeats, rounds and catching up.
type link struct {
	*peer.Link
	r        *Replica
	ctx      context.Context // ends with the link
	carrier  *bodysync.Carrier
	backfill *backfill
	detour   detour
	workers  sync.WaitGroup
	pool     *workerpool.Pool

	roundTrip     time.Duration // of the first lease
	peerFull      bool          // when we met
	peerDirty     int64         // accounts, when we met
	peerAway      bool          // see protocol.Link
	peerRestarted bool          // since we last met
	mustJoin      bool          // its catch-up is not given up for a slow disk
	loose         bool          // see protocol.Loose
	slowSide      mailbox.Side  // whose disk made it so
	granted       chan struct{} // closed at the first lease
	peerDrained   chan struct{}
	fetching      atomic.Int64          // accounts that are waiting for bodies
	floodEnds     atomic.Int64          // a Moment; see flooded
	peerStalled   atomic.Int64          // from its last heartbeat
	left          atomic.Pointer[error] // why we handed the lease back
}

func (r *Replica) keepLinked() {
	var backoff time.Duration
	for id := uint64(1); ; id++ {
		conn, err := r.nextLink()
		if err != nil {
			return
		}
		began := time.Now()
		r.gaveUp.Store(0)
		err = r.runLink(id, conn)
		if r.state.Load().closed {
			return
		}
		if last := r.linkErr.Swap(&err); last == nil || (*last).Error() != err.Error() {
			r.log.Warn("no link to the peer", "reason", err)
		}
		// An outage is redialled at once. But a peer that answers and can't do
		// its part would hold our clients up again with every new link.
		if !errors.Is(err, errSlowPeer) && !errors.Is(err, errCannotStore) && !needsOperator(err) {
			continue
		}
		if time.Since(began) > 10*r.opts.Lease {
			backoff = 0
		}
		// The goodbye counts towards that, or a peer that was only away would come to serve alone.
		since := cmp.Or(protocol.Moment(r.gaveUp.Load()), r.now())
		if backoff = min(max(2*backoff, r.opts.Lease/2), 4*r.opts.Lease); !r.sleep(since + backoff - r.now()) {
			return
		}
	}
}

// runLink returns why the link ended, once nothing is left of it.
func (r *Replica) runLink(id uint64, conn *peer.Link) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close(nil) })
	l := &link{Link: conn, r: r, ctx: ctx, granted: make(chan struct{}), peerDrained: make(chan struct{})}
	l.pool = workerpool.New(&l.workers, l.Done())
	l.detour.queue, l.detour.waiting = make(chan detoured, maxDetoured), map[string]int{}

	disk, err := l.meet()
	if err != nil {
		conn.Goodbye(r.opts.Lease / 8) // so that the peer learns the reason too
		return err
	}
	l.carrier, l.backfill = bodysync.New(conn, r.opts.Bodies), newBackfill(l)
	rounds := protocol.Link{ID: id, PeerEpochs: disk.PeerEpochs, Returned: r.lease.link(r.now(), l.loose),
		PeerAway: l.peerAway, PeerFull: l.peerFull, Loose: l.loose}
	asked := time.Now()
	l.workers.Go(l.beat)
	l.workers.Go(func() { l.Calls.Serve(l.answer) })
	l.workers.Go(func() { l.Close(l.listen()) })

	// The peer's first lease shows that it has stored the outcome of the meeting too.
	select {
	case <-l.granted:
		l.roundTrip = min(time.Since(asked), maxRoundTrip)
		rounds.VerdictSize = minVerdict + uint64(l.roundTrip/timePerChange)
		r.setState(func(s *state) { s.link, s.rounds = l, rounds })
		r.linkErr.Store(nil)
		r.counts.links.Add(1)
		if l.loose {
			r.log.Warn("only a loose link to the peer", "reason", l.whyLoose())
		} else {
			r.log.Info("linked to the peer", "dirty_accounts", r.store.Queue().Accounts, "rebuilding", !disk.Rebuilt)
		}
		l.workers.Go(func() { l.Close(l.receive()) })
		l.workers.Go(func() { l.Close(l.receiveLong()) })
		l.workers.Go(func() { l.catchUp(disk.Rebuilt) })
		l.workers.Go(l.awaitPeerDrained)
		l.workers.Go(l.keepRepairing)
		<-l.Done()
	case <-l.Done():
	}
	l.unlink()
	r.lease.unlink(r.now())
	cancel()
	r.workers.Go(r.stepAll) // it waits for each account, and one long step must not keep the next link away
	l.workers.Wait()
	l.carrier.Wait()
	l.noteEarlyBodies()
	if why := l.left.Load(); why != nil {
		return *why
	}
	return l.Err()
}

// meet exchanges hellos, and stores what follows from them.
func (l *link) meet() (protocol.Disk, error) {
	r := l.r
	if err := r.store.Admit(); err != nil {
		return protocol.Disk{}, fmt.Errorf("%w: %w", errCannotStore, err)
	}
	timeout := time.AfterFunc(2*r.opts.Lease, func() { l.Close(errHandshake) })
	defer timeout.Stop()
	m, err := r.meet(l.ctx, l.Link, func(ours *protocol.Hello) {
		ours.Full, ours.Dirty = r.opts.Bodies.Full(), r.store.Queue().Accounts
		r.lease.introduce(ours, r.now(), r.pace())
	})
	if err != nil {
		return m.disk, err
	}
	ours, theirs := m.ours, m.theirs
	l.peerFull, l.peerDirty, l.peerAway = theirs.Full, theirs.Dirty, theirs.Past == protocol.Away
	l.peerRestarted = theirs.Position().Epoch != ours.PeerPosition().Epoch
	l.loose = protocol.Loose(ours, theirs)
	// After a loose link the disk may be merely idle. A large join then takes long, and to give it up would promote its mail again.
	l.mustJoin, r.wasLoose = protocol.MustJoin(ours, theirs) || r.wasLoose, l.loose
	if l.slowSide = theirs.Side; ours.Slow {
		l.slowSide = ours.Side
	}
	return m.disk, nil
}

func (l *link) whyLoose() error {
	return fmt.Errorf("side %v's disk is too slow for clients to wait for, so each side serves alone, though mail still crosses: repair that disk, or take load off it", l.slowSide)
}

func receive(s *peer.Stream, r codec.Record) error {
	frame, err := s.Receive()
	if err != nil {
		return err
	}
	return codec.Decode(frame, r)
}

// The first byte of a call.
const (
	callOperator     = iota
	callRipe         // then names, each ended by a NUL
	callBackfillOver // answered once it is
	callRepair       // answered once the lost bodies have been asked for again
)

func (l *link) answer(ctx context.Context, request []byte) ([]byte, error) {
	switch {
	case len(request) == 0:
		return nil, codec.ErrMalformed
	case request[0] == callRepair:
		return nil, l.answerRepair(ctx)
	case request[0] == callRipe:
		return l.backfill.answerRipe(ctx, request[1:])
	case request[0] == callBackfillOver:
		return nil, await(ctx, l.backfill.over)
	}
	return l.r.answer(ctx, request[1:])
}

func (l *link) tell(h protocol.Heartbeat) { l.Control.Send(codec.Append(nil, &h)) }

// beat asks for leases, and ends the link when one lapses.
func (l *link) beat() {
	r := l.r
	timer := time.NewTimer(0)
	defer timer.Stop()
	for bulk, urgent, busyBeats := l.bulkBytes(), l.Urgent.Received(), 0; ; {
		select {
		case <-timer.C:
		case <-l.Done():
			return
		}
		// A burst is no flood: on a flapping link it would restart a client's wait.
		const moreThanKeepalives, floodBeats = 16 << 10, 4
		bulkBefore, urgentBefore := bulk, urgent
		bulk, urgent = l.bulkBytes(), l.Urgent.Received()
		moved := bulk - bulkBefore
		stalled := max(r.store.Stalled(), r.opts.Bodies.Stalled())
		// Live mail alone is no flood. Nor is it beside bodies that are waiting for a slow disk, on either side.
		if slowDisk := max(stalled, time.Duration(l.peerStalled.Load())) > r.lease.Interval()/2; !slowDisk && l.carrier.Expecting() {
			moved += urgent - urgentBefore
		}
		if busyBeats++; moved <= moreThanKeepalives {
			busyBeats = 0
		}
		flooded := busyBeats >= floodBeats
		if flooded {
			l.noteFlood()
		}

		now := r.now()
		left := r.lease.lapses() - now
		if left <= 0 {
			l.Close(errLapsed)
			return
		}
		// The peer's changes would use up the last log, and then its clients would wait for us.
		if err := r.store.Admit(); err != nil {
			l.leave(fmt.Errorf("%w: %w", errCannotStore, err))
			return
		}
		if l.loose && r.lease.recovered(now) {
			l.leave(errRecovered)
			return
		}
		// If it is our disk that holds those bodies up, a sync will show it.
		if l.fetching.Load() > 0 {
			r.store.Probe()
		}
		slow, _ := r.lease.slow(now)
		l.tell(protocol.Heartbeat{Asks: now, Flooded: flooded, Stalled: stalled, Slow: slow})
		timer.Reset(min(left, r.lease.Interval()))
	}
}

// noteFlood lasts until the next beat, even one that is a little late.
func (l *link) noteFlood() { l.floodEnds.Store(int64(l.r.now() + l.r.lease.Interval()*5/4)) }

// flooded reports whether a backlog's bodies have been crossing for some time, by the count of either side.
// Only the receiver sees them flow; the sender hands them to its sockets in bursts.
func (l *link) flooded() bool { return int64(l.r.now()) < l.floodEnds.Load() }

func (l *link) bulkBytes() (n int64) {
	for _, s := range l.Bulk {
		n += s.Sent() + s.Received()
	}
	return n
}

func (l *link) listen() error {
	grant, drain := sync.OnceFunc(func() { close(l.granted) }), sync.OnceFunc(func() { close(l.peerDrained) })
	for {
		var h protocol.Heartbeat
		if err := receive(l.Control, &h); err != nil {
			return err
		}
		if h.Returns {
			l.unlink() // first, or clients would take the link for alive
		} else if l.left.Load() != nil {
			continue // a lease given now would only keep our own clients waiting
		}
		if h.Asks != 0 {
			l.peerStalled.Store(int64(h.Stalled))
		}
		if h.Flooded {
			l.noteFlood()
		}
		if answer, ok := l.r.lease.hear(l.r.now(), h); ok && l.left.Load() == nil { // or we may have served alone since
			l.tell(answer)
		}
		switch {
		case h.Returns:
			return peer.ErrGoodbye
		case h.Answers != 0:
			grant()
		case h.Drained:
			drain()
		}
	}
}

// passFence is the replica's, but reports false if the link ends first.
func (l *link) passFence() bool {
	passed := make(chan struct{})
	l.r.workers.Go(func() {
		l.r.passFence()
		close(passed)
	})
	select {
	case <-passed:
		return true
	case <-l.Done():
		return false
	}
}

// update changes the state, unless this link has ended.
func (l *link) update(change func(*state)) {
	l.r.setState(func(s *state) {
		if s.link == l {
			change(s)
		}
	})
}

func (l *link) unlink() {
	l.update(func(s *state) { s.link, s.rounds, s.drained = nil, protocol.Link{}, false })
}

// leave ends the link and hands the lease back, so that the peer may serve alone at once.
func (l *link) leave(why error) {
	if l.handBack(why) {
		l.Goodbye(l.r.opts.Lease / 8)
	}
}

// giveUp is leave for a client that can wait no longer. If the peer's clients
// had to sit out the lease, they would have no patience left for the next link.
func (l *link) giveUp() {
	if l.handBack(errSlowPeer) {
		l.r.gaveUp.Store(int64(l.r.now()))
		go l.Goodbye(l.r.opts.Lease / 8)
	}
}

// handBack reports false if that has been done already.
func (l *link) handBack(why error) bool {
	if !l.left.CompareAndSwap(nil, &why) {
		return false
	}
	l.unlink()
	l.tell(protocol.Heartbeat{Returns: true, Briefly: why == errSlowPeer})
	return true
}

// send sends an account's messages once the ticket is durable. Each
// says how far our disk has got, so that the peer can tell an old one.
func (l *link) send(ticket store.Ticket, messages []*protocol.Message) {
	frames := make([][]byte, len(messages))
	for i, m := range messages {
		if frames[i] = codec.Append(make([]byte, 8, 512), m); m.ServedAlone() {
			l.r.lease.note(protocol.Alone) // perhaps before a restart
		}
	}
	account := messages[0].Account
	l.r.store.After(ticket, func() {
		for _, frame := range frames {
			if binary.BigEndian.PutUint64(frame, l.r.store.Seq()); len(frame) > longMessage {
				l.Long.Send(frame)
				frame = noticeOf(account)
			}
			l.Rounds.Send(frame)
		}
	})
}
