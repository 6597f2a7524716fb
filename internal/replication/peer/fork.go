package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"
)

// The ends of a visit take turns, at a round trip each. So a visit that has many accounts to deal with forks
// into branches. Each is a Visit on which the ends take turns as before, and its frames begin with its number.

// Branches is how many a visit has, once it has forked.
const Branches = 512

// These bound the frames that their branches have yet to receive, and those that have yet to be written.
const (
	forkRoom  = 32 << 20
	forkQueue = 1 << 20
)

var errBadBranch = errors.New("a frame for no branch of the visit")

// fork is what the branches share.
type fork struct {
	trunk   *Visit
	ctx     context.Context // ends with the visit
	end     context.CancelCauseFunc
	room    *semaphore.Weighted
	sending *semaphore.Weighted
	queued  chan struct{}

	queueing sync.Mutex
	queue    []byte
	booked   int64 // of sending, for the queue
}

type branch struct {
	*fork
	number  uint16
	arrived chan struct{}

	mu     sync.Mutex
	frames [][]byte
}

// Fork must be called by both ends at the same point. From then on only the branches may be used, and to close one ends the visit.
// wait returns once it has ended.
func (v *Visit) Fork() (branches []*Visit, wait func()) {
	f := &fork{trunk: v, room: semaphore.NewWeighted(forkRoom), sending: semaphore.NewWeighted(forkQueue), queued: make(chan struct{}, 1)}
	f.ctx, f.end = context.WithCancelCause(context.Background())
	for i := range Branches {
		branches = append(branches, &Visit{conn: v.conn, detach: v.detach, branch: &branch{fork: f, number: uint16(i), arrived: make(chan struct{}, 1)}})
	}
	var both sync.WaitGroup
	for _, run := range []func() error{f.write, func() error { return f.read(branches) }} {
		both.Go(func() {
			f.end(run())
			v.Close()
		})
	}
	return branches, both.Wait
}

func roomFor(frame []byte) int64 { return min(int64(len(frame))+64, forkRoom) }

func (f *fork) read(branches []*Visit) error {
	for {
		frame, err := f.trunk.Receive()
		if err != nil {
			return err
		}
		if len(frame) < 2 || binary.BigEndian.Uint16(frame) >= Branches {
			return errBadBranch
		}
		b := branches[binary.BigEndian.Uint16(frame)].branch
		if err := f.room.Acquire(f.ctx, roomFor(frame[2:])); err != nil {
			return err
		}
		b.mu.Lock()
		b.frames = append(b.frames, frame[2:])
		b.mu.Unlock()
		nudge(b.arrived)
	}
}

// write sends, in one go, what all branches have queued during its last write.
func (f *fork) write() error {
	for {
		select {
		case <-f.queued:
		case <-f.ctx.Done():
			return nil
		}
		f.queueing.Lock()
		frames, booked := f.queue, f.booked
		f.queue, f.booked = nil, 0
		f.queueing.Unlock()
		if err := f.trunk.write(frames); err != nil {
			return err
		}
		f.sending.Release(booked)
	}
}

func (b *branch) send(frame []byte) error {
	size := min(roomFor(frame), forkQueue)
	if b.sending.Acquire(b.ctx, size) != nil {
		return context.Cause(b.ctx)
	}
	b.queueing.Lock()
	defer b.queueing.Unlock()
	b.queue, b.booked = appendFrame(b.queue, binary.BigEndian.AppendUint16(nil, b.number), frame), b.booked+size
	nudge(b.queued)
	return nil
}

func (b *branch) receive() ([]byte, error) {
	for ended := false; ; {
		if frame, ok := b.next(); ok {
			return frame, nil
		}
		if ended {
			return nil, context.Cause(b.ctx)
		}
		select {
		case <-b.arrived:
		case <-b.ctx.Done():
			ended = true
		}
	}
}

func (b *branch) next() (frame []byte, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.frames) == 0 {
		return nil, false
	}
	frame, b.frames[0], b.frames = b.frames[0], nil, b.frames[1:]
	b.room.Release(roomFor(frame))
	return frame, true
}
