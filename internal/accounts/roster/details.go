package roster

import "sync"

// maxDetails bounds what strangers can make a side remember.
const maxDetails = 10_000

// details are the addresses with a "+" that this side has taken for details since it last heard its peer.
// One may have been written into the peer's file meanwhile, and then its mail has gone to another account.
type details struct {
	mu    sync.Mutex
	taken map[string]bool // nil while the peer answers
}

func (d *details) note(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.taken != nil && len(d.taken) < maxDetails {
		d.taken[address] = true
	}
}

// afterRound returns them, once a round has been answered.
func (d *details) afterRound(answered bool) (taken map[string]bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if answered {
		taken, d.taken = d.taken, nil
	} else if d.taken == nil {
		d.taken = map[string]bool{}
	}
	return taken
}

// reportDetails comes after each round.
func (r *Roster) reportDetails(answered bool) {
	for address := range r.details.afterRound(answered) {
		if r.knows(address) {
			r.log.Error("while the sides were apart, mail for this address was taken for another account's +detail: find it in the mail log", "address", address)
		}
	}
}
