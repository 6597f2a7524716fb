// Package carryover lets a catch-up go on where it broke off. A join begins again on each link, as the views may have changed. But
// nearly all that it sends has crossed before. So both sides keep the long frames of a catch-up until that is over, and on the
// next link a sender only names the stretches that both still have. Those may have crossed either way: a report repeats what has come of a verdict.
//
// It is no more than a way to spell a frame, and decides nothing. See journal/joins-that-resume.md.
package carryover

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// A spelled frame is Mark, the serial under which to keep it or 0, and then pieces. Each is a length and so many
// bytes, followed by a stretch of a kept frame, unless it is the last: a serial, an offset and a length. All numbers are varints.
// With the serial 0 it is of the same frame as the last, and its offset counts from the end of that. Such pieces repeat, and so pack well.

// Mark begins a spelled frame. No other may begin so.
const Mark = 1

const (
	// A kept frame is found by a window of its bytes, at every stride.
	window, stride = 32, 128
	leastStretch   = 48
	// A record that crosses again may differ in a few bytes, such as its age or its UID. The next stretch is looked for that far on, in both frames.
	reach, leastResumed = 24, 20
	// A frame is not kept if fewer bytes of it are new: a message's own numbers are.
	leastNews = 64
	// frameCost is what a kept frame takes beyond its bytes.
	frameCost = 64
)

// ErrGarbled is for a frame that is malformed, or names what was never offered.
var ErrGarbled = errors.New("a frame names bytes that this side doesn't have")

// Shelf is one side's frames. It outlasts links, and is safe for concurrent use. It keeps nothing until Begin.
type Shelf struct {
	// Owner says whose a frame is. Accounts share no bytes, or one could guess at another's folders and scripts by the size of what crosses.
	Owner func(frame []byte) string

	mu     sync.Mutex
	frames map[uint64][]byte // by serial
	bytes  int
	next   uint64 // our serials begin at random, so that they are no other run's, and not the peer's

	// Of the last link that has begun.
	link     uint64
	room     int
	spelling bool
	used     map[uint64]bool // the frames that have crossed on it, or been named
	offered  []uint64
	index    map[string]map[uint64]place // of those that both sides have offered, by owner
}

type place struct {
	serial uint64
	offset int
}

func (s *Shelf) keep(serial uint64, frame []byte) (kept bool) {
	if len(frame) == 0 || s.bytes+len(frame)+frameCost > s.room || s.frames[serial] != nil {
		return false
	}
	s.frames[serial], s.bytes, s.used[serial] = slices.Clone(frame), s.bytes+len(frame)+frameCost, true
	return true
}

func (s *Shelf) drop(serial uint64) {
	s.bytes -= len(s.frames[serial]) + frameCost
	delete(s.frames, serial)
}

// Begin starts a link's catch-up, in which it keeps up to so many bytes in all. If over half of that is taken, the frames go that the last link
// had no use for. It returns an offer of the rest: the bounds of their serials' runs, each as its distance from the last.
func (s *Shelf) Begin(link uint64, room int) (offer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == 0 {
		s.next = 1 + rand.Uint64()>>1
	}
	if s.frames == nil {
		s.frames = map[uint64][]byte{}
	}
	if s.bytes > room/2 && len(s.used) > 0 {
		for serial := range s.frames {
			if !s.used[serial] {
				s.drop(serial)
			}
		}
	}
	s.link, s.room, s.spelling, s.used, s.index = link, room, true, map[uint64]bool{}, nil
	s.offered = slices.Sorted(maps.Keys(s.frames))
	var last uint64
	for _, serial := range s.offered {
		if s.frames[serial-1] == nil {
			offer, last = binary.AppendUvarint(offer, serial-last), serial
		}
		if s.frames[serial+1] == nil {
			offer, last = binary.AppendUvarint(offer, serial+1-last), serial+1
		}
	}
	return offer
}

