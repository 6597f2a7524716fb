package protocol

import (
	"math"

	"twinbox.dev/twinbox/internal/core/merge"
)

// Most commands of a session find nothing new. If each made its account join at once, a peer's return would start as many urgent joins as
// there are sessions, and all would wait for each other. So while the peer has nothing to tell, a look first tries a glance: it is shown
// a folder only as it is agreed, or as it was shown under a mark from before the link. That puts no UID at risk that wasn't,
// writes nothing, and leaves the join to the catch-up. A look that would find anything else asks for the join, as ever.

// markedApart is what an account knows of its mark, if that last rose with no link. It is forgotten with the sitting of our next bid.
type markedApart struct {
	mark  uint64
	until uint64 // the last revision that the mark covers: none is too late until our bid, after which the views may leave
}

func newMarkedApart(mark uint64) markedApart { return markedApart{mark, math.MaxUint64} }

// glance returns what the rules need to know.
func (m markedApart) glance(on bool) merge.Glance {
	return merge.Glance{On: on, Mark: m.mark, Until: m.until}
}

// mayGlance reports whether a call that would have to wait for the join may try that. It has all that the peer has told of.
func (c *Call) mayGlance(a *Account) bool {
	p, l := &a.place, a.Ledger
	onlyLooks := c.Need == ToLook && c.changed == 0 && !c.foundNews
	if !onlyLooks || !p.offRoll || a.progress() != a.began {
		return false
	}
	// A rebuild changes the views from when the peer's bid has come.
	unjoined := a.phase == unjoined && (a.ours != nil || a.bothSound()) || a.presumption.open
	if a.spoken && (p.role != Leading || !unjoined) || !a.spoken && !p.quiet() {
		return false
	}
	// A side that is alone hides mail whose body it lacks.
	plain := !l.TreeStale && l.Missing().Messages == 0 && !a.needsPeer(c)
	jumped := l.Jumped >= a.setting.Harmful && l.Extra >= a.setting.Extra
	treeShown := a.markedApart.mark != 0 && l.TreeRevision <= a.markedApart.until
	return plain && jumped && (treeShown || len(l.Touched) == 0)
}
