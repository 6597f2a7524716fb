package replica

import "time"

// A disk is hung, and its side leaves the link, once one of these has lasted for so many leases.
// Whatever the peer's clients may be waiting for gets one.
const (
	// longBodyRead is for one read of a body. Only a client that needs that body waits for it, and it would lose its UID if we left.
	longBodyRead = 4
	// longQueue is for one sync or read while others finish. Behind a long queue, that of a sound disk can take many seconds.
	longQueue = 15
)

// vitals is what keepTime remembers of the disks, to tell a queue from a hang. It touches none of them.
type vitals struct {
	r        *Replica
	sync     time.Duration // how long the oldest had taken at the last look
	synced   time.Time     // when one ended that had had to wait
	laboured time.Time     // when a call was last seen to take half a lease
}

// hung returns how near the disks are to counting as hung, which they do at a lease.
//
// Only calls that had to wait show that a queue moves: in a hang the cache still answers.
// A side leaves so that its peer's clients need not wait. If the peer's disk is slow too they wait anyway, and both would serve apart.
func (v *vitals) hung(peerSlow bool) time.Duration {
	r := v.r
	sync := max(r.store.Stalled(), r.opts.Bodies.Stalled())
	if sync < v.sync && v.sync >= r.timing.Interval() {
		v.synced = time.Now()
	}
	v.sync = sync
	metadata, bodies := r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled()
	longest := max(sync, metadata, bodies)
	if longest >= r.timing.Lease/2 {
		v.laboured = time.Now()
	}
	if peerSlow {
		return longest / longQueue
	}
	noRead := min(r.opts.MetadataReads.Quiet(), r.opts.BodyReads.Quiet())
	stillSyncs := min(sync, noRead, r.store.Quiet(), r.opts.Bodies.Quiet())
	stillReads := min(noRead, time.Since(v.synced))
	return max(stillSyncs, min(metadata, stillReads), min(bodies, stillReads)/longBodyRead, r.store.WitnessStalled(), longest/longQueue)
}

// slow reports whether a call has taken half a lease within the last one.
func (v *vitals) slow() bool { return time.Since(v.laboured) < v.r.timing.Lease }

// Stalled returns how long the oldest sync, read, or write of the witness that is under way has taken. It touches no disk.
func (r *Replica) Stalled() time.Duration {
	return max(r.store.Stalled(), r.opts.Bodies.Stalled(), r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled())
}
