package protocol

// What is acknowledged must be stored twice. A peer that keeps up will have stored a change before its answer,
// so the copy for the outbox is put off, and gets no sync of its own. If the peer then hasn't, OwesCopy says so.

// peerKeepsUp reports whether a call's change is likely to be on the peer's disk, bodies too, by the time of its answer.
func (a *Account) peerKeepsUp(c *Call) bool {
	prompt := c.onBoth && a.place.now < a.place.overdue && !a.place.silent
	hasBodies := a.peer.Whole || a.Ledger.PeerMisses().Messages == 0
	return prompt && hasBodies
}

// countOnPeer puts off the copy of all that the step has logged.
func (a *Account) countOnPeer() { a.copyPutOff, a.uncopied = true, a.Ledger.Own }

// OwesCopy reports whether a call that Confirm lets answer must first wait for one more sync, which covers the copies that were put off.
// A retry always must: the first attempt's copy may be among those, and it may have brought a body that this side had lost.
func (c *Call) OwesCopy() bool { return c.retry || c.copyPutOff && !c.stored }
