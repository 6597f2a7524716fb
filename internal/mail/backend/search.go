package backend

import "twinbox.dev/twinbox/internal/mail/message"

// An Inquiry is a question for an account's search index.
type Inquiry struct {
	message.Term
	Turn Turn
	// Passing says that this search is no reason to begin an index, as it goes through every account.
	Passing bool
}

// A Turn keeps long work within an account's share of the cores.
type Turn interface {
	// Work returns when the work may go on. After an error it must not.
	Work() error
	// BeginIO comes before anything that may wait, and Work after it.
	BeginIO()
	// Rest is BeginIO for a wait that may be long.
	Rest()
}

// Unpaced is a turn that never waits.
var Unpaced Turn = unpaced{}

type unpaced struct{}

func (unpaced) Work() error { return nil }
func (unpaced) BeginIO()    {}
func (unpaced) Rest()       {}
