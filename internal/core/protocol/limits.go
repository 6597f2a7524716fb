package protocol

import (
	"cmp"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
)

// This file decides when the sides obey their folders' limits, and when a loss may count on that, so that its jump is small.
// Package merge's limit.go has the limits. See journal/small-jumps.md.

// Why a meeting has to be tried again.
var (
	ErrMustConsult  = errors.New("the peer's disk is old or empty, so this side must first ask the registrar how far its UIDs had got")
	ErrPeerConsults = errors.New("the peer must first ask the registrar how far this side's UIDs had got")
)

// Offer is what a side's configuration says. It is not stored.
type Offer struct {
	Registrars []string // those that it can reach, the best first
	Least      uint64   // the least allowance, or 0 for the default
}

// Limits is a disk's part of that. The zero value is a disk of an earlier release's, whose jumps are wide.
type Limits struct {
	merge.Limits
	// Least is the least allowance as of the last meeting. Relies is the most that the peer may be going by, or 0 if it may have passed its limits.
	Least, Relies uint64
	// Kept says that this side has passed no limit since the sides were last caught up. The witness has it too.
	Kept bool

	// Registrar names the pair's, if it has one. Oldest is the last term that it is known to have begun, or 0, and Newest is the last meeting's.
	// Foreign is one that it had instead, which the next meeting goes past.
	Registrar               string
	Oldest, Newest, Foreign uint64
	Fenced                  bool // it has answered a fence since that meeting
	// Ruling is its last answer to one, and Superseded says that it had a later term than any that this disk has heard of.
	// These three are in a hello, and are not stored.
	Superseded bool
	Ruling     Ruling
	RuledAt    uint32
}

// Code implements codec.Record.
func (l *Limits) Code(c *codec.Coder) {
	codec.Int(c, 1, &l.Obeys)
	codec.Int(c, 2, &l.Passed)
	codec.Int(c, 3, &l.Spared)
	codec.Int(c, 4, &l.Unspared)
	codec.Int(c, 5, &l.Early)
	codec.Int(c, 6, &l.Afresh)
	codec.Int(c, 7, &l.Least)
	codec.Int(c, 8, &l.Relies)
	codec.Bool(c, 9, &l.Kept)
	codec.String(c, 10, &l.Registrar)
	codec.Int(c, 11, &l.Oldest)
	codec.Int(c, 12, &l.Newest)
	codec.Int(c, 13, &l.Foreign)
	codec.Bool(c, 14, &l.Fenced)
	codec.Nested(c, 15, &l.Absence)
}

// codeLimits adds to a hello what the disk doesn't store.
func (h *Hello) codeLimits(c *codec.Coder) {
	codec.Strings(c, 220, &h.Offer.Registrars)
	codec.Int(c, 221, &h.Offer.Least)
	codec.Int(c, 222, &h.Limits.Ruling)
	codec.Int(c, 223, &h.Limits.RuledAt)
	codec.Bool(c, 224, &h.Limits.Superseded)
}

// forRules returns the part that package merge needs.
func (l *Limits) forRules() merge.Limits {
	rules := l.Limits
	if l.Oldest != 0 {
		rules.Term = l.Newest
	}
	return rules
}

// RelyOnLimits is for when both sides are through their queues, and no account is set aside. Each then has all that the other
// showed before their meeting, and knows that it has stored that meeting. It reports whether the disk has changed.
func (d *Disk) RelyOnLimits() bool {
	l, was := &d.Limits, d.Limits
	if l.Least != 0 && !d.PeerGone {
		l.Obeys, l.Relies, l.Kept = l.Least, l.Least, true
	}
	return *l != was
}

// longAbsence, in seconds, is more than any restart takes.
const longAbsence = 60 * 60

// NoteAbsence follows Start, with its witness. The disk has lain unused for so many seconds, or 0 if a third machine says that no other run had.
func (l *Limits) NoteAbsence(w *Witness, seconds, now uint32) {
	copied := w != nil && w.Copied
	if b := &l.Absence; l.Obeys != 0 && (copied || seconds >= longAbsence) {
		b.Found, b.Seconds, b.Copied = max(now, b.Found+1), min(b.Seconds+min(seconds, 1<<30), 1<<30), b.Copied || copied
	}
}

// MayBeOld reports whether only the peer's own witness can vouch for this disk. An operator can't tell how far a first run, or a successor, has got.
// A registrar knows of a successor, and of a first run that has met the peer.
func (l *Limits) MayBeOld() bool {
	return l.Absence.Copied || l.Absence.Found != 0 && l.Registrar == ""
}

// unbind goes back to wide jumps.
func (l *Limits) unbind() { l.Obeys, l.Relies, l.Kept = 0, 0, false }

