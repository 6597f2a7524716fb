package protocol

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

// Losses is a disk's record of whether the pair's stand-ins have been read since it last learnt of a lost disk. Until they have,
// an acknowledged change may be nowhere else. It changes together with the births, so no crash can come between the two.
// See lodging's guard.go, and journal/unread-changes.md.
type Losses struct {
	Known uint32     // rises with each
	Read  uint32     // what Known was when both sides had last read them all
	At    ledger.Age // of the last
	kept  bool       // false in the record of 1.3.0 or before
	// owedNothing is the witness's word, at this start, that the machine had answered for nothing which its peer lacks.
	owedNothing bool
}

// Code implements codec.Record.
func (l *Losses) Code(c *codec.Coder) {
	codec.Int(c, 1, &l.Known)
	codec.Int(c, 2, &l.Read)
	codec.Int(c, 3, &l.At)
	codec.Bool(c, 4, &l.kept)
	codec.Bool(c, 5, &l.owedNothing)
}

// Unread reports whether a loss has yet to be followed by that reading.
func (l Losses) Unread() bool { return l.Read != l.Known }

// Note counts one.
func (l *Losses) Note(now ledger.Age) { l.Known, l.At = l.Known+1, now }

// NoteRead follows a reading that began when the record was began. A loss that has come since stays unread.
func (l *Losses) NoteRead(began Losses) { l.Read = began.Known }

// start is part of Disk.Start. An earlier release may or may not have read the stand-ins after its last loss.
func (l *Losses) start(d *Disk, w *Witness) {
	if !l.kept && (d.Birth+d.PeerBirth > 0 || d.PeerGone) {
		l.Note(d.Latest)
	}
	l.kept, l.owedNothing = true, w.Own.Epoch == 0 && !w.Apart && !w.Missed.Any()
}

// meet is part of Meet. A side that has lost its witness may have lost its account file too, which is on the same disk.
func (l *Losses) meet(ours, theirs *Disk, newBirth bool) {
	lost := newBirth || ours.Finding == Unwitnessed || theirs.Finding == Unwitnessed
	if lost && !succeedsWithoutLoss(ours, theirs) && !succeedsWithoutLoss(theirs, ours) {
		l.Note(ours.Age)
	}
}

// succeedsWithoutLoss reports whether a newcomer takes the place of a disk that has left nothing behind: its machine
// has retired, or its witness says so.
func succeedsWithoutLoss(newcomer, sound *Disk) bool {
	leftNothing := sound.Retirement.excuses(newcomer) || newcomer.Losses.owedNothing && newcomer.witnessedFor(sound)
	return leftNothing && sound.MayServe() && sound.Losses.kept && !sound.Losses.Unread()
}
