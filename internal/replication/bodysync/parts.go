package bodysync

import (
	"errors"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// Nothing can overtake a frame, so a long record crosses in parts, between other bodies. That is one which is
// too large to hold in memory, or which would have a narrow link to itself for longer than a few pieces.
const (
	partSize    = 256 << 10
	wholePieces = 4
	// A shortRecord is in parts only to let heartbeats pass. It keeps its place, or it would wait for the whole queue once for each part.
	shortRecord = 32 << 10
	// The tracks send at most maxLarge records of the first kind at once, and each worker one of the second.
	maxLarge   = 16
	maxPartial = maxLarge + int(tracks)*readers
)

func (s *sender) sendLarge(o job, id mailbox.ContentID) {
	o.large <- struct{}{}
	defer func() { <-o.large }()
	if s.ctx.Err() != nil {
		return
	}
	defer s.serve()()
	export := (*body.Store).Export
	if o.track == urgent {
		export = body.ExportUrgent
	}
	record, err := export(s.bodies, id)
	if err != nil {
		s.failed(o, id, err)
		return
	}
	defer record.Close()
	buffer := bufferpool.Get(partSize)
	defer bufferpool.Put(buffer)
	sent := s.sendParts(o, id, int(record.Size()), func(at, n int) ([]byte, error) {
		_, err := io.ReadFull(io.NewSectionReader(record, int64(at), int64(n)), buffer[:n])
		if err != nil {
			_ = s.bodies.Verify(id) // which marks it: the peer is about to call it lost, and its delivery may still be refused
		}
		return buffer[:n], err
	})
	if sent {
		s.sent.Add(record.BodySize())
	}
}

// sendInParts is for a record in memory.
func (s *sender) sendInParts(o job, id mailbox.ContentID, record []byte) (sent bool) {
	return s.sendParts(o, id, len(record), func(at, n int) ([]byte, error) { return record[at:][:n], nil })
}

// partReader returns some of a record's bytes, up to partSize. They last until the next call.
type partReader func(at, n int) ([]byte, error)

// sendParts sends what the peer lacks of a record of some length, unless the other track has begun to.
func (s *sender) sendParts(o job, id mailbox.ContentID, length int, read partReader) (sent bool) {
	hurried, begun := s.beginParts(id)
	if !begun {
		return false
	}
	defer s.endParts(id)
	had := s.crossedBefore(id, length, read)
	stream, long := s.link.Emptiest(), length > shortRecord
	try := func(k kind, part []byte) error {
		turn := o
		if long { // each part goes to the back
			turn = s.begin(o.outlet, o.Rank)
			turn.Part = k == kindPart
		}
		if o.track == bulk {
			turn.Recall = hurried
		}
		return s.send(turn, stream, id, frame{kind: k, had: had, data: part})
	}
	send := func(k kind, part []byte) error {
		err := try(k, part)
		if !errors.Is(err, peer.ErrRecalled) {
			return err
		}
		o = s.begin(s.outlets[urgent], shortRequest)
		return try(k, part)
	}
	for at := int(had.length); at < length; {
		part, err := read(at, min(length-at, partSize, s.link.PieceSize()))
		if err != nil {
			_ = send(kindAbsent, nil) // the link may have ended
			return false
		}
		k := kindPart
		if at += len(part); at == length {
			k = kindLastPart
		}
		if send(k, part) != nil {
			return false
		}
	}
	s.given.Add(1)
	return true
}

// crossedBefore returns the peer's remnant of a record, if this record begins with that. Otherwise it returns an empty one.
func (s *sender) crossedBefore(id mailbox.ContentID, length int, read partReader) prefix {
	s.mu.Lock()
	had := s.had[id]
	delete(s.had, id)
	s.mu.Unlock()
	if had.length >= int64(length) {
		return prefix{}
	}
	sum := xxhash.New()
	for at := 0; at < int(had.length); at += partSize {
		part, err := read(at, min(int(had.length)-at, partSize))
		if err != nil {
			return prefix{}
		}
		_, _ = sum.Write(part) // which never fails
	}
	if sum.Sum64() != had.sum {
		return prefix{}
	}
	return had
}

// beginParts is claim for a record that a client may come to wait for while it crosses, which closes hurried.
func (s *sender) beginParts(id mailbox.ContentID) (hurried <-chan struct{}, begun bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted[id] == unneeded {
		return nil, false
	}
	signal := make(chan struct{})
	s.hurried[id] = sync.OnceFunc(func() { close(signal) })
	if s.wanted[id] == neededNow {
		s.hurried[id]()
	}
	delete(s.wanted, id)
	return signal, true
}

func (s *sender) endParts(id mailbox.ContentID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.hurried, id)
}
