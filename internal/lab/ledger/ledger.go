// Package ledger records what a benchmark has put in each mailbox, and checks
// that both sides of a pair hold exactly that. It keeps 16 bytes a message.
package ledger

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

// A Ledger is safe for concurrent use. Accounts are numbered from zero.
type Ledger struct {
	sources  [2]*mail.Source // by Size
	issued   atomic.Uint64
	accounts []account
}

type account struct {
	mu      sync.Mutex
	entries []Entry // by token
}

// New returns an empty ledger, whose normal mail has the given mean size.
func New(seed uint64, mean, accounts int) *Ledger {
	return &Ledger{
		sources:  [2]*mail.Source{Normal: mail.NewSource(seed, mean), Small: mail.NewSource(seed, smallMean)},
		accounts: make([]account, accounts),
	}
}

// Accounts says how many there are.
func (l *Ledger) Accounts() int { return len(l.accounts) }

// Source returns the source that makes a token's message.
func (l *Ledger) Source(t mail.Token) *mail.Source { return l.sources[SizeOf(t)] }

// Add records a new message in an account's inbox. Tokens only ever rise.
func (l *Ledger) Add(account int, size Size) mail.Token {
	a := &l.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	t := mail.Token(l.issued.Add(1)<<1) | mail.Token(size)
	a.entries = append(a.entries, Entry{Token: t})
	return t
}

// Latest returns a token that is below every future one, and not below any past one.
func (l *Ledger) Latest() mail.Token { return mail.Token(l.issued.Load()<<1 | 1) }

// Entries returns a copy of an account's entries, oldest first.
func (l *Ledger) Entries(account int) []Entry {
	a := &l.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.entries)
}

// Flag records that a message has gained flags.
func (l *Ledger) Flag(account int, t mail.Token, flags Flags) {
	l.change(account, t, func(e *Entry) { e.Flags |= flags })
}

// Move records a move, which gives the message a new UID.
func (l *Ledger) Move(account int, t mail.Token, to Folder) {
	l.change(account, t, func(e *Entry) { e.Folder, e.UID = to, 0 })
}

// Delete records the deletion of the messages from first to last.
func (l *Ledger) Delete(account int, first, last mail.Token) {
	a := &l.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	a.entries = slices.DeleteFunc(a.entries, func(e Entry) bool { return first <= e.Token && e.Token <= last })
}

// change does nothing to a message that has been deleted.
func (l *Ledger) change(account int, t mail.Token, f func(*Entry)) {
	a := &l.accounts[account]
	a.mu.Lock()
	defer a.mu.Unlock()
	if i, ok := find(a.entries, t); ok {
		f(&a.entries[i])
	}
}

func find(entries []Entry, t mail.Token) (int, bool) {
	return slices.BinarySearchFunc(entries, t, func(e Entry, t mail.Token) int { return cmp.Compare(e.Token, t) })
}
