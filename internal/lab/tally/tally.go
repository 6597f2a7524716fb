// Package tally records what a benchmark has put in each mailbox, and checks
// that both sides of a pair hold exactly that. It keeps 16 bytes a message.
package tally

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/lab/mail"
)

// smallMean is the mean size of mail that is there only to be counted.
const smallMean = 1 << 10

// A Size is one of the two kinds of mail. It is the lowest bit of a token.
type Size uint8

// The kinds of mail.
const (
	Normal Size = iota
	Small
)

// SizeOf says which kind a message is.
func SizeOf(t mail.Token) Size { return Size(t & 1) }

// A Folder is one of the two that benchmarks use.
type Folder uint8

// The folders.
const (
	Inbox Folder = iota
	Archive
)

func (f Folder) String() string { return [...]string{"INBOX", "Archive"}[f] }

// Flags is a set of IMAP flags.
type Flags uint8

// The flags that benchmarks set. Any other one reads as Other.
const (
	Seen Flags = 1 << iota
	Flagged
	Other
)

// An Entry is a message that should exist.
type Entry struct {
	Token  mail.Token
	UID    uint32 // on both sides, once a check has passed; it must not change after that
	Folder Folder
	Flags  Flags
}

// A Tally is safe for concurrent use. Accounts are numbered from zero.
type Tally struct {
	sources  [2]*mail.Source // by Size
	issued   atomic.Uint64
	accounts []account
}

type account struct {
	mu      sync.Mutex
	entries []Entry // by token
}

// New returns an empty tally, whose normal mail has the given mean size.
func New(seed uint64, mean, accounts int) *Tally {
	return &Tally{
		sources:  [2]*mail.Source{Normal: mail.NewSource(seed, mean), Small: mail.NewSource(seed, smallMean)},
		accounts: make([]account, accounts),
	}
}

// Accounts says how many there are.
func (y *Tally) Accounts() int { return len(y.accounts) }

// Source returns the source that makes a token's message.
func (y *Tally) Source(t mail.Token) *mail.Source { return y.sources[SizeOf(t)] }

// Add records a new message in an account's inbox. Tokens only ever rise.
func (y *Tally) Add(account int, size Size) mail.Token {
	a := &y.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	t := mail.Token(y.issued.Add(1)<<1) | mail.Token(size)
	a.entries = append(a.entries, Entry{Token: t})
	return t
}

// Latest returns a token that is below every future one, and not below any past one.
func (y *Tally) Latest() mail.Token { return mail.Token(y.issued.Load()<<1 | 1) }

// Entries returns a copy of an account's entries, oldest first.
func (y *Tally) Entries(account int) []Entry {
	a := &y.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.entries)
}

// Entry returns a message's, unless it has been deleted.
func (y *Tally) Entry(account int, t mail.Token) (found Entry, there bool) {
	y.change(account, t, func(e *Entry) { found, there = *e, true })
	return found, there
}

// Restore takes back whatever has been recorded of a message since it had this entry.
func (y *Tally) Restore(account int, e Entry) {
	a := &y.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	if i, there := find(a.entries, e.Token); there {
		a.entries[i] = e
	} else {
		a.entries = slices.Insert(a.entries, i, e)
	}
}

// Flag records that a message has gained flags.
func (y *Tally) Flag(account int, t mail.Token, flags Flags) {
	y.change(account, t, func(e *Entry) { e.Flags |= flags })
}

// Move records a move, which gives the message a new UID.
func (y *Tally) Move(account int, t mail.Token, to Folder) {
	y.change(account, t, func(e *Entry) { e.Folder, e.UID = to, 0 })
}

// Delete records the deletion of the messages from first to last.
func (y *Tally) Delete(account int, first, last mail.Token) {
	a := &y.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	a.entries = slices.DeleteFunc(a.entries, func(e Entry) bool { return first <= e.Token && e.Token <= last })
}

// change does nothing to a message that has been deleted.
func (y *Tally) change(account int, t mail.Token, f func(*Entry)) {
	a := &y.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	if i, ok := find(a.entries, t); ok {
		f(&a.entries[i])
	}
}

func find(entries []Entry, t mail.Token) (int, bool) {
	return slices.BinarySearchFunc(entries, t, func(e Entry, t mail.Token) int { return cmp.Compare(e.Token, t) })
}