// Hear takes the peer's offer for a link. A frame that only we have is of no use.
func (s *Shelf) Hear(link uint64, offer []byte) error {
	var bounds []uint64
	for last := uint64(0); len(offer) > 0; bounds = append(bounds, last) {
		n, ok := number(&offer)
		if !ok {
			return ErrGarbled
		}
		last += n
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if link != s.link || !s.spelling || s.index != nil {
		return nil
	}
	s.index = map[string]map[uint64]place{}
	// Our own latest come last, and so win: the next frame is most like those.
	ours, _ := slices.BinarySearch(s.offered, s.next)
	for _, serial := range slices.Concat(s.offered[ours:], s.offered[:ours]) {
		if passed, _ := slices.BinarySearch(bounds, serial+1); passed%2 == 0 {
			s.drop(serial)
			continue
		}
		frame := s.frames[serial]
		owner := s.Owner(frame)
		if s.index[owner] == nil {
			s.index[owner] = map[uint64]place{}
		}
		for at, index := 0, s.index[owner]; at+window <= len(frame); at += stride {
			index[xxhash.Sum64(frame[at:at+window])] = place{serial, at}
		}
	}
	return nil
}

// Stop is for a link that has caught up. The peer may still name frames.
func (s *Shelf) Stop(link uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if link == s.link {
		s.spelling, s.index, s.offered = false, nil, nil
	}
}

// Clear follows Stop, once the peer has long stopped too.
func (s *Shelf) Clear(link uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if link == s.link {
		s.room, s.frames, s.bytes, s.used = 0, nil, 0, nil
	}
}

// Spell returns what to send for a frame, which is that itself outside a link's catch-up.
func (s *Shelf) Spell(link uint64, frame []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if link != s.link || !s.spelling {
		return frame
	}
	var index map[uint64]place
	if len(s.index) > 0 {
		index = s.index[s.Owner(frame)]
	}
	var pieces []byte
	var last place // where the last stretch has ended
	spelled, news := 0, 0
	for at := 0; index != nil && at+window <= len(frame); at++ {
		p, resumes := last, false
		if last.serial != 0 && at-spelled <= reach {
			source := s.frames[last.serial][last.offset:]
			skip := bytes.Index(source[:min(len(source), reach+leastResumed)], frame[at:at+leastResumed])
			p.offset, resumes = p.offset+skip, skip >= 0
		}
		if !resumes {
			p = index[xxhash.Sum64(frame[at:at+window])]
		}
		if p.serial == 0 {
			continue
		}
		before, after := overlap(frame[spelled:], at-spelled, s.frames[p.serial], p.offset)
		stretch := [...]uint64{p.serial, uint64(p.offset - before), uint64(before + after)}
		if resumes {
			before, stretch = 0, [...]uint64{0, uint64(p.offset - last.offset), uint64(after)}
		} else if before+after < leastStretch {
			continue
		}
		pieces = appendBytes(pieces, frame[spelled:at-before])
		for _, n := range stretch {
			pieces = binary.AppendUvarint(pieces, n)
		}
		s.used[p.serial], last = true, place{p.serial, p.offset + after}
		news, spelled = news+at-before-spelled, at+after
		at = spelled - 1
	}
	var serial uint64
	if news += len(frame) - spelled; news >= leastNews && s.keep(s.next, frame) {
		serial, s.next = s.next, s.next+1
	}
	return appendBytes(append(binary.AppendUvarint([]byte{Mark}, serial), pieces...), frame[spelled:])
}

// overlap returns how far two frames agree, on either side of a place in each.
func overlap(x []byte, i int, y []byte, j int) (before, after int) {
	for before < min(i, j) && x[i-before-1] == y[j-before-1] {
		before++
	}
	for after < min(len(x)-i, len(y)-j) && x[i+after] == y[j+after] {
		after++
	}
	return before, after
}

func appendBytes(to, some []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(some))), some...)
}

func number(from *[]byte) (n uint64, ok bool) {
	n, size := binary.Uvarint(*from)
	if size <= 0 {
		return 0, false
	}
	*from = (*from)[size:]
	return n, true
}

// Restore undoes Spell, for a frame of up to so many bytes.
func (s *Shelf) Restore(spelled []byte, limit int) (frame []byte, _ error) {
	if len(spelled) == 0 || spelled[0] != Mark {
		return spelled, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	spelled = spelled[1:]
	serial, ok := number(&spelled)
	for rest := []byte(nil); ok; {
		var n uint64
		if n, ok = number(&spelled); !ok || n > uint64(min(len(spelled), limit-len(frame))) {
			break
		}
		frame, spelled = append(frame, spelled[:n]...), spelled[n:]
		if len(spelled) == 0 {
			if serial != 0 {
				s.keep(serial, frame)
			}
			return frame, nil
		}
		var stretch []byte
		if stretch, rest, ok = s.stretch(&spelled, rest); ok && len(stretch) > limit-len(frame) {
			break
		}
		frame = append(frame, stretch...)
	}
	return nil, ErrGarbled
}

// stretch is given what followed the last in its frame, and returns what follows this one.
func (s *Shelf) stretch(spelled *[]byte, kept []byte) (_, rest []byte, ok bool) {
	serial, _ := number(spelled)
	offset, _ := number(spelled)
	n, ok := number(spelled)
	if serial != 0 {
		kept = s.frames[serial]
	}
	if !ok || len(kept) == 0 || offset > uint64(len(kept)) || n > uint64(len(kept))-offset {
		return nil, nil, false
	}
	if serial != 0 {
		s.used[serial] = true
	}
	return kept[offset:][:n], kept[offset+n:], true
}
