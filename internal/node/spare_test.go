package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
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

// Bug J32.
func TestAMachineThatStandsByDefersADeliveryThatHadBegun(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		snapshot := r.image(b, 100)
		r.must(r.send(b, "u0", "after the snapshot", 100))
		r.wire.cut()
		r.restart(b, snapshot)
		r.must(r.read(b, "u0"))
		body, err := r.sides[b].Receive(r.t.Context(), strings.NewReader("slow\n"))
		r.must(err)
		defer body.Release()
		r.wire.repair()
		r.await("it stands by", r.sides[b].OutOfService)
		err = r.sides[b].Deliver(r.t.Context(), backend.Delivery{Account: "u0", Body: body})
		if !errors.Is(err, backend.ErrOutOfService) {
			r.t.Errorf("the delivery ends with %v, though a hand-over may have passed its account", err)
		}
	})
}

// Bug J33.
func TestACloneOfAnIdlePairDeletesNothing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.must(r.send(a, "u0", "precious", 100))
		r.settle()
		time.Sleep(10 * time.Minute)
		clone := r.image(b, 100)
		time.Sleep(65 * time.Second)
		r.wire.cut()
		r.restart(a, r.image(a, 0))
		r.restart(b, clone)
		moveNamed(r, b, mailbox.Inbox, "", "precious")
		r.wire.repair()
		r.admit(a)
		r.settle()
		for side, s := range r.sides {
			_, has, err := inbox(r.t.Context(), s.Node, "u0")
			if err != nil || len(has) != 1 {
				r.t.Errorf("side %d has %d messages (%v)", side, len(has), err)
			}
		}
	})
}
