package argon2

import "sync"

// maxSpare is how many blocks are kept between hashes: 128 MiB.
const maxSpare = 128 << 10

// shelf keeps memory that has been used. A sync.Pool would drop it whenever the collector is busy, which is when it is needed.
type shelf struct {
	mu     sync.Mutex
	kept   [][]block
	blocks int
}

var spare shelf

func (s *shelf) take(n int) []block {
	if b := s.pop(); cap(b) >= n {
		return b[:n]
	}
	return make([]block, n)
}

func (s *shelf) pop() (b []block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.kept) - 1; last >= 0 {
		b, s.kept[last], s.kept = s.kept[last], nil, s.kept[:last]
		s.blocks -= cap(b)
	}
	return b
}

func (s *shelf) put(b []block) {
	clear(b) // the first blocks would let a guess be checked quickly
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blocks+cap(b) <= maxSpare {
		s.kept, s.blocks = append(s.kept, b), s.blocks+cap(b)
	}
}
