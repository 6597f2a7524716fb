package store

import "twinbox.dev/twinbox/internal/storage/meta"

// ListImporting implements ledger.KV.
func (a *Account) ListImporting(listed bool) {
	a.list(append(append([]byte{meta.ImportingKey, 0}, a.name...), 0), listed)
}

// Importing returns the next page of those accounts. Start after "".
func (s *Store) Importing(afterAccount string) ([]string, error) {
	return s.accountsUnder(meta.ImportingKey, "", afterAccount)
}
