package protocol

import "twinbox.dev/twinbox/internal/core/mailbox"

// AdmitDelivery is Admit for an MTA's mail, whose body has been pushed to the peer already. file returns its refusal, if any.
func (a *Account) AdmitDelivery(c *Call, id mailbox.ID, alias string, file func() error) {
	var refusal error
	seq := a.Ledger.Seq
	a.Admit(c, func() {
		refusal = file()
		c.retry = a.Ledger.Seq == seq && (a.Rules.Delivered(id) != nil || a.Rules.Retry(id, alias) != nil)
	})
	c.copyPutOff = refusal == nil && a.peerKeepsUp(c)
	if c.copyPutOff {
		a.countOnPeer(c)
	}
}

// Retry reports whether a delivery had been made before, and so changed nothing.
func (c *Call) Retry() bool { return c.retry }
