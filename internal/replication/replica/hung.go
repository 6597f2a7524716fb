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
	metadata time.Duration // the same, for reads of that
	synced   time.Time     // when a sync ended that had had to wait
	ahead    time.Time     // the same, for one that had begun before those reads
	laboured time.Time     // when a call was last seen to take half a lease
}

// hung returns how near the disks are to counting as hung, which they do at a lease.
//
// Only calls that had to wait show that a queue moves: in a hang the cache still answers. The peer's clients
// wait for a read of metadata, so syncs that overtake one don't excuse it: it is not in their queue.
// A side leaves so that its peer's clients need not wait. If the peer's disk is slow too they wait anyway, and both would serve apart.
func (v *vitals) hung(peerSlow bool) time.Duration {
	r := v.r
	sync := max(r.store.Stalled(), r.opts.Bodies.Stalled())
	metadata, bodies := r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled()
	if sync < v.sync && v.sync >= r.timing.Interval() {
		if v.synced = time.Now(); v.sync >= v.metadata {
			v.ahead = v.synced
		}
	}
	v.sync, v.metadata = sync, metadata
	longest := max(sync, metadata, bodies)
	if longest >= r.timing.Lease/2 {
		v.laboured = time.Now()
	}
	if peerSlow {
		return longest / longQueue
	}
	noRead := min(r.opts.MetadataReads.Quiet(), r.opts.BodyReads.Quiet())
	stillSyncs := min(sync, noRead, r.store.Quiet(), r.opts.Bodies.Quiet())
	stillWrites := min(r.opts.Bodies.Stalled(), noRead, r.opts.Bodies.Quiet()) // the ring goes on while a volume hangs
	stillMetadata := min(metadata, noRead, time.Since(v.ahead))
	stillBodies := min(bodies, noRead, time.Since(v.synced))
	return max(stillSyncs, stillWrites, stillMetadata, stillBodies/longBodyRead, r.store.WitnessStalled(), longest/longQueue)
}

// slow reports whether a call has taken half a lease within the last one.
func (v *vitals) slow() bool { return time.Since(v.laboured) < v.r.timing.Lease }

// Stalled returns how long the oldest sync, read, or change to a volume that is under way has taken. It touches no disk.
func (r *Replica) Stalled() time.Duration {
	return max(r.ServiceStalled(), r.opts.Bodies.VolumeStalled())
}

// ServiceStalled leaves out the changes to a volume that few clients wait for, if any. The side serves the others meanwhile.
func (r *Replica) ServiceStalled() time.Duration {
	return max(r.store.Stalled(), r.opts.Bodies.Stalled(), r.opts.MetadataReads.Stalled(), r.opts.BodyReads.Stalled())
}
