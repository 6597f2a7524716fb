package replica

import (
	"encoding/binary"
	"runtime"
	"strings"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
)

// Waking a goroutine costs as much as a small step, and one goroutine reads all messages.
// So when it falls behind, it hands accounts on in batches.
const (
	urgentBatch  = 8
	quietBatch   = 32
	quietBatches = 8192 // more than the windows of both sides let wait
)

// receive hands each message to its account. Those that no client waits for go to a
// few workers, so that however long their queue, it isn't in the way of the others.
func (l *link) receive() error {
	backlog := make(chan []*account, quietBatches)
	for range max(2, runtime.GOMAXPROCS(0)/3) {
		l.workers.Go(func() {
			for batch := range backlog {
				l.r.store.GiveWay(l.ctx)
				l.serve(batch)
			}
		})
	}
	defer close(backlog)
	var urgent, quiet []*account
	for {
		m, notice, err := l.read(l.Rounds)
		switch {
		case err != nil || l.divert(m, notice):
		case m.Urgent:
			urgent = append(urgent, l.post(m))
		default:
			quiet = append(quiet, l.post(m))
		}
		// Even after an error every batch is served, so that no queue keeps anything for the next link.
		more := err == nil && l.Rounds.Ready()
		if batch := urgent; len(batch) == urgentBatch || len(batch) > 0 && !more {
			l.pool.Go(func() { l.serve(batch) })
			urgent = nil
		}
		if len(quiet) == quietBatch || len(quiet) > 0 && !more {
			backlog <- quiet
			quiet = nil
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) read(s *peer.Stream) (m *protocol.Message, notice bool, err error) {
	frame, err := s.Receive()
	if err != nil {
		return nil, false, err
	}
	defer s.Recycle(frame)
	m = new(protocol.Message)
	if len(frame) < 8 || codec.Decode(frame[8:], m) != nil || strings.ContainsRune(m.Account, 0) {
		return nil, false, codec.ErrMalformed
	}
	position := binary.BigEndian.Uint64(frame)
	l.r.store.HeardPeer(position)
	return m, position == 0, nil
}
