package protocol

import "twinbox.dev/twinbox/internal/core/mailbox"

// AnnouncePost begins the sending of a post, or returns nil if that is not this side's to send.
// A retry may be making the same post on the peer, and each is its maker's until the two facts have met.
// So the call that it returns must be confirmed, as a delivery's is, and only then does a call ToLearn decide.
func (a *Account) AnnouncePost(id mailbox.ID) *Call {
	if a.Rules.DuePost(id) == nil {
		return nil
	}
	c := &Call{Command: new(Command), Need: ToDeliver}
	a.Admit(c, func() {})
	return c
}
