package body

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// No location names a volume, so of a segment that is nowhere only this is known:
//
//	while any volume is missing   It may be there. Its bodies count as stored, and reading one gives ErrAway.
//	or else, until a refill ends  It was on a dead one. Its bodies are absent, and its lines are the list of them: see refill.go.
//	or else                       It is lost. Its bodies are marked as damaged, and listed one by one.

// Volumes sees to the volumes that are missing or dead, and says which tier mail belongs to. It is safe for concurrent use.
type Volumes struct {
	s *Store // nil in a backup, which has none

	unrefilled, unrefilledBodies atomic.Int64 // about how many bytes, and bodies; see refill.go
	counted                      atomic.Bool  // those, since the last volume died
	// stranded says that some bodies are only in the ring, and settling that a volume is back whose files lack those.
	stranded, settling atomic.Bool
	relistedAt         atomic.Pointer[time.Time] // when one last came back
	mishaps            atomic.Int64              // see Mishaps
	onlyCopy           atomic.Bool               // the missing ones wait, as the peer may lack their mail
	searches           sync.Map                  // of *volume.Volume to *search, for the dead ones that have returned
}

// away reports whether a segment that is nowhere may be back.
func (vs *Volumes) away() bool {
	return vs.s != nil && (vs.s.space.anyVolume(volume.Missing) || vs.settling.Load())
}

func (vs *Volumes) refills() bool { return vs.s != nil && vs.s.space.volumes.Refills() }

// AnyMissing reports whether some volume is.
func (vs *Volumes) AnyMissing() bool { return vs.s.space.anyVolume(volume.Missing) }

// Complete reports whether no volume is missing, and none has yet to be refilled.
func (vs *Volumes) Complete() bool { return !vs.away() && !vs.refills() }

// miss returns the error for a body whose segment has not been found in a store, which may be a backup.
func (vs *Volumes) miss(s *Store, id mailbox.ContentID, e entry) error {
	switch {
	case vs.away() && !e.damaged:
		return ErrAway
	case vs.refills() && !s.segments.Knows(e.Segment):
		return ErrMissing
	case vs.s != nil && !e.damaged && vs.check(), vs.relisted(e):
		return ErrAway
	}
	s.judge(id, e, ErrDamaged)
	s.losses.missed.Store(e.Segment, nil)
	return ErrMissing
}

// check reports whether a volume has just gone.
func (vs *Volumes) check() bool {
	vs.s.space.volumes.Check()
	return vs.away()
}

// relisted reports whether a body's volume may have come back since its file was looked for.
func (vs *Volumes) relisted(e entry) bool {
	at := vs.relistedAt.Load()
	return at != nil && time.Since(*at) < watchEvery && !e.damaged
}

// contents implements volume.Contents.
type contents struct {
	*Store
	mount mount
}

func (c contents) Empty() bool { return c.mount.segments.Empty() }

func (c contents) HasRoom() bool {
	room := c.space.capacityOf(c.mount.Dir)
	return room.total > 0 && room.room() > 0
}

func (c contents) Relist() error {
	if c.Volumes.stranded.Load() { // its files lack those, which had nowhere else to go
		c.Volumes.settling.Store(true)
	}
	defer c.losses.unchecked.Store(true)
	defer c.Freed(0)
	defer func() { c.Volumes.relistedAt.Store(new(time.Now())) }()
	return c.segments.Attach(c.mount.segments)
}

// review is called by one goroutine.
func (vs *Volumes) review() {
	for _, v := range vs.s.space.mounts {
		vs.s.space.tending <- struct{}{}
		if vs.s.space.volumes.Review(v.Volume, contents{vs.s, v}, vs.s.log); !v.State().InUse() {
			v.segments.SetRoom(segment.Shut)
			vs.detach(v)
		}
		<-vs.s.space.tending
	}
}

func (vs *Volumes) detach(v mount) {
	hadMail := !v.segments.Empty()
	if vs.s.segments.Detach(v.segments); hadMail {
		vs.mishaps.Add(1)
	}
}

// IsPeerUnfilled is volume.Peer's Unfilled. A disk takes a new birth whenever it is rebuilt, so this keeps that of the
// last one beside which the pair was safe. A rebuild's records cross first, and nothing else remembers it through a restart.
func (vs *Volumes) IsPeerUnfilled(birth uint32, safe bool) (bool, error) {
	if err := vs.s.enter(); err != nil {
		return true, err
	}
	defer vs.s.leave()
	key, now := []byte{meta.FilledPeerKey}, binary.BigEndian.AppendUint32(nil, birth)
	was, known, err := vs.s.db.Get(key, meta.Likely)
	if err != nil || bytes.Equal(was, now) {
		return false, err
	} else if safe {
		return false, vs.s.db.Set(key, now)
	}
	return known, nil
}

// GiveUp makes dead those that have been missing for too long, if their mail can be had again.
func (vs *Volumes) GiveUp(peer volume.Peer) error {
	vs.onlyCopy.Store(peer.MayLack())
	if !vs.AnyMissing() {
		return nil
	}
	vs.s.space.tending <- struct{}{}
	defer func() { <-vs.s.space.tending }()
	for _, v := range vs.s.space.mounts {
		if v.State() == volume.Missing {
			vs.detach(v)
		}
	}
	vs.counted.Store(false)
	vs.s.losses.unchecked.Store(true)
	return vs.s.space.volumes.GiveUp(peer, vs.s.log)
}
