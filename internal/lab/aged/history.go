// Package aged makes data folders that look years old. Over LMTP that would take as many CPU hours as
// it took the servers, so it runs their ledger, metadata store and body store in one process, with no peer.
package aged

import (
	"cmp"
	"math"

	"twinbox.dev/twinbox/internal/lab/mail"
)

// meanSize gives messages of a header and one line.
const meanSize = 1

// Of each month's mail, users delete one message in deleteEvery during the next, and read one in readEvery.
const deleteEvery, readEvery = 6, 5

// History says what a store has been through. All that it holds follows from this, so it can be checked with no record.
type History struct {
	Seed     uint64
	Months   int
	Accounts int
	Messages int  // that are left in all, roughly
	Large    int  // of them in account 0, if that is more than the others have
	Mean     int  // bytes in a message; by default it is a header and one line
	Uneven   bool // a few accounts hold much of the mail
	Deep     int  // so many accounts, the last, hold Depth messages each
	Depth    int
}

// Source makes the messages.
func (h History) Source() *mail.Source { return mail.NewSource(h.Seed, cmp.Or(h.Mean, meanSize)) }

// Holds returns how many messages an account's INBOX has.
func (h History) Holds(account int) int {
	messages, accounts := h.Messages-h.Deep*h.Depth, h.Accounts-h.Deep
	switch {
	case account >= accounts:
		return h.Depth
	case h.Large <= 0:
		return h.portion(messages, accounts, account)
	case account == 0:
		return h.Large
	}
	return h.portion(messages-h.Large, accounts-1, account-1)
}

// portion divides messages among accounts. If they are uneven, half go equally, and half fall off with the root of the rank.
func (h History) portion(messages, accounts, rank int) int {
	if !h.Uneven {
		return messages / accounts
	}
	before := func(rank int) int { return int(float64(messages/2) * math.Sqrt(float64(rank)/float64(accounts))) }
	return messages/2/accounts + before(rank+1) - before(rank)
}

// Token returns the message that has a place in an account's INBOX, counting from 0.
func (h History) Token(account, place int) mail.Token { return token(account, ordinal(place)) }

// Seen reports whether that message has been read.
func (h History) Seen(place int) bool { return ordinal(place)%readEvery == 0 }

// ordinal returns how many messages were delivered before the one that now has a place.
func ordinal(place int) int { return place + place/(deleteEvery-1) + 1 }

func deleted(ordinal int) bool { return ordinal%deleteEvery == 0 }

// token is above any that a benchmark gives its own mail.
func token(account, ordinal int) mail.Token { return mail.Token(account+1)<<32 | mail.Token(ordinal) }

// delivered returns how many messages an account had got when a month began.
func (h History) delivered(account, month int) int {
	return (ordinal(h.Holds(account)-1) + 1) * min(max(month, 0), h.Months) / h.Months
}
