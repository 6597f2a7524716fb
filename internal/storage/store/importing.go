package store

// ListImporting implements ledger.KV.
func (a *Account) ListImporting(listed bool) {
	a.list(append(append([]byte{importingKey, 0}, a.name...), 0), listed)
}

// Importing returns the next page of those accounts. Start after "".
func (s *Store) Importing(afterAccount string) ([]string, error) {
	return s.accountsUnder(importingKey, "", afterAccount)
}
