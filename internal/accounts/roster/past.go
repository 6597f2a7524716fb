package roster

import "twinbox.dev/twinbox/internal/accounts/auth"

// RemovedAlone returns the removed accounts from the server's copy of the history, for a side that has joined a fleet since.
func (f Files) RemovedAlone() ([]auth.Removed, error) {
	h, err := readHistory(f.historyCopyPath())
	return h.removed(), err
}
