package replica

import (
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// SetLinkError does what the end of a link does, or with nil the start of one.
func (r *Replica) SetLinkError(err *error) { r.linkErr.Store(err) }

// StopBatches takes all the turns of the link's background work, as a long catch-up does.
func (r *Replica) StopBatches() (resume func()) {
	var taken []func()
	for range backgroundWorkers() {
		taken = append(taken, r.conn.Load().turns.Take(nil))
	}
	return func() {
		for _, done := range taken {
			done()
		}
	}
}

// KeptIdle counts the accounts that stay in memory in case they are used again.
func (r *Replica) KeptIdle() (n int) {
	for i := range r.accounts.shards {
		sh := &r.accounts.shards[i]
		sh.mu.Lock()
		n += sh.idle.Len()
		sh.mu.Unlock()
	}
	return n
}

// LosePackets says once what TCP would say, which the wire of a rig does not.
func (r *Replica) LosePackets(lost int) {
	l := r.conn.Load()
	lossy := protocol.Sample{Length: 200 * time.Millisecond, Sent: 35, Lost: lost, Moved: true}
	_, ended := r.side.Tick(r.leaseTime(), protocol.Condition{Trusted: true, Traffic: r.now(), Network: lossy})
	if l != nil && ended != nil {
		l.leave(ended)
	}
}

// CopyWindow is how many accounts may pull bodies at once on a copy-only link.
const CopyWindow = copyWindow

// Pulling counts those that do, at a moment when nothing else runs.
func (r *Replica) Pulling() (n int) {
	synctest.Wait()
	r.eachInUse(func(a *account) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.pulling {
			n++
		}
	})
	return n
}

// LateBatch returns what a worker of the present link may do after that has ended: start an account's join in a batch.
func (r *Replica) LateBatch() (join func(name string)) {
	l := r.state.Load().link
	return func(name string) {
		a := r.acquireFor(name, toPass)
		defer a.release()
		l.inBatch(func(b *batch) { _ = b.step(a, func(*state) { a.rounds.Want(false) }) }) // HasJoined shows whether it worked
	}
}

// HasJoined asks without a step, which might hurry the account.
func (r *Replica) HasJoined(name string) bool {
	a := r.acquireFor(name, toPass)
	defer a.release()
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.rounds != nil && a.rounds.Settled() || r.side.Joined(r.state.Load().link.id, name)
}
