package tally

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// ErrBehind marks a difference that replication could still put right. No
// other difference is excusable, even for a moment.
var ErrBehind = errors.New("not converged")

// A Copy is an account as one side shows it.
type Copy struct {
	UIDValidity [2]uint32 // by Folder
	Entries     []Entry
}

// Read fetches all of an account over a session that has logged in, and checks
// every byte of every message. It changes nothing.
func (y *Tally) Read(c *client.IMAP, account int) (Copy, error) {
	folders := []Folder{Inbox}
	if slices.ContainsFunc(y.Entries(account), func(e Entry) bool { return e.Folder == Archive }) {
		folders = append(folders, Archive)
	}
	for _, folder := range folders {
		c.Send("EXAMINE %v", folder)
		c.Send("UID FETCH 1:* (FLAGS BODY.PEEK[])")
	}
	var held Copy
	for _, folder := range folders {
		opened, err := c.Wait()
		if err != nil {
			return held, fmt.Errorf("%w: opening %v: %w", ErrBehind, folder, err)
		}
		held.UIDValidity[folder] = opened.Folder().UIDValidity
		var damage error
		_, err = c.WaitEach(func(r client.Response) {
			if m := r.Message(); r.Kind == "FETCH" && m.Body != nil {
				t, _ := mail.TokenOf(m.Body)
				if _, err := y.Source(t).Check(m.Body); err != nil {
					damage = fmt.Errorf("%v, UID %d: %w", folder, m.UID, err)
				}
				held.Entries = append(held.Entries, Entry{Token: t, UID: m.UID, Folder: folder, Flags: ParseFlags(m.Flags)})
			}
		})
		if err := cmp.Or(damage, err); err != nil {
			return held, err
		}
	}
	return held, nil
}

// Check returns an error unless both sides hold what was recorded for an
// account, once each and under the same UIDs, which it then remembers.
func (y *Tally) Check(account int, copies [2]Copy) error {
	want := y.Entries(account)
	for side, held := range copies {
		slices.SortFunc(held.Entries, func(x, y Entry) int { return cmp.Compare(x.Token, y.Token) })
		if err := compare(want, held.Entries); err != nil {
			return fmt.Errorf("side %v: %w", wire.Side(side), err)
		}
	}
	a, b := copies[wire.A], copies[wire.B]
	if a.UIDValidity != b.UIDValidity {
		return fmt.Errorf("%w: UIDVALIDITY is %v on a and %v on b", ErrBehind, a.UIDValidity, b.UIDValidity)
	}
	for i, e := range a.Entries {
		if other := b.Entries[i].UID; e.UID != other {
			return fmt.Errorf("%w: message %d is UID %d on a and %d on b", ErrBehind, e.Token, e.UID, other)
		}
	}
	for _, e := range a.Entries {
		y.change(account, e.Token, func(recorded *Entry) { recorded.UID = e.UID })
	}
	return nil
}

// compare takes both lists in the order of their tokens.
func compare(want, held []Entry) error {
	for i, h := range held {
		at, known := find(want, h.Token)
		switch {
		case i > 0 && held[i-1].Token == h.Token:
			return fmt.Errorf("message %d is there twice: %v UID %d, and %v UID %d", h.Token, held[i-1].Folder, held[i-1].UID, h.Folder, h.UID)
		case !known:
			return fmt.Errorf("%w: %v UID %d is message %d, which was deleted or is someone else's", ErrBehind, h.Folder, h.UID, h.Token)
		case h.Folder != want[at].Folder:
			return fmt.Errorf("%w: message %d is in %v, not %v", ErrBehind, h.Token, h.Folder, want[at].Folder)
		case h.Flags != want[at].Flags:
			return fmt.Errorf("%w: message %d has flags %v, not %v", ErrBehind, h.Token, h.Flags.Names(), want[at].Flags.Names())
		case want[at].UID != 0 && h.UID != want[at].UID:
			return fmt.Errorf("message %d was UID %d on both sides, and is now %d", h.Token, want[at].UID, h.UID)
		}
	}
	for _, w := range want {
		if _, there := find(held, w.Token); !there {
			return fmt.Errorf("%w: %d of %d messages are missing, such as %d", ErrBehind, len(want)-len(held), len(want), w.Token)
		}
	}
	return nil
}

// Names returns the flags as IMAP writes them.
func (f Flags) Names() []string {
	var names []string
	for bit, name := range []string{`\Seen`, `\Flagged`, "other"} {
		if f&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// ParseFlags undoes Names.
func ParseFlags(names []string) Flags {
	var flags Flags
	for _, name := range names {
		if bit := slices.Index((Seen | Flagged).Names(), name); bit >= 0 {
			flags |= 1 << bit
		} else {
			flags |= Other
		}
	}
	return flags
}
