package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrNameInUse means that a removed account can't be restored.
var ErrNameInUse = errors.New("the name belongs to another account now: remove that one first, or take the old mail out with `twinbox export --key`")

// ErrRenameUnheard means that a name can't go to another account yet.
var ErrRenameUnheard = errors.New("its last owner was renamed or removed, and a side that has not heard of that would give it the new owner's mail: " +
	"try again when `twinbox status` says that the sides are linked and have caught up")

// Removed is an account that a command has removed. Its mail is out of every client's reach, and
// can be restored until it is erased. The record stays for good, so that its key is never used again.
type Removed struct {
	Name     string    `json:"name"`
	Key      string    `json:"key"`
	At       time.Time `json:"at"` // of the removal, or else of the latest erasure
	Erased   bool      `json:"erased,omitempty"`
	ErasedBy string    `json:"erased_by,omitempty"` // for the log
	Reused   time.Time `json:"reused,omitzero"`     // when its name went to another account
	// Password is the stored one, if a lone side has kept it for a restore.
	Password string `json:"-"`
	// Added is the date of its `account add`, if a lone side knows that and could restore it.
	Added time.Time `json:"-"`
	Notes
}

// Notes is what the servers have found out about a removed account, and done.
type Notes struct {
	// Next is the first generation whose UIDVALIDITYs are above all that the account has had.
	// It is noted only once both sides have heard of the removal or the rename.
	Next int `json:"next,omitempty"`
	// Emptied says that both sides have deleted its mail.
	Emptied bool `json:"emptied,omitempty"`
	// Seen is when the servers first saw the removal, by the later of their clocks. These are in Unix nanoseconds.
	Seen int64 `json:"seen,omitempty"`
	// Stray is the date of the last message that may be the next owner's, and Warned is the record's At when that was found.
	Stray  int64 `json:"stray,omitempty"`
	Warned int64 `json:"warned,omitempty"`
	// Unheard is, for a side that missed the name's going to its next owner, when it lost touch, by its own clock.
	Unheard [2]int64 `json:"unheard,omitzero"`
	// Late is the stamp of the last mail from a late disk that has been looked at.
	Late uint64 `json:"late,omitempty"`
}

// SinceEver is an Unheard by which all mail counts.
var SinceEver = [2]int64{1, 1}

// With returns what two notes on one removal come to, in either order. Emptied is left as it is, as it speaks of one erasure.
func (n Notes) With(o Notes) Notes {
	n.Next, n.Seen, n.Late = max(n.Next, o.Next), max(n.Seen, o.Seen), max(n.Late, o.Late)
	for side, since := range o.Unheard {
		if since != 0 && (n.Unheard[side] == 0 || since < n.Unheard[side]) {
			n.Unheard[side] = since
		}
	}
	if cmp.Or(cmp.Compare(n.Stray, o.Stray), cmp.Compare(n.Warned, o.Warned)) < 0 {
		n.Stray, n.Warned = o.Stray, o.Warned
	}
	return n
}

// NextKey returns the key for a new owner of a name, given all who had it before.
func NextKey(name string, former []Removed) string {
	generation := 0
	for _, r := range former {
		generation = max(generation, Generation(r.Key)+1, r.Next)
	}
	return KeyOf(name, generation)
}

// CheckRename says if an account can't take a name, given those who had that before.
func CheckRename(key, name string, former []Removed) error {
	former = slices.DeleteFunc(slices.Clone(former), func(r Removed) bool { return r.Key == key })
	if Generation(NextKey(name, former)) > Generation(key) {
		return fmt.Errorf("%s has had another owner, whose UIDVALIDITYs this account may share, so that clients would mix up their mail: "+
			"add %[1]s as a new account, and copy the mail to it with an IMAP client", name)
	}
	return cmp.Or(checkName(name), checkSpelling(name))
}
