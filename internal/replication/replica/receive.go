package replica

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"strings"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
)

// Waking a goroutine costs as much as a small step, and one goroutine reads a connection's
// messages. So when it falls behind, it hands accounts on in batches.
const (
	urgentBatch  = 8
	quietBatch   = 32
	batchSize    = 256   // in messages, with their changes and entries
	quietBatches = 32768 // more than the windows of both sides let wait
)

// backgroundWorkers is how many goroutines do steps that no client waits for.
// Each one beyond six makes a catch-up some 4% quicker, and clients' slowest answers a tenth slower. See journal/joining-in-batches.md.
func backgroundWorkers() int { return min(max(2, runtime.GOMAXPROCS(0)/2), 8) }

// takeTurn waits until such a step may run. However many are due, they leave at least half of the processors to clients and heartbeats, and more while deliveries are late.
// It returns at once if hurry is closed. A step that waited for its account's lock would waste the turn, so that comes first.
func (l *link) takeTurn(a *account, hurry <-chan struct{}) (done func()) {
	if a == nil || hurry != nil {
		l.pauseForHost(hurry)
	}
	if a == nil {
		l.line.GiveWay()
	}
	if hurry == nil {
		l.r.store.GiveWay(l.ctx)
	}
	if a != nil {
		a.awaitStep()
	}
	return l.turns.Take(hurry)
}

// receiveAll hands each message to its account, until the link ends. Those that no client waits
// for go to a few workers, so that however long their queue, it isn't in the way of the others.
func (l *link) receiveAll() {
	backlog := make(chan []*account, quietBatches)
	defer close(backlog)
	for range backgroundWorkers() {
		l.workers.Go(func() {
			for accounts := range backlog {
				l.inBatch(func(b *batch) { l.serve(b, accounts) })
			}
		})
	}
	ended := make(chan error)
	streams := []*peer.Stream{l.Rounds, l.Long.Stream, l.Backlog.Stream}
	for _, s := range streams {
		go func() { ended <- l.receive(s, backlog) }()
	}
	for range streams {
		l.Close(<-ended)
	}
}

func (l *link) receive(s *peer.Stream, backlog chan<- []*account) error {
	var urgent, quiet []*account
	var size int // of quiet's messages
	var u unpacker
	ahead := newAhead(l)
	defer ahead.close()
	for {
		m, err := l.read(s, &u)
		if m != nil {
			if m.Bid != nil && !m.Urgent {
				ahead.add(m.Account)
			}
			n := m.Size() // once it is posted, a step may change it
			a, isUrgent := l.post(m)
			if isUrgent {
				urgent = append(urgent, a)
			} else {
				quiet, size = append(quiet, a), size+n
			}
		}
		// Even after an error every batch is served, so that no queue keeps anything for the next link.
		more := err == nil && s.Ready()
		if batch := urgent; len(batch) == urgentBatch || len(batch) > 0 && !more {
			l.pool.Go(func() { l.serve(nil, batch) })
			urgent = nil
		}
		if size >= batchSize || len(quiet) > 0 && !more {
			backlog <- quiet
			quiet, size = nil, 0
		}
		if err != nil {
			return err
		}
	}
}

// read returns no message and no error for a position by itself, for a slip, and for a message that only its account need suffer for.
func (l *link) read(s *peer.Stream, u *unpacker) (*protocol.Message, error) {
	frame, err := s.Receive()
	if err != nil {
		return nil, err
	}
	defer s.Recycle(frame)
	m := new(protocol.Message)
	if frame, err = u.unpack(frame); err == nil {
		frame, err = l.r.carried.Restore(frame, peer.MaxRoundsFrame)
	}
	if err != nil || len(frame) < positionSize {
		return nil, codec.ErrMalformed
	}
	position := binary.BigEndian.Uint64(frame)
	if len(frame) == positionSize {
		l.r.store.HeardPeer(position)
		l.r.side.Slips.Echo(l.id, l.r.now(), protocol.Ticket(position))
		return nil, nil
	}
	err = codec.Decode(frame[positionSize:], m)
	switch {
	case m.Account == "" || strings.ContainsRune(m.Account, 0), err == nil && m.Slip != nil && !m.Slip.Lines.Valid():
		return nil, codec.ErrMalformed
	case err != nil:
		l.r.log.Error("setting an account aside, as the peer's message about it makes no sense", "account", m.Account)
		l.r.side.SetAside(m.Account, l.r.now())
		l.pool.Go(func() { l.r.nudge(m.Account, func(*account) {}) })
		return nil, nil
	}
	l.r.store.HeardPeer(position)
	if m.Slip != nil {
		l.slips.take(m, bytes.Clone(frame[positionSize:]))
		return nil, nil
	}
	return m, nil
}
