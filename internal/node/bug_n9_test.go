package node_test

// If the leader has promoted all that both sides showed apart, and the link breaks before the peer has stored that verdict, the
// leader shows the new UIDs alone, and the peer its old ones. So the next join promotes all of it again, and so on for each such link.

import (
	"fmt"
	"testing"
	"time"
)

func TestBugN9LinksThatAreTooShortForAVerdictRenumberNoBacklogAgainAndAgain(t *testing.T) {
	skipIfRacing(t)
	for range 6 { // in most runs the verdict gets through
		if story(t, flapUnderAVerdict); t.Failed() {
			return
		}
	}
}

func flapUnderAVerdict(r *rig) {
	stock(r)
	account := accountAt(a)
	lookAtBoth := func() {
		for side := range r.sides {
			_, err := r.list(side, account)
			r.must(err)
		}
	}
	r.part()
	for i := range 600 {
		r.must(r.send(i%2, account, fmt.Sprint("apart ", i), 10))
	}
	lookAtBoth()
	r.wire.limit(16 << 10)
	for range 4 {
		r.rejoin()
		r.must(r.status(a, account)) // it answers at about the time of the join
		r.part()
		lookAtBoth()
		time.Sleep(bound)
	}
	r.wire.limit(0)
	r.rejoin()
	r.convergeWithin(2)
}

// A draft takes several round trips, and each would wait for the slow disk.
func TestBugN9ALongPromotionBesideASlowDiskDelaysNoClientOfTheLeader(t *testing.T) {
	story(t, func(r *rig) {
		r.pair()
		account := accountAt(a)
		r.part()
		for i := range 36 { // just enough for a draft
			r.must(r.send(i%2, account, fmt.Sprint("apart ", i), 10))
		}
		for side := range r.sides {
			r.must(r.read(side, account))
		}
		cure := r.stall(1500*time.Millisecond, metadata)
		r.rejoin()
		r.promptly("a listing", func() error { return r.current(a, account) })
		cure()
		r.convergeWithin(1)
	})
}
