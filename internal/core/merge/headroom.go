package merge

import (
	"cmp"

	"twinbox.dev/twinbox/internal/core/ledger"
)

// MaxUnagreed is how many UIDs a folder may use between agreed verdicts before it takes a new
// UIDVALIDITY. Half the jump leaves slack for the few numbers that a join uses.
const MaxUnagreed = jump / 2

// NearLimit returns the folder that is nearest to a new UIDVALIDITY, and what share of its UIDs it has used, if that is worrying.
// Mail is numbered only when somebody looks, and then all at once, so what has no number yet counts too.
func (a *Account) NearLimit() (folder string, fraction float64) {
	const worrying = 0.5
	ids := a.Ledger.Touched
	if 4*uidsPerMessage*(a.Ledger.Seq-a.Ledger.Covered) >= cmp.Or(a.Self.Limits.Obeys, MaxUnagreed) {
		ids = nil
		for _, f := range a.Ledger.Folders() {
			ids = append(ids, f.ID())
		}
	}
	for _, id := range ids {
		f := a.Ledger.Folder(id)
		unnumbered := uint64(max(0, f.Holds-int64(f.Messages)))
		if used := max(float64(f.Unagreed+uidsPerMessage*unnumbered)/MaxUnagreed, a.unraised(f)); used >= max(worrying, fraction) {
			folder, fraction = f.Fact.Name, used
		}
	}
	return folder, fraction
}

// unraised returns the share of its allowance that a folder has used, if a raise should have come before that. Otherwise it returns 0.
func (a *Account) unraised(f *ledger.Folder) float64 {
	least := a.Self.Limits.Obeys
	next, _ := a.foreseen(f)
	if least == 0 || next <= f.Agreed.Next.Plus(least/2) {
		return 0
	}
	overdue := 0.6
	if a.Self.Limits.Term != 0 {
		overdue = 0.8
	}
	used := 1 - (float64(a.reach(f))-float64(next))/float64(a.allowance(f, 0))
	if used < overdue {
		return 0
	}
	return min(used, 1)
}
