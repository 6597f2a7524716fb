package replica

import "time"

// A disk is hung, and its side leaves the link, once one of these has lasted for so many leases.
// Whatever the peer's clients may be waiting for gets one.
const (
	// longBodyRead is for one read of a body. Only a client that needs that body waits for it, and it would lose its UID if we left.
	longBodyRead = 4
	// longSync is for one sync while others finish. Behind a queue of large writes, that of a sound disk can take many seconds.
	longSync = 15
)

// hung returns how near the disks are to counting as hung, which they do at a lease. It touches none of them.
func (r *Replica) hung() time.Duration {
	sync := max(r.store.Stalled(), r.opts.Bodies.Stalled())
	nothingFinished := min(sync, r.store.Quiet(), r.opts.Bodies.Quiet())
	return max(nothingFinished, sync/longSync, r.store.WitnessStalled(), r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled()/longBodyRead)
}

// Stalled returns how long the oldest sync, read, or write of the witness that is under way has taken. It touches no disk.
func (r *Replica) Stalled() time.Duration {
	return max(r.store.Stalled(), r.opts.Bodies.Stalled(), r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled())
}
