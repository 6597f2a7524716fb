package node

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Usage returns what the account with a key holds on this disk. It shows nothing, and so never waits for the peer.
func (n *Node) Usage(key string) (used mailbox.Usage, err error) {
	err = n.Peek(key, func(l *ledger.Ledger) { used = (&merge.Account{Ledger: l}).Usage() })
	return used, err
}

// LostIn returns the messages that a folder hides, as this side has no sound copy. It shows nothing either.
func (n *Node) LostIn(key, folder string) (entries []mailbox.Entry, err error) {
	err = n.Peek(key, func(l *ledger.Ledger) {
		entries = (&merge.Account{Ledger: l, Stance: merge.Joined}).HiddenIn(l.Lookup(folder))
	})
	return entries, err
}

// InStep reports whether the sides are linked, and have caught up with each other.
func (n *Node) InStep() bool {
	s := n.Status()
	return s.Linked && s.CaughtUp && !s.Rebuilding
}
