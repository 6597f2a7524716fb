// Package openfiles divides the process's limit on open files, so that nothing which clients can make
// it hold leaves the metadata or the link without one (journal/open-files.md).
package openfiles

import (
	"errors"
	"math"
	"sync"
	"syscall"
	"time"
)

// A Use is what a file is held for.
type Use int

const (
	Client Use = iota // a connection for IMAP, POP3 or ManageSieve
	MTA               // a connection for LMTP, or for Postfix's questions
	Body              // a message that a client is reading or sending
	uses
)

// A Budget counts the files that are held. It is safe for concurrent use.
type Budget struct {
	// Limit is the process's. Clients never get the Reserve: an eighth of it is kept for each other Use, and the rest is for none of them.
	Limit, Reserve int

	mu     sync.Mutex
	held   [uses]int
	bodies map[string]int // by account
	freed  chan struct{}  // has a token after a release
}

// Process is this process's budget.
var Process = func() *Budget {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // or there is no limit that we can know of
	return New(int(min(uint64(files.Cur), math.MaxInt32)))
}()

// New returns the budget for a limit.
func New(limit int) *Budget {
	return &Budget{Limit: limit, Reserve: max(limit/25, min(limit/2, 800)), bodies: map[string]int{}, freed: make(chan struct{}, 1)}
}

// Clients is the most that can be connected.
func (b *Budget) Clients() int { return b.Limit - b.Reserve }

// Tables is how many files the metadata may keep open. That leaves some for the link, logs and segments being written.
func (b *Budget) Tables() int { return min(1000, b.Reserve*9/16) }

// Room is how many more could be taken now.
func (b *Budget) Room(use Use) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.room(use)
}

func (b *Budget) room(use Use) int {
	kept := b.Reserve / 8
	room := b.Clients() + 2*kept
	for other, held := range b.held {
		if Use(other) != use && Use(other) != Client {
			held = max(held, kept)
		}
		room -= held
	}
	return room
}

// Take counts a file until release is first called. It returns nil if there is no room.
func (b *Budget) Take(use Use) (release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.room(use) <= 0 {
		return nil
	}
	b.held[use]++
	return sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.held[use]--
		select {
		case b.freed <- struct{}{}:
		default:
		}
	})
}

// TakeWithin is Take for a file that is about to be released.
func (b *Budget) TakeWithin(use Use, patience time.Duration) (release func()) {
	late := time.After(patience)
	for release == nil {
		select {
		case <-b.freed:
			release = b.Take(use)
		case <-late:
			return b.Take(use)
		}
	}
	return release
}

// An account leaves others so many times the files that it holds for messages.
const leftToOthers = 3

// ErrTransfers is TakeBody's refusal.
var ErrTransfers = errors.New("too many messages are being downloaded or uploaded at once; raise the limit on open files")

// TakeBody is Take for a message that an account's client may keep open for as long as it likes.
func (b *Budget) TakeBody(account string) (release func(), _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.room(Body) <= leftToOthers*b.bodies[account] {
		return nil, ErrTransfers
	}
	b.held[Body]++
	b.bodies[account]++
	return sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.held[Body]--
		b.bodies[account]--
		if b.bodies[account] == 0 {
			delete(b.bodies, account)
		}
	}), nil
}
