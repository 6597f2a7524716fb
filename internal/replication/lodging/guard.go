package lodging

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// The guard. From the moment that a side knows of a lost disk, an acknowledged change may lie unread in a stand-in: a legal hold,
// a new account, a script that was switched off, or the only copy of a message. So whatever can't be taken back asks Allows first.
// test/layout sees to that. loss.go ends the wait, and journal/unread-changes.md has the reasons.

// Act is something that such a change could make wrong.
type Act uint8

// The acts.
const (
	// Destroy is to erase, purge or expire mail, or to give up a place that has some.
	Destroy Act = iota
	// Vouch is to call a copy or a check complete, or to put mail back by the rights that its folder has here.
	Vouch
	// Bounce is to refuse or forward mail for good, for want of an account or of room, or by a script.
	Bounce
	// GiveUp is the operator's word that mail is lost, or that a side retires.
	GiveUp
	// GiveUpAlone is the same, with the word that the peer is gone.
	GiveUpAlone
	// Repeat is to do what the lost side may have done: to send its redirect, or to make its move between accounts.
	Repeat
	// CatchUp is to say that the sides have caught up.
	CatchUp
	// Wipe is to say that this machine's disks are not needed.
	Wipe
)

// An obstacle is a reason to think that a change lies unread.
type obstacle uint8

const (
	beingRead   obstacle = iota // a stream is
	keptStream                  // for the operator
	notTried                    // a stand-in, since a loss
	notHeard                    // the same, or it has failed to answer
	peerUnasked                 // on this link, since a loss
	peerUnread                  // it has not said that it has read its own
	unsettled                   // the same, or the witness of either side misses a stream
	witnessed                   // this side's last disk had lodged changes, and no stand-in has been seen to have them
	undropped                   // or they have not been seen to reach both disks
	unlisted                    // the folder on this machine, in this run
	inFolder                    // that has an earlier disk's stream
	obstacles
)

const (
	forever time.Duration = math.MaxInt64
	// bouncePatience is well within the five days for which an MTA keeps trying.
	bouncePatience = 24 * time.Hour
	// awayPatience is short, as a repeat does less harm than a long wait.
	awayPatience = 10 * time.Minute
)

// waits says for how long after the last loss each obstacle holds each act up. GiveUp is what ends the witness's alarm, so it can't wait for that.
var waits = [...][obstacles]time.Duration{
	Destroy:     {beingRead: forever, keptStream: forever, notHeard: forever, unsettled: forever, undropped: forever},
	Vouch:       {beingRead: forever, keptStream: forever, notHeard: forever, unsettled: forever, undropped: forever},
	Bounce:      {beingRead: forever, keptStream: bouncePatience, notHeard: bouncePatience, unsettled: bouncePatience, witnessed: bouncePatience},
	GiveUp:      {beingRead: forever, keptStream: forever, notHeard: forever, peerUnread: forever},
	GiveUpAlone: {beingRead: forever, keptStream: forever, notHeard: forever},
	Repeat:      {beingRead: forever, notHeard: awayPatience, undropped: forever},
	CatchUp:     {beingRead: forever, notTried: forever, peerUnasked: forever},
	Wipe:        {beingRead: forever, keptStream: forever, unlisted: forever, inFolder: forever},
}

// ErrUnread is Allows' refusal.
var ErrUnread = errors.New("a lost disk's last changes may not have been read yet")

// Allows says why something must not be done yet, and what ends that, or returns nil. It uses neither disk nor network.
func (l *Lodger) Allows(act Act) error {
	s := l.side.Standing()
	found := l.survey(s)
	return found.refusal(act, time.Duration(max(l.store.Age(), s.Losses.At)-s.Losses.At)*time.Second)
}

// findings are the obstacles of one moment, each with a stand-in that it is about.
type findings struct {
	in    [obstacles]bool
	where [obstacles]string
}

func (f *findings) note(o obstacle, where string, is bool) {
	if is {
		f.in[o], f.where[o] = true, where
	}
}

func (f *findings) refusal(act Act, sinceLoss time.Duration) error {
	for o, patience := range waits[act] {
		if f.in[o] && sinceLoss < patience {
			return &unreadError{obstacle(o), f.where[o]}
		}
	}
	return nil
}

func (l *Lodger) survey(s Standing) (f findings) {
	for _, r := range l.readers {
		r.addObstacles(&f, s)
	}
	theirs, asked := l.loss.peersWord(s)
	f.in[unsettled] = s.Losses.Unread() && !s.isAlone()
	f.in[peerUnread] = f.in[unsettled] && theirs != HasRead && theirs != Misses
	f.in[peerUnasked] = f.in[unsettled] && s.Link != 0 && !asked
	missed := l.store.Missed()
	f.in[undropped] = missed.Any() && missed.Lodged
	f.in[witnessed] = f.in[undropped] && !missed.Found
	for _, w := range l.writers {
		if w.local {
			f.note(unlisted, w.name(), !isClosed(w.resumed))
			f.note(inFolder, w.name(), w.lastListing().orphans > 0)
		}
	}
	return f
}

// addObstacles counts a stream that no key opens only after a loss, as a change of keys can leave one behind.
func (r *reader) addObstacles(f *findings, s Standing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := r.occasionOf(s)
	f.note(beingRead, at.place, r.reading)
	if s.Losses.Unread() && at.place != "" && (s.Link != 0 || !r.overLink) {
		f.note(notTried, at.place, r.tried != at)
		f.note(notHeard, at.place, r.heard != at || !s.MayServe)
	}
	for _, one := range r.found {
		f.note(keptStream, at.place, one.kept != nil && !one.givenUp && (one.kept.Why != WhyLocked || s.Losses.Unread()))
	}
}

type unreadError struct {
	obstacle
	standIn string
}

func (e *unreadError) Unwrap() error { return ErrUnread }

func (e *unreadError) Error() string {
	var why string
	switch e.obstacle {
	case beingRead:
		why = e.standIn + " is being read"
	case keptStream:
		why = e.standIn + " keeps a stream for you to admit or discard: see `twinbox status`"
	case notTried, notHeard:
		why = e.standIn + " has yet to be read: " + WayOut
	case peerUnasked, peerUnread:
		why = "the peer has yet to say that it has read its stand-ins: see `twinbox status`"
	case unsettled:
		why = "the sides have yet to agree that their stand-ins have brought all: see `twinbox status`"
	case witnessed, undropped:
		why = "this side's last disk had lodged some that have not been seen to reach both sides: see `twinbox loss`"
	case unlisted:
		why = "the stand-in folder " + e.standIn + " has yet to be listed"
	case inFolder:
		why = "the stand-in folder " + e.standIn + " has an earlier disk's changes, which the pair has yet to take: keep this machine running, and see `twinbox status` on the other side"
	}
	return fmt.Sprintf("%v, as %s", ErrUnread, why)
}

// WayOut is the advice for a stand-in that can't be read.
const WayOut = "bring it back or, if it is gone for good, take it out of the settings of both sides, and reload them (on hosts, run `twinbox host lost`)"
