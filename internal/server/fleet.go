package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// witnessPatience is all that the directory can add to a start or a stop.
	witnessPatience = time.Second
	// witnessEvery makes four writes a second for 1,200 servers.
	witnessEvery = 5 * time.Minute
	witnessRetry = 5 * time.Second
)

var errRefuted = errors.New("the directory, which was away at the start, has seen this disk hold more than it does now: " +
	"start the server again, and it will rebuild from its peer")

func (s *Server) gate() replica.Gate {
	if s.portion == nil {
		return nil
	}
	return move.Gate{Portion: s.portion}
}

func (s *Server) newMover(n *node.Node) *move.Server {
	if s.portion == nil {
		return nil
	}
	return move.NewServer(move.Options{Pair: s.config.Pair, Side: s.config.Side(),
		Directory: s.directory, Portion: s.portion, Replica: n.Replica, Mail: n, Bins: n.Bins(), Keyring: s.keyring, Logins: s.lastLogins, Partners: s.partners(n), Log: s.log})
}

// testimony returns what the directory knows of our disk, if it answers soon.
func (s *Server) testimony(ctx context.Context) (t protocol.Testimony, heard bool) {
	if s.directory == nil {
		return t, false
	}
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	t, err := s.directory.Testimony(ctx, s.config.Pair, s.config.Side())
	return t, err == nil
}

// joinFleet keeps the portion and the directory's witness up to date, until leave is called.
// heard says whether the node has been opened with the directory's testimony.
func (s *Server) joinFleet(n *node.Node, heard bool) (refuted <-chan struct{}, leave func(patience time.Duration)) {
	if s.directory == nil {
		return nil, func(time.Duration) {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.portion.NoteStart()
	s.usher = s.newUsher(n)
	if !heard || s.portion.LoadIfRestored(ctx) != nil {
		s.log.Info("starting without word from the directory")
	}
	found := make(chan struct{})
	var work sync.WaitGroup
	joining, cleared := !s.portion.Loaded(), make(chan struct{})
	work.Go(func() {
		s.tellLonePast(ctx)
		unplaced := s.lookForPlaces(ctx, n, s.lone.owners)
		work.Go(func() { s.awaitPlaces(ctx, n, unplaced) })
		work.Go(func() { s.keyring.Run(ctx) }) // only now, so that its first copy has what we have just said
		work.Go(func() {
			defer close(cleared)
			s.disinherit(ctx, n, s.lone.former, joining)
		})
		s.keepAnnouncing(ctx, n) // which tells commands that they now know of those
	})
	work.Go(func() {
		if joining { // it isn't ready before that
			<-cleared
			_ = s.portion.Heed(ctx, s.keyring) // it fails only when ctx ends
		}
		work.Go(func() { s.portion.Confer(ctx, s.keyring, s.config.Side(), func() directory.Voice { return voice(n) }) })
		s.portion.Run(ctx)
	})
	work.Go(func() { s.mover.Run(ctx) })
	work.Go(func() { s.usher.Run(ctx) })
	work.Go(func() {
		// The testimony is evidence, so it isn't overwritten before it has been heard.
		for !heard {
			if !sleep.About(ctx, witnessRetry) {
				return
			}
			var t protocol.Testimony
			t, heard = s.testimony(ctx)
			if disk := n.Disk(); disk.Fill != merge.Old && disk.Refuted(t) && s.mustStop(ctx) {
				close(found)
				return
			}
		}
		s.keepTestifying(ctx, n)
	})
	return found, func(patience time.Duration) {
		cancel()
		// The last testimony gets its time, however late it is.
		if unlessStopped(ctx, max(patience, 2*witnessPatience), func() error { work.Wait(); return nil }) != nil {
			s.log.Warn("gave up waiting for a move, or for the copy of the directory to be saved: the next start goes on from there")
		}
	}
}

// mustStop is for a disk that the directory has refuted. A former machine serves nobody, and is still needed for its hand-over.
func (s *Server) mustStop(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, witnessRetry)
	defer cancel()
	if !s.usher.IsDismissed(ctx) {
		return true
	}
	s.log.Info("the directory has seen a later disk of this side, which is this machine's successor's")
	return false
}

func voice(n *node.Node) directory.Voice {
	switch c := n.Contact(); {
	case n.OutOfService():
	case c.Linked:
		return directory.Linked
	case c.Alone:
		return directory.Alone
	}
	return directory.Mute
}

// keepAnnouncing sees that the directory has our public keys: once it is seated, after a rotation, and after it is restored.
func (s *Server) keepAnnouncing(ctx context.Context, n *node.Node) {
	quiet := rate.Sometimes{Interval: time.Minute}
	for ok := true; ok; ok = s.recordTaken.wait(ctx, witnessRetry) {
		keys := s.identity().Keys
		if n.OutOfService() || slices.Equal(keys, s.keyring.OfSide(s.config.Pair, s.config.Side())) {
			s.unannounced.Store(false)
			continue
		}
		err := s.usher.Speak(ctx, func(seated directory.Guard) error {
			return s.directory.Announce(ctx, s.config.Pair, s.config.Side(), keys, seated)
		})
		failed := err != nil && !errors.Is(err, directory.ErrNotSeated) // the usher explains that
		s.unannounced.Store(failed)
		if failed && ctx.Err() == nil {
			quiet.Do(func() { s.log.Warn(unannounced, "error", err) })
		}
	}
}

const unannounced = "can't tell the directory this server's public key, which routers and moves need"

func (s *Server) directoryTroubles() []auth.Trouble {
	troubles := slices.Concat(s.portion.Troubles(), s.keyring.Troubles(), s.usher.Troubles())
	if s.unannounced.Load() {
		troubles = append(troubles, auth.Trouble{What: "it " + unannounced + ", so don't go on with a change of the pair's key: its log says why"})
	}
	return troubles
}

// keepTestifying writes at the start, now and then, and a last time when ctx ends.
// A clone may have written meanwhile, and would have this side taken for old at its next start. So one that is linked soon writes again.
func (s *Server) keepTestifying(ctx context.Context, n *node.Node) {
	var said protocol.Testimony
	var saidAt time.Time
	overwritten := func(ctx context.Context) bool {
		if voice(n) != directory.Linked {
			return false
		}
		stored, heard := s.testimony(ctx)
		return heard && stored != said
	}
	testify := func(ctx context.Context, due bool) {
		disk := n.Disk()
		t := disk.Testimony()
		if t.Pair == 0 || !(due && t != said) && !overwritten(ctx) {
			return
		}
		err := s.usher.Speak(ctx, func(seated directory.Guard) error {
			return s.directory.Testify(ctx, s.config.Pair, s.config.Side(), t, seated)
		})
		if err == nil {
			said, saidAt = t, time.Now()
		}
	}
	for ok := true; ok; ok = sleep.About(ctx, witnessRetry) {
		testify(ctx, time.Since(saidAt) >= witnessEvery)
	}
	last, cancel := context.WithTimeout(context.Background(), witnessPatience)
	defer cancel()
	testify(last, true)
}
