package bodysync

import (
	"io"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// Nothing can overtake a frame, so a long record crosses in parts, between other bodies. That is one which is
// too large to hold in memory, or which would have a narrow link to itself for longer than a few pieces.
const (
	partSize    = 256 << 10
	wholePieces = 4
	// The tracks send maxLarge records of the first kind at once, and each worker one of the second.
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
	record, err := s.bodies.Export(id)
	if err != nil {
		s.failed(o, id, err)
		return
	}
	defer record.Close()
	buffer := bufferpool.Get(partSize)
	defer bufferpool.Put(buffer)
	sent := s.sendParts(o, id, int(record.Size()), func(n int) ([]byte, error) {
		_, err := io.ReadFull(record, buffer[:n])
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
	return s.sendParts(o, id, len(record), func(n int) (part []byte, _ error) {
		part, record = record[:n], record[n:]
		return part, nil
	})
}

// sendParts sends a record of some length, unless the other track has begun to. next returns its next n bytes.
func (s *sender) sendParts(o job, id mailbox.ContentID, left int, next func(n int) ([]byte, error)) (sent bool) {
	if !s.beginParts(id) {
		return false
	}
	defer s.endParts(id)
	stream := s.link.Emptiest()
	for left > 0 {
		if o.track == bulk && s.isHurried(id) {
			o = s.begin(s.outlets[urgent], shortRequest)
		}
		part, err := next(min(left, partSize, s.link.PieceSize()))
		if err != nil {
			_ = s.send(o, stream, kindAbsent, id, nil) // the link may have ended
			return false
		}
		k := kindPart
		if left -= len(part); left == 0 {
			k = kindLastPart
		}
		turn := s.begin(o.outlet, o.Rank) // each part goes to the back
		if turn.Part = left > 0; s.send(turn, stream, k, id, part) != nil {
			return false
		}
	}
	s.given.Add(1)
	return true
}

// beginParts is claim for a record that a client may come to wait for while it crosses.
func (s *sender) beginParts(id mailbox.ContentID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.wanted[id] {
		return false
	}
	delete(s.wanted, id)
	s.hurried[id] = false
	return true
}

func (s *sender) isHurried(id mailbox.ContentID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hurried[id]
}

func (s *sender) endParts(id mailbox.ContentID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.hurried, id)
}
