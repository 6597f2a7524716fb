// Package merge holds the rules: how clients' commands become facts, how two sides'
// facts merge, how facts become views, and how two views become one again.
//
// Start with join.go, which has the promotion rule. testdata has a scenario for each rule.
package merge

import (
	"encoding/binary"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Self is what the rules need to know of the server, at this moment.
type Self struct {
	Side  mailbox.Side
	Epoch uint64 // the random id of this start
	Base  uint32 // the pair's first UIDVALIDITY; 0 until the pair is formed
	Now   time.Time
	Age   ledger.Age
	// RetryWindow is how long after a delivery the MTA may repeat it.
	RetryWindow ledger.Age
	Births
}

// Account is one side's copy of an account.
type Account struct {
	*ledger.Ledger
	Self Self
	// Alone says that clients are being served without the peer's consent. Opening
	// a folder then numbers its new mail, and marks it as served alone.
	Alone bool
}

// stamp returns a stamp above every one that this account has made or heard of. It leaves room between them for justAbove.
func (a *Account) stamp() mailbox.Stamp {
	tick := max(mailbox.Stamp(max(a.Self.Now.UnixMicro(), 0)), a.Clock>>1+2)
	a.Clock = tick<<1 | mailbox.Stamp(a.Self.Side)
	return a.Clock
}

// justAbove returns the stamp for a change that no client asked for. It is the least
// that will do, as a client's change that we haven't heard of must win.
func (a *Account) justAbove(old mailbox.Stamp) mailbox.Stamp {
	a.Clock = max(a.Clock, old+1)
	return old + 1
}

// newID returns an identity for the message that the next change creates.
func (a *Account) newID() (id mailbox.ID) {
	binary.BigEndian.PutUint64(id[:], a.Self.Epoch)
	binary.BigEndian.PutUint64(id[8:], a.Seq+1)
	return id
}

// origin says who made a change. Both kinds take the same path to disk.
type origin bool

const (
	ours   origin = true
	theirs origin = false
)

func (a *Account) log(ch ledger.Change, from origin) {
	if ch.Own = bool(from); ch.Own {
		ch.Epoch = a.Self.Epoch
	}
	a.Append(ch, a.Self.Now.Unix())
}

func (a *Account) recordMessage(fact mailbox.Message, creates bool, from origin) *ledger.Message {
	ch := ledger.Change{Message: fact.ID, Creates: creates, Deletes: fact.Gone}
	if old := a.Message(fact.ID); old != nil {
		if !old.Gone {
			ch.From, ch.Moves = old.Folder, !fact.Gone && fact.Moved != old.Moved
		}
		fact.Pinned = fact.Pinned || old.Pinned
	} else if fact.Delivered && a.wary() > 0 {
		fact.Pinned = true
	}
	m := a.PutFact(fact, a.Self.Age)
	if !m.Gone {
		ch.To, ch.Size = m.Folder, m.Size
	}
	a.log(ch, from)
	return m
}

func (a *Account) recordFolder(fact mailbox.Folder, from origin) {
	f := a.Folder(fact.ID)
	f.Fact = fact
	a.PutFolder(f)
	a.Counter = max(a.Counter, fact.FirstValidity)
	a.TreeStale = true
	a.log(ledger.Change{Folder: &fact}, from)
}

func (a *Account) recordName(fact mailbox.Name, from origin) {
	n := a.Name(fact.Name)
	n.Fact = fact
	a.PutName(n)
	a.Counter = max(a.Counter, fact.Highest.Validity)
	a.TreeStale = true
	a.log(ledger.Change{Name: &fact}, from)
}

// Open returns the folder that a session has selected, ready to be shown.
func (a *Account) Open(ref mailbox.Ref) (*ledger.Folder, error) {
	a.showTree()
	f := a.Folder(ref.Folder)
	if f.Name != "" && f.Validity == ref.Validity {
		a.showFolder(f)
	}
	if f.Name == "" || f.Validity != ref.Validity { // showing it may have used up its numbers
		return nil, mailbox.ErrGone
	}
	return f, nil
}

// OpenName returns the folder of a name, ready to be shown.
func (a *Account) OpenName(name string) (*ledger.Folder, error) {
	f, err := a.target(name)
	if err == nil {
		a.showFolder(f)
	}
	return f, err
}

// target returns the folder of a name, for a command that shows none of its numbers.
func (a *Account) target(name string) (*ledger.Folder, error) {
	a.showTree()
	if f := a.Lookup(name); f != nil {
		return f, nil
	}
	return nil, mailbox.ErrNoFolder
}

// Tree returns the folders that clients see.
func (a *Account) Tree() []*ledger.Folder {
	a.showTree()
	var shown []*ledger.Folder
	for _, f := range a.Folders() {
		if f.Name != "" {
			shown = append(shown, f)
		}
	}
	return shown
}

func (a *Account) showTree() {
	if a.Alone {
		a.publishTree()
	}
}

// showFolder numbers on first sight: mail that nobody has looked at has no number to lose.
func (a *Account) showFolder(f *ledger.Folder) {
	if !a.Alone {
		return
	}
	if max(f.Published, a.Covered) < a.Seq {
		a.publish(f, a.pending(f))
		f.Published = a.Seq
		a.PutFolder(f)
	}
	a.markServed(f)
}

func (a *Account) markServed(f *ledger.Folder) {
	if f.Served != f.ModSeq {
		f.Served = f.ModSeq
		a.Touch(f)
	}
}
