package protocol

import "twinbox.dev/twinbox/internal/core/mailbox"

// AdmitDelivery is Admit for an MTA's mail, whose body has been pushed to the peer already. file returns its refusal, if any.
//
// What is acknowledged must be stored twice. A peer that keeps up will have stored this before the answer, so the
// copy for the outbox gets no sync of its own. If the peer then hasn't, OwesCopy says so.
func (a *Account) AdmitDelivery(c *Call, id mailbox.ID, alias string, file func() error) {
	var refusal error
	seq := a.Ledger.Seq
	a.Admit(c, func() { refusal = file() })
	c.retry = a.Ledger.Seq == seq && (a.Rules.Delivered(id) != nil || a.Rules.Retry(id, alias) != nil)
	keepsUp := c.onBoth && a.place.now < a.place.overdue
	hasBodies := a.peer.Whole || a.Ledger.PeerMisses().Messages == 0
	c.copyPutOff = refusal == nil && keepsUp && hasBodies
	a.copyPutOff = c.copyPutOff
}

// Retry reports whether a delivery had been made before, and so changed nothing.
func (c *Call) Retry() bool { return c.retry }

// OwesCopy reports whether a call that Confirm lets answer must first wait for one more sync, which covers the copies that were put off.
// A retry always must: the first attempt's copy may be among those, and it may have brought a body that this side had lost.
func (c *Call) OwesCopy() bool { return c.retry || c.copyPutOff && !c.stored }
