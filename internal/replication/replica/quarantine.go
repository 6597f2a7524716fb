package replica

import "sync/atomic"

// quarantines has the accounts with mail in quarantine, so that Status reads no disk. The handoffs' worker keeps it.
type quarantines struct{ accounts atomic.Value }

func (q *quarantines) list() []string {
	accounts, _ := q.accounts.Load().([]string)
	return accounts
}

// readQuarantines reports whether there are any.
func (r *Replica) readQuarantines() bool {
	var accounts []string
	for last := ""; ; last = accounts[len(accounts)-1] {
		page, _ := r.store.Quarantines(last) // a store that fails stops the server
		if len(page) == 0 {
			r.quarantines.accounts.Store(accounts)
			return len(accounts) > 0
		}
		accounts = append(accounts, page...)
	}
}
