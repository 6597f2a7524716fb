package bodysync

import (
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/replication/peer"
)

// spread counts the bytes of data on each bulk connection, to give the next frame to the one with the fewest
// in flight. If they took turns, one that TCP had stalled would soon hold the whole window.
type spread struct {
	streams []*peer.Stream

	mu    sync.Mutex
	sent  [peer.BulkStreams]int64
	taken [peer.BulkStreams]int64 // of those, by the peer
	took  [peer.BulkStreams]int64 // here, of the peer's
}

// pick returns the connection for n more bytes.
func (s *spread) pick(n int) *peer.Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	best := 0
	for i := range s.sent {
		if s.sent[i]-s.taken[i] < s.sent[best]-s.taken[best] {
			best = i
		}
	}
	s.sent[best] += int64(n)
	return s.streams[best]
}

// noteSent is for bytes that had no choice of connection.
func (s *spread) noteSent(stream *peer.Stream, n int) { s.add(&s.sent, stream, n) }

func (s *spread) noteTook(stream *peer.Stream, n int) { s.add(&s.took, stream, n) }

func (s *spread) add(counts *[peer.BulkStreams]int64, stream *peer.Stream, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.streams, stream); i >= 0 {
		counts[i] += int64(n)
	}
}

// report is for the peer's acknowledge.
func (s *spread) report() []int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.took[:])
}

func (s *spread) acknowledge(report []int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.taken[:], report)
}
