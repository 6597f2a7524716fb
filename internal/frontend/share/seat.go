package share

// FreeInput is more than it takes to log in. Strangers who send more share one account's turns.
const FreeInput = 1 << 10

// Seat is a session's place in the pool, for a protocol that needs nothing but turns. It is for one goroutine.
type Seat struct {
	*Turn // nil for a stranger who has cost little

	pool  *Pool
	input int
}

// Seat returns a stranger's. The caller calls Leave in the end.
func (p *Pool) Seat() Seat { return Seat{pool: p} }

// Join makes the session's work count against an account.
func (s *Seat) Join(key string) {
	s.Leave()
	s.Turn = s.pool.Open(key).Turn()
}

// Heard counts bytes that the client has sent.
func (s *Seat) Heard(n int) {
	if s.input += n; s.Turn == nil && s.input > FreeInput {
		s.Join("")
	}
}

// Leave undoes Join.
func (s *Seat) Leave() {
	if s.Turn != nil {
		s.Rest()
		s.account.Close()
		s.Turn = nil
	}
}
