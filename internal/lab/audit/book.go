// Package audit puts load on a fleet's pairs, keeps every change that they acknowledge and every UID that they show, and checks
// the pairs against that afterwards. Unlike package tally, it expects faults: a change that got no answer may be made or not.
package audit

import (
	"fmt"
	"hash/fnv"
	"sync"

	"twinbox.dev/twinbox/internal/lab/mail"
)

// A fate is what clients have been told of a message. It only rises.
type fate uint8

const (
	sent fate = iota // and not acknowledged
	delivered
	flagged
	doomed // its deletion may or may not have been carried out
	expunged
)

// A number is what a client caches a message under.
type number struct{ Validity, UID uint32 }

// A Book is the ledger of one pair. It is safe for concurrent use, and can be saved with package gob while at rest.
type Book struct {
	Pair     string
	Seed     uint64
	Mean     int // of its mail's sizes
	Accounts []Account
	// Wrong has each answer that showed another message than it should have, or a damaged one.
	Wrong []string

	mu     sync.Mutex
	source *mail.Source
}

// An Account is one INBOX.
type Account struct {
	Name  string
	Fates []fate            // by the order of sending
	Shown map[number]uint32 // an index of Fates
}

// Begin opens a new book, for accounts that are empty and have the lab's password.
func (b *Book) Begin(pair string, users []string, seed uint64, mean int) {
	b.Pair, b.Seed, b.Mean = pair, seed, mean
	for _, name := range users {
		b.Accounts = append(b.Accounts, Account{Name: name})
	}
}

// sources are large, so books share them.
var sources sync.Map

func (b *Book) mail() *mail.Source {
	b.mu.Lock()
	defer b.mu.Unlock()
	if key := [2]uint64{b.Seed, uint64(b.Mean)}; b.source == nil {
		shared, _ := sources.LoadOrStore(key, sync.OnceValue(func() *mail.Source { return mail.NewSource(b.Seed, b.Mean) }))
		b.source = shared.(func() *mail.Source)()
	}
	return b.source
}

// token tells one account's mail from another's.
func (a *Account) token(index uint32) mail.Token {
	name := fnv.New32()
	name.Write([]byte(a.Name))
	return mail.Token(name.Sum32())<<32 | mail.Token(index)
}

// compose enters a new message.
func (b *Book) compose(a *Account) (index uint32, message []byte) {
	b.mu.Lock()
	index = uint32(len(a.Fates))
	a.Fates = append(a.Fates, sent)
	b.mu.Unlock()
	return index, b.mail().Message(a.token(index))
}

func (b *Book) note(a *Account, index uint32, f fate) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a.Fates[index] = max(a.Fates[index], f)
}

// see enters what a server has shown under a number: a whole message, or its Message-ID. It reports false if that is nobody's here.
func (b *Book) see(a *Account, server string, n number, text []byte, whole bool) (index uint32, ours bool) {
	token, _ := mail.TokenOf(text)
	var damage error
	if whole {
		_, damage = b.mail().Check(text)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	wrong := func(what any) {
		b.Wrong = append(b.Wrong, fmt.Sprintf("%s showed %s UID %d of %d: %v", server, a.Name, n.UID, n.Validity, what))
	}
	index = uint32(token)
	if int(index) >= len(a.Fates) || a.token(index) != token {
		wrong("a message that it was never sent")
		return 0, false
	}
	if was, known := a.Shown[n]; known && was != index {
		wrong(fmt.Sprintf("message %d, where message %d had been", index, was))
	} else if damage != nil {
		wrong(damage)
	}
	if a.Shown == nil {
		a.Shown = map[number]uint32{}
	}
	a.Shown[n] = index
	return index, true
}
