package store

import (
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// heard keeps the peer's position ahead of our steps in Pebble's log. A step can survive a crash without
// the sync that follows it, and an old disk of the peer's that lacks what the step took must not pass for current.
type heard struct {
	news, logged atomic.Uint64 // how often the position has advanced, and how much of that is in the log
	logging      sync.Mutex
}

// HeardPeer notes how far the peer's disk has got. That is how an old one is found out.
func (s *Store) HeardPeer(seq uint64) {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	if seq > s.disk.PeerSeq {
		s.disk.PeerSeq = seq
		s.heard.news.Add(1)
		s.unsynced.Store(true)
	}
}

// PeerSynced notes the same from a heartbeat. It waits for the next sync, or two idle sides would keep each other syncing.
func (s *Store) PeerSynced(seq uint64) {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.disk.PeerSynced = max(s.disk.PeerSynced, seq)
}

// PeerAnswered notes the time of day at which the peer did. An idle store saves that once a minute.
func (s *Store) PeerAnswered(now time.Time) {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	seconds := uint32(now.Unix())
	if seconds/60 != s.disk.PeerHeard/60 {
		s.unsynced.Store(true)
	}
	s.disk.PeerHeard = seconds
}

// logHeard comes before a step's commit. It writes about once for each of the peer's syncs.
func (s *Store) logHeard() error {
	h := &s.heard
	need := h.news.Load()
	if h.logged.Load() >= need {
		return nil
	}
	h.logging.Lock()
	defer h.logging.Unlock()
	if h.logged.Load() >= need {
		return nil
	}
	s.diskMu.Lock()
	news, at := h.news.Load(), s.disk.PeerPosition()
	s.diskMu.Unlock()
	defer h.logged.Store(news)
	return s.db.Set([]byte{meta.HeardKey}, codec.Append(nil, &at))
}

func (s *Store) readHeard() error {
	var at ledger.Position
	_, err := s.read([]byte{meta.HeardKey}, &at)
	if at.Epoch == s.disk.PeerPosition().Epoch {
		s.disk.PeerSeq = max(s.disk.PeerSeq, at.Seq)
	}
	return err
}
