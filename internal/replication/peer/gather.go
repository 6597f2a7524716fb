package peer

import (
	"context"
	"time"
)

// Once a search has chosen who dials, that side gathers the link's connections. Each is only a candidate until it has
// passed the handshake, and a proof if one is due. It then takes the next free stream, so any can stand in for one that is stuck.

const (
	// Missing connections are dialled again once nothing has come on any for a pause, which doubles while many are connected and stuck.
	leastRedialPause, mostRedialPause = 200 * time.Millisecond, time.Second
	// maxWaves bounds the candidates: a new wave of them ends the oldest.
	maxWaves = 5
)

// gather dials so many connections, and more in place of those that get nowhere, until the search is over.
func (s *search) gather(missing int) {
	var waves []context.CancelFunc
	for pause := leastRedialPause; missing > 0; {
		ctx, cancel := context.WithCancel(s.ctx)
		waves = append(waves, cancel)
		if len(waves) > maxWaves {
			waves[0]()
			waves = waves[1:]
		}
		for range missing {
			s.tasks.Go(func() { s.dial(ctx, s.offer) })
		}
		if !s.awaitLull(max(pause, 2*s.took)) {
			return
		}
		if s.dialled.count() > streamCount {
			pause = min(2*pause, mostRedialPause)
		}
		missing = streamCount - s.gathered()
	}
}

// awaitLull waits until no candidate has heard anything for so long. On a narrow link or a starved
// machine they are slow but moving, and more would only slow them. It reports false once the search is over.
func (s *search) awaitLull(length time.Duration) bool {
	for wait := length; wait > 0; wait = length - s.dialled.quiet() {
		select {
		case <-time.After(wait):
		case <-s.ctx.Done():
			return false
		}
	}
	return true
}

// offer is the dialler's end of a candidate.
func (s *search) offer(c conn) (label, error) {
	if !s.proves(c) {
		return s.assign(func(l label) error { return l.write(c) })
	}
	if err := (label{s.link, anyStream}).write(c); err != nil {
		return label{}, err
	}
	return s.prove(c)
}

// assign gives a candidate the next stream, and tells the peer. If that fails, no other can have it, so the search does too.
func (s *search) assign(tell func(label) error) (label, error) {
	stream := s.assigned.Add(1) - 1
	if stream >= streamCount {
		return label{}, errNotChosen
	}
	l := label{s.link, byte(stream)}
	err := tell(l)
	if err != nil {
		s.cancel()
	}
	return l, err
}
