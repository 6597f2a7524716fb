package replica

import "time"

// A disk is hung, and its side leaves the link, once one of these has lasted for so many leases.
// Whatever the peer's clients may be waiting for gets one.
const (
	// longBodyRead is for one read of a body. Only a client that needs that body waits for it, and it would lose its UID if we left.
	longBodyRead = 4
	// longQueue is for one sync or read while others finish. Behind a queue of large writes, that of a sound disk can take many seconds.
	longQueue = 15
)

// hung returns how near the disks are to counting as hung, which they do at a lease. It touches none of them.
//
// Reads in a long queue count too, as the peer's clients would wait for each. But not on a side that is needed: one that has
// been alone, until the peer has caught up. If that left, the peer would serve without its mail, and a wait is better.
func (r *Replica) hung(needed bool) time.Duration {
	sync := max(r.store.Stalled(), r.opts.Bodies.Stalled())
	nothingFinished := min(sync, r.store.Quiet(), r.opts.Bodies.Quiet())
	metadata, bodies := r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled()
	longest := max(sync, metadata, bodies)
	if needed {
		metadata, bodies = min(metadata, r.opts.MetadataReads.Quiet()), min(bodies, r.opts.BodyReads.Quiet())
	}
	return max(nothingFinished, longest/longQueue, r.store.WitnessStalled(), metadata, bodies/longBodyRead)
}

// Stalled returns how long the oldest sync, read, or write of the witness that is under way has taken. It touches no disk.
func (r *Replica) Stalled() time.Duration {
	return max(r.store.Stalled(), r.opts.Bodies.Stalled(), r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled())
}
