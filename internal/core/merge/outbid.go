package merge

// These are for an account whose folders take over the names under which clients have cached another's.

// Outbids reports whether all of an account's UIDVALIDITYs are above one, and all that are to come.
func (a *Account) Outbids(validity uint32) bool {
	for _, f := range a.Ledger.Folders() {
		if f.Name != "" && f.Validity <= validity {
			return false
		}
	}
	return a.Ledger.Floor >= validity
}

// Outbid makes that so. It leaves a margin, so that a slightly higher validity asks for nothing more.
func (a *Account) Outbid(validity uint32) error {
	switch {
	case a.Outbids(validity):
		return nil
	case a.Vacated():
		return ErrVacated
	case a.Ledger.UnderImport():
		return ErrBeingImported
	}
	floor := min(validity, maxImportedValidity) + ValidityJump/16
	a.raiseCounters(&Views{Floor: floor, Counter: floor})
	for _, f := range a.Tree() {
		if f.Name != "" && f.Validity <= validity {
			a.renumber(f, nil)
		}
	}
	return nil
}
