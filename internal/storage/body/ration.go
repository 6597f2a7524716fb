package body

import (
	"sync/atomic"

	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// A Purpose says how far into the reserve a change may go.
type Purpose uint8

const (
	// ToKeep is that of a change that frees nothing. It leaves half of the reserve.
	ToKeep Purpose = iota
	// ToDiscard is that of one that comes before a deletion, such as a MOVE to Trash. It leaves a quarter.
	ToDiscard
	// ToDelete is that of a deletion. It takes room too, above all until the peer has it, and a copy's frees nothing.
	// So in an account with a long backlog it leaves an eighth.
	ToDelete
	// Unrationed is that of the few small changes that must not wait.
	Unrationed
)

const (
	// A change is still taken below its line until the metadata has had this part of the reserve in writes, and
	// at least a thousand changes' worth. So a disk that another program fills for a while refuses only mail.
	graceShare, leastGrace = 64, 2 << 20
	// copyBytes is what a copy of a message takes until the peer has confirmed it: in the log, the tables and the outbox.
	copyBytes = 512
)

// line returns the free space that a purpose leaves. That is more of a small reserve, as Pebble takes room a log or a flush at a time.
func (p Purpose) line(reserve int64) int64 {
	return max(reserve/2>>p, min(reserve-reserve/8<<p, int64(4-p)*meta.MemTableSize))
}

// Ration keeps the end of the metadata's reserve for deletions and for a catch-up. Changes that store
// no body would use it up, and a side that can store nothing can neither link nor make room.
type Ration struct {
	space   *space
	claimed atomic.Int64
	// crossed has, for each line that the free space is below, one more than what had been written when that was first seen.
	crossed [Unrationed]atomic.Int64
}

// Claim sets room aside for copies that can't be refused once the first is made. A negative number gives it back.
func (r *Ration) Claim(copies int) { r.claimed.Add(int64(copies) * copyBytes) }

// Admit refuses a change for which there is no room.
func (r *Ration) Admit(p Purpose) error {
	if p == Unrationed {
		return nil
	}
	m, claimed := r.space.last.Load(), r.claimed.Load()
	if m.free-claimed < 2*m.reserve {
		m = r.space.current()
	}
	r.noteCrossings(m)
	if m.free-claimed >= p.line(m.reserve) || m.total == 0 {
		return nil
	}
	spent := claimed
	if crossed := r.crossed[p].Load(); crossed != 0 {
		spent += r.space.db.Written() + 1 - crossed
	}
	if spent > max(m.reserve/graceShare, leastGrace) {
		return backend.ErrDiskFull
	}
	return nil
}

func (r *Ration) noteCrossings(m *measurement) {
	for p := range Unrationed {
		switch below, crossed := m.free < p.line(m.reserve), &r.crossed[p]; {
		case below:
			crossed.CompareAndSwap(0, r.space.db.Written()+1)
		case crossed.Load() != 0:
			crossed.Store(0)
		}
	}
}
