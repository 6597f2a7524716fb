package merge

// MaxUnagreed is how many UIDs a folder may use between agreed verdicts before it takes a new
// UIDVALIDITY. Half the jump leaves slack for the few numbers that a join uses.
const MaxUnagreed = jump / 2

// NearLimit returns the folder that has used most of MaxUnagreed, and what share, if that is half or more.
// Mail is numbered only when somebody looks, and then all at once, so what has no number yet counts too.
func (a *Account) NearLimit() (folder string, fraction float64) {
	const worrying, uidsPerMessage = 0.5, 2 // the other lane's are passed over
	ids := a.Ledger.Touched
	if float64(uidsPerMessage*(a.Ledger.Seq-a.Ledger.Covered)) >= worrying*MaxUnagreed {
		ids = nil
		for _, f := range a.Ledger.Folders() {
			ids = append(ids, f.ID())
		}
	}
	for _, id := range ids {
		f := a.Ledger.Folder(id)
		unnumbered := uint64(max(0, f.Holds-int64(f.Messages)))
		if used := float64(f.Unagreed+uidsPerMessage*unnumbered) / MaxUnagreed; used >= max(worrying, fraction) {
			folder, fraction = f.Fact.Name, used
		}
	}
	return folder, fraction
}
