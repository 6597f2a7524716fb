package lodging

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A stream only grows, while its writer's disk sheds deleted mail. So it may have more than fits on the disk that reads it.
// Its deleted mail then gives way, as the bin's would.

// room is how a reading has found the disk.
type room uint8

const (
	ample   room = iota
	crowded      // deleted mail is stored only while the disk is not over its mark
	full         // none is
)

// smallStream is not worth reading twice, unless it has filled the disk.
const smallStream = 16 << 20

var errCrowded = errors.New("the disk is getting full")

// findDeleted reads a stream's lines, and returns the bodies that only its deleted mail has, but for those under a legal hold.
func (r *reader) findDeleted(s *stream) (map[mailbox.ContentID]bool, error) {
	type message struct {
		account string
		id      mailbox.ID
	}
	bodies, gone, held := map[message]mailbox.ContentID{}, map[message]bool{}, map[string]bool{}
	err := read(r.l.ctx, r.Keeper, s.Stream, 1, func(rec *record, _ int) error {
		for _, ch := range rec.lines.Changes {
			switch {
			case ch.NeedsBody():
				bodies[message{rec.account, ch.Message.ID}] = ch.Message.Content
				delete(gone, message{rec.account, ch.Message.ID})
			case ch.Message != nil && ch.Message.Gone:
				gone[message{rec.account, ch.Message.ID}] = true
			case ch.Note != nil && ch.Note.Kind == mailbox.LegalHold && ch.Note.Exists:
				held[rec.account] = true
			}
		}
		for _, b := range rec.deleted {
			bodies[message{rec.account, b.ID}], gone[message{rec.account, b.ID}] = b.Content, true
		}
		return nil
	})
	if err != nil && !isDamage(err) {
		return nil, err
	}
	accounts, err := r.l.side.HeldAccounts()
	for _, name := range accounts {
		held[name] = true
	}
	deleted := map[mailbox.ContentID]bool{}
	for m, content := range bodies {
		spare, seen := deleted[content]
		deleted[content] = (spare || !seen) && gone[m] && !held[m.account]
	}
	return deleted, err
}

// passesOver reports whether a body is not to be stored. One that a message here is waiting for always is.
func (in *intake) passesOver(id mailbox.ContentID) (bool, error) {
	if in.room != full && (in.s.Bytes <= smallStream || in.l.opts.Bodies.Excess() == 0) {
		return false, nil
	} else if in.room == ample {
		return false, errCrowded
	} else if !in.deletedBodies[id] {
		return false, nil
	}
	wanted, err := in.l.opts.Bodies.Lacks(id)
	return !wanted, err
}