// meetLimits ends a meeting. d has its outcome so far.
func (d *Disk) meetLimits(ours, theirs *Hello) error {
	l, our, their := &d.Limits, &ours.Limits, &theirs.Limits
	l.Passed, l.Spared, l.Unspared = max(our.Passed, their.Passed), max(our.Spared, their.Spared), max(our.Unspared, their.Unspared)
	l.Afresh, l.Fenced, l.Ruling, l.RuledAt, l.Superseded = 0, false, Silent, 0, false
	l.Absence = merge.Absence{}
	if !ours.Protocol15 || !theirs.Protocol15 {
		l.unbind()
		l.Least, l.Unspared, l.Registrar, l.Oldest = 0, l.Spared, "", 0
		return nil
	}
	we, they := party{ours, d.Birth != ours.Birth, d.Birth}, party{theirs, d.PeerBirth != theirs.Birth, d.PeerBirth}
	err := d.sizeJump(we, they)
	if err != nil {
		return err
	}
	if d.Side == 0 {
		l.chooseRegistrar(we, they)
	} else {
		l.chooseRegistrar(they, we)
	}
	l.Least = min(cmp.Or(max(ours.Offer.Least, theirs.Offer.Least), merge.LeastAllowance(l.Registrar != "")), merge.MaxUnagreed)

	// The peer may not store this meeting, so a wider allowance counts only once the sides have caught up.
	if l.Obeys == 0 || we.old || l.Least < l.Obeys {
		l.Obeys = l.Least
	}
	peerKept := they.old || theirs.Fill == merge.Filling || their.Kept && theirs.Leaps == 0
	if l.Relies == 0 || we.old || !peerKept {
		l.Relies = 0
	} else {
		l.Relies = max(l.Relies, l.Least)
	}
	if ours.Pair == 0 && theirs.Pair == 0 {
		d.RelyOnLimits()
	}
	return nil
}

// chooseRegistrar keeps the pair's if both sides still offer it. Until they have caught up, the last one may have raises that a disk lacks.
func (l *Limits) chooseRegistrar(a, b party) {
	common := slices.DeleteFunc(slices.Clone(a.Offer.Registrars), func(name string) bool { return !slices.Contains(b.Offer.Registrars, name) })
	was, same := a.Limits.Registrar, a.old || b.old || a.Limits.Registrar == b.Limits.Registrar
	if a.old {
		was = b.Limits.Registrar
	}
	l.Registrar, l.Oldest = "", 0
	if slices.Contains(common, was) {
		l.Registrar = was
	} else if len(common) > 0 {
		l.Registrar = common[0]
	}
	for _, p := range [...]party{a, b} {
		if same && l.Registrar == was && !p.old {
			l.Oldest = max(l.Oldest, p.Limits.Oldest)
		}
	}
	if !same || l.Registrar != was {
		l.Relies = 0
	}
	// The time of day keeps apart the terms of pairs that have parted.
	last := max(a.Limits.Newest, b.Limits.Newest, a.Limits.Foreign, b.Limits.Foreign)
	l.Newest, l.Foreign = max(last+1, uint64(a.Clock), uint64(b.Clock)), 0
}

// sizeJump spares the UIDs the wide jump for a loss that this meeting has counted, if somebody vouches for the survivor.
func (d *Disk) sizeJump(we, they party) error {
	harmful, extra := max(we.Harmful, they.Harmful), max(we.Extra, they.Extra)
	if d.Harmful == harmful {
		return nil
	}
	sound, lost, consult := we, they, ErrMustConsult
	if !we.sound() {
		sound, lost, consult = they, we, ErrPeerConsults
	}
	// A witness or an old disk says whether its side has kept to its limits. A new machine knows nothing of that.
	kept := lost.Limits.Kept || lost.Pair == 0 && lost.Finding != Vouched
	small := sound.sound() && sound.MayServe() && sound.Limits.Relies != 0 && kept && lost.Harmful <= sound.Harmful
	if sound.Limits.MayBeOld() && lost.Protocol16 && !lost.witnessedFor(&sound.Disk) { // 1.3.0 would come to another jump
		small = false
	}
	if small && sound.Limits.Registrar != "" {
		ruling, fresh := sound.Limits.ruling(sound.Clock)
		if !fresh {
			return consult
		}
		small = ruling == Granted
	} else if small {
		small = sound.PeerGone || lost.witnessedFor(&sound.Disk)
	}
	if l := &d.Limits; small {
		l.Passed += 2 * sound.Limits.Relies
		l.Spared += merge.WideDistance(d.Harmful-harmful, d.Extra-extra)
	} else {
		l.Unspared = l.Spared
	}
	return nil
}

// refuted reports whether the registrar has just said that another disk has gone on without this one.
func (l *Limits) refuted(now uint32) bool {
	ruling, _ := l.ruling(now)
	return ruling == Refuted && l.Relies != 0
}

// superseded reports whether the registrar has shown that the pair has gone on without this disk, which is about to be taken for the survivor.
// No jump is sure to clear what the pair has done since, so the disk counts as old.
func (h *Hello) superseded(peer *Hello) bool {
	_, fresh := h.Limits.ruling(h.Clock)
	return fresh && h.Limits.Superseded && peer.Protocol15 && peer.outdated(&h.Disk)
}

// declare sizes the jump of a declaration.
func (l *Limits) declare(now uint32) {
	ruling, _ := l.ruling(now)
	if l.Relies == 0 || l.MayBeOld() || l.Registrar != "" && ruling != Granted {
		l.unbind()
	}
	l.Early = l.Relies
}

// resumeLimits is for the operator's override. Even a disk that has every account may be an old copy, whose limits say nothing of what clients have seen.
func (d *Disk) resumeLimits(now uint32) {
	if d.Refilled() && d.Limits.Least != 0 {
		d.Limits.Afresh = now
	}
	d.Limits.unbind()
}
