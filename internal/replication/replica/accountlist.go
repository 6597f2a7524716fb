package replica

import "sync/atomic"

// accountList is a copy of one of the store's, so that Status reads no disk. The handoffs' worker keeps it.
type accountList struct{ accounts atomic.Value }

func (l *accountList) list() []string {
	accounts, _ := l.accounts.Load().([]string)
	return accounts
}

func (l *accountList) read(pageAfter func(string) ([]string, error)) {
	var accounts []string
	for last := ""; ; last = accounts[len(accounts)-1] {
		page, _ := pageAfter(last) // a store that fails stops the server
		if len(page) == 0 {
			l.accounts.Store(accounts)
			return
		}
		accounts = append(accounts, page...)
	}
}
