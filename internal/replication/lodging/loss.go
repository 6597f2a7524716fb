package lodging

import (
	"context"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// Word is what a side tells its peer of its own stand-ins.
type Word uint8

// The words.
const (
	NotYet   Word = iota // it has yet to read one, or has not answered
	HasRead              // and the peer has all that it has taken from them
	Deciding             // it keeps a stream for the operator
	Misses               // it has read them, and has not found a stream that its witness knows of
)

// lossKeeper keeps the disk's protocol.Losses. A loss counts as read once both sides have read all their stand-ins since, and keep no stream.
type lossKeeper struct {
	l     *Lodger
	woken bell
	asked atomic.Pointer[asking] // the last that has ended
}

type asking struct {
	link  int64
	known uint32
	word  Word
}

// isAlone reports whether the operator has said that there is no peer to ask.
func (s Standing) isAlone() bool { return s.Link == 0 && (s.PeerGone || s.Fill == merge.Resumed) }

// peersWord returns the last that the peer has given on this link, since the last loss.
func (k *lossKeeper) peersWord(s Standing) (_ Word, asked bool) {
	if last := k.asked.Load(); last != nil && last.link == s.Link && last.known == s.Losses.Known {
		return last.word, true
	}
	return NotYet, false
}

func (k *lossKeeper) run() {
	for {
		s, pause := k.l.side.Standing(), k.l.opts.Lease*readEvery
		if s.Losses.Unread() {
			pause = k.l.opts.Lease / 4
		}
		if err := k.update(s); err != nil {
			k.l.log.Debug("can't record what the stand-ins have yet", "error", err)
		}
		if !k.l.rest(pause, k.woken, s.Changed) {
			return
		}
	}
}

// update also counts a kept or missing stream as a loss. That may be all that shows one, and then only to one side, and only while the stand-in answers.
func (k *lossKeeper) update(s Standing) error {
	ctx, cancel := context.WithTimeout(k.l.ctx, k.l.opts.Lease*listEvery)
	defer cancel()
	ours, theirs := k.word(ctx, s), NotYet
	if s.isAlone() {
		theirs = HasRead
	} else if s.Link != 0 {
		theirs = k.l.side.AskPeer(ctx)
	}
	defer k.asked.Store(&asking{s.Link, s.Losses.Known, theirs})
	switch unread := s.Losses.Unread(); {
	case !unread && max(ours, theirs) > HasRead:
		return k.l.side.AmendLosses(func(l *protocol.Losses) { l.Note(k.l.store.Age()) })
	case unread && ours == HasRead && theirs == HasRead:
		return k.l.side.AmendLosses(func(l *protocol.Losses) { l.NoteRead(s.Losses) })
	}
	return nil
}

func (k *lossKeeper) word(ctx context.Context, s Standing) Word {
	if !k.l.AwaitRead(ctx.Done(), nil) {
		return NotYet
	}
	switch f := k.l.survey(s); {
	case f.in[keptStream]:
		return Deciding
	case f.in[beingRead], f.in[notHeard]:
		return NotYet
	case f.in[witnessed]:
		return Misses
	}
	return HasRead
}

// TellPeer is the other end of Side.AskPeer. A hold that has been read here must have crossed before the peer expires anything.
func (l *Lodger) TellPeer(ctx context.Context) Word {
	word := l.loss.word(ctx, l.side.Standing())
	for _, r := range l.readers {
		if word == HasRead && r.hasTaken() && l.side.AwaitCrossed(ctx) != nil {
			return NotYet
		}
	}
	return word
}

// hasTaken reports whether the keeper still has a stream that has been read. That is dropped once both sides have all of it.
func (r *reader) hasTaken() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.found {
		if f.taken {
			return true
		}
	}
	return false
}
