package tally

import (
	"errors"
	"slices"
	"testing"
)

func TestCheckFindsEachKindOfWrongCopy(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func(*Copy)
		behind bool // and so worth waiting for
	}{
		"lost":            {func(c *Copy) { c.Entries = c.Entries[1:] }, true},
		"doubled":         {func(c *Copy) { c.Entries = append(c.Entries, c.Entries[1]) }, false},
		"deleted is back": {func(c *Copy) { c.Entries = append(c.Entries, Entry{Token: 6, UID: 9}) }, true},
		"another UID":     {func(c *Copy) { c.Entries[1].UID = 9 }, true},
		"flag lost":       {func(c *Copy) { c.Entries[0].Flags = Seen }, true},
		"not moved":       {func(c *Copy) { c.Entries[1].Folder = Inbox }, true},
		"UIDVALIDITY":     {func(c *Copy) { c.UIDValidity[Archive]++ }, true},
	} {
		for side := range 2 {
			l, copies := converged()
			c.spoil(&copies[side])
			if err := l.Check(0, copies); err == nil || errors.Is(err, ErrBehind) != c.behind {
				t.Errorf("%s on side %d: %v", name, side, err)
			}
		}
	}
}

func TestAnAgreedUIDMustNotChange(t *testing.T) {
	l, copies := converged()
	if err := l.Check(0, copies); err != nil {
		t.Fatal(err)
	}
	copies[0].Entries[0].UID, copies[1].Entries[0].UID = 9, 9
	if err := l.Check(0, copies); err == nil || errors.Is(err, ErrBehind) {
		t.Errorf("renumbered on both sides: %v", err)
	}
}

// converged returns a tally with a flagged, a moved and a deleted message, and two right copies.
func converged() (*Tally, [2]Copy) {
	l := New(1, 1000, 1)
	flagged, moved, deleted := l.Add(0, Normal), l.Add(0, Small), l.Add(0, Normal)
	l.Flag(0, flagged, Seen)
	l.Flag(0, flagged, Flagged)
	l.Move(0, moved, Archive)
	l.Delete(0, deleted, deleted)
	right := []Entry{{Token: flagged, UID: 1, Flags: Seen | Flagged}, {Token: moved, UID: 1, Folder: Archive}}
	return l, [2]Copy{{Entries: right}, {Entries: slices.Clone(right)}}
}
