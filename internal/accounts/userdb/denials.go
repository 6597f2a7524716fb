package userdb

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

var errNoWord = fmt.Errorf("%w (the database has not said whose the address is)", auth.ErrBusy)

// Anybody can make addresses up, so those that wait for a listing are bounded.
const maxUnanswered = 10_000

// denials are the database's, by a question or a listing.
type denials struct {
	auth.Denials

	mu         sync.Mutex
	unanswered map[string]bool // addresses for the next listing to answer
}

// KeepDenials has them outlast a restart, in a file. Call it before any question.
func (db *DB) KeepDenials(path string) { db.denied.Keep(path, db.log) }

func (d *denials) noteUnanswered(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unanswered == nil {
		d.unanswered = map[string]bool{}
	}
	if len(d.unanswered) < maxUnanswered {
		d.unanswered[address] = true
	}
}

// beforeListing returns what must hear that listing's answer. A listing has more time than a question, so beside a database
// that is only slow it denies an address before the MTA tries again. It can't speak for one that came after it began.
func (d *denials) beforeListing() func(Answer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	asked := slices.Collect(maps.Keys(d.unanswered))
	return func(a Answer) {
		listed := Plussed(a.Accounts)
		for _, lead := range a.Leads {
			listed[lead.Alias] = true
		}
		d.Withdraw(slices.Collect(maps.Keys(listed))...)
		for _, address := range asked {
			if !listed[address] {
				d.Add(address)
			}
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, address := range asked {
			delete(d.unanswered, address)
		}
	}
}
