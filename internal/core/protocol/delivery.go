package protocol

import "twinbox.dev/twinbox/internal/core/mailbox"

// AdmitDelivery is Admit for an MTA's mail, whose body has been pushed to the peer already. file returns its refusal, if any.
// After merge.ErrBehind, a call ToLearn of the same command must be admitted before it is tried again.
func (a *Account) AdmitDelivery(c *Call, id mailbox.ID, alias string, file func() error) {
	var refusal error
	seq := a.Ledger.Seq
	if c.began == 0 { // only at first, as the scripts go by what they read then
		c.delivers = true
		c.informed = a.way(&Call{Command: &Command{delivers: true}, Need: ToLearn}) != waiting
	}
	a.Admit(c, func() {
		a.Rules.Behind = !c.informed
		refusal = file()
		a.Rules.Behind = false
		c.retry = a.Ledger.Seq == seq && (a.Rules.Delivered(id) != nil || a.Rules.Retry(id, alias) != nil)
	})
	if refusal == nil && !c.retry {
		c.slip = slipFor(a, c, seq)
		a.slip = c.slip
	}
	c.copyPutOff = refusal == nil && (a.peerKeepsUp(c) || c.slip != nil)
	if c.copyPutOff {
		a.countOnPeer()
	}
}

// Retry reports whether a delivery had been made before, and so changed nothing.
func (c *Call) Retry() bool { return c.retry }

// Unheard reports whether a call ToLearn has gone on without the peer.
func (c *Call) Unheard() bool { return c.way == delivering }
