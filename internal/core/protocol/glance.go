package protocol

// Most commands of a session find nothing new. If each made its account join at once, a peer's return would start as many urgent joins as
// there are sessions, and all would wait for each other. So while the peer has nothing to tell, a look first tries a glance: it is shown
// a folder only as it is agreed, or as it was shown under a mark that the peer has yet to hear of. That puts no UID at risk that wasn't,
// writes nothing, and leaves the join to the catch-up. A look that would find anything else asks for the join, as ever.

// mayGlance reports whether a call that would have to wait for the election may try that.
func (c *Call) mayGlance(a *Account) bool {
	p, l := &a.place, a.Ledger
	onlyLooks := c.Need == ToLook && c.changed == 0 && !c.foundNews
	if !onlyLooks || !p.offRoll || !p.quiet() || a.spoken || a.progress() != a.began {
		return false
	}
	// A side that is alone hides mail whose body it lacks, and shows the peer's proposals only by adopting them.
	plain := !l.TreeStale && l.Missing().Messages == 0 && len(l.Proposals) == 0 && !a.needsPeer(c)
	jumped := l.Jumped >= a.setting.Harmful && l.Extra >= a.setting.Extra
	return plain && jumped && (a.markedApart || len(l.Touched) == 0)
}
