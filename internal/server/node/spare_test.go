package node_test

import (
	"testing"
	"time"
)

// admit waits until a side turns a machine away, and then lets that in.
func (r *rig) admit(host int) {
	r.t.Helper()
	r.await("a machine to be refused", func() bool { return len(r.sides[host].Refused()) == 1 })
	r.must(r.sides[host].AdmitMachine(r.sides[host].Refused()[0].Machine))
}

func TestAnAdmissionThatBreaksOffLosesNothing(t *testing.T) {
	t.Parallel()
	for _, victim := range []int{a, b} {
		for after := time.Duration(0); after < 3*time.Second; after += 170 * time.Millisecond {
			story(t, func(r *rig) {
				stock(r)
				snapshot := r.image(b, 100)
				r.must(r.send(b, "u0", "after the snapshot", 100))
				r.wire.cut()
				r.restart(b, snapshot)
				together(func(account string) {
					r.must(r.send(b, account, "on the spare", 100))
					r.must(r.read(b, account))
				})
				r.wire.setRoundTrip(60 * time.Millisecond)
				r.wire.repair()
				r.admit(a)
				time.Sleep(after)
				r.restart(victim, r.sides[victim].disk)
				r.await("the link", func() bool {
					for _, m := range r.sides[a].Refused() {
						_ = r.sides[a].AdmitMachine(m.Machine) // its last run may drop off the list just now
					}
					return r.sides[a].Status().Linked && r.sides[b].Status().Linked
				})
				r.converge()
			})
		}
	}
}
