package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
)

// Glance is for a look that may be shown only what needs no new number and no new mark. See package protocol's glance.go.
type Glance struct {
	On          bool
	Mark, Until uint64 // what was served under that mark may be shown again, if it has not changed since that revision
	FoundNews   bool   // what the look saw must not be shown
}

// check comes before a folder is shown.
func (g *Glance) check(a *Account, f *ledger.Folder) {
	if !g.On {
		return
	}
	_, unagreed := slices.BinarySearch(a.Ledger.Touched, f.ID())
	shown := g.Mark != 0 && f.Served == g.Mark && f.Revision <= g.Until
	if unagreed && !shown || f.Withholds || len(a.pending(f)) > 0 {
		g.FoundNews = true
	}
}
