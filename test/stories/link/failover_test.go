package link_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

const (
	roundTrip = 20 * time.Millisecond
	// atOnce is less than any wait for the peer.
	atOnce = roundTrip / 2
)

// inUse leaves an account with mail, which a client of each of these sides has seen.
func inUse(r *rig.Rig, account string, sides ...int) {
	r.Wire.SetRoundTrip(roundTrip)
	r.Must(r.Send(a, account, "first", 10))
	time.Sleep(rig.Bound)
	for _, side := range sides {
		r.Must(r.Read(side, account))
	}
	r.Settle()
}

func TestAResetHoldsUpNoReaderOfWhatBothSidesHave(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		inUse(r, account, a, b)
		r.Wire.Cut()
		time.Sleep(time.Second)
		r.InTime(atOnce, "a look", func() error { return r.Current(a, account) })
		r.Rejoin()
		r.ConvergeWithin(0)
	})
}

func TestANoticeOutlastsAReset(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		inUse(r, account, a, b)
		r.Wire.HoldUpAllButSignals(b, time.Second)
		r.Must(r.Send(b, account, "noticed", 10))
		r.Wire.Cut()
		time.AfterFunc(time.Second/2, r.Wire.Repair)
		r.Must(r.Current(a, account))
		r.ConvergeWithin(0)
	})
}

// soon is how long a side takes to find its peer silent.
const soon = 300 * time.Millisecond

// leaseGap is the time from the end of the lease that it holds until it is alone, at the most.
const leaseGap = 400 * time.Millisecond

// faults are the ways in which side a stops hearing from b, for longer than a lease.
var faults = map[string]func(r *rig.Rig){
	"a reset": func(r *rig.Rig) { r.Wire.Cut() },
	"deaf":    func(r *rig.Rig) { r.Wire.HoldUp(b, rig.Bound) },
	"mute":    func(r *rig.Rig) { r.Wire.HoldUp(a, rig.Bound) },
}

// throughALease calls do again and again, until the side has long been alone.
func throughALease(r *rig.Rig, do func(i int)) {
	stop := r.Every(40*time.Millisecond, func(i int, clients *sync.WaitGroup) { clients.Go(func() { do(i) }) })
	time.Sleep(rig.Bound - soon)
	stop()
}

func deliverTo(r *rig.Rig, side int, account, folder, text string) error {
	n := r.Sides[side]
	body, err := n.Receive(r.T.Context(), strings.NewReader(text))
	if err != nil {
		return err
	}
	defer body.Release()
	return n.Deliver(r.T.Context(), backend.Delivery{Account: account, Detail: folder, Body: body})
}

func TestADeliveryWaitsForNoLease(t *testing.T) {
	t.Parallel()
	for name, fail := range faults {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			inUse(r, account, a, b)
			fail(r)
			throughALease(r, func(i int) {
				r.InTime(soon, "a delivery", func() error { return r.Send(a, account, fmt.Sprint("m", i), 10) })
				r.InTime(soon, "one for a folder", func() error { return deliverTo(r, a, account, "Junk", fmt.Sprint("j", i)) })
			})
			r.Rejoin()
			r.ConvergeWithin(0)
		})
	}
}

func TestNoMailIsFiledByNamesThatAreKnownToBeOld(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		inUse(r, account, a, b)
		r.Wire.HoldUpAllButSignals(b, time.Second)
		h := r.Sides[b].Open(account)
		defer h.Close()
		r.Must(h.Create(r.T.Context(), "Lists", ""))
		r.Wire.Cut()
		time.AfterFunc(time.Second, r.Wire.Repair)
		r.Must(deliverTo(r, a, account, "Lists", "for the new folder"))
		if status, _, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, account, "Lists"); err != nil || status.Messages != 1 {
			r.T.Errorf("the folder has %d messages: %v", status.Messages, err)
		}
	})
}

// keepsTo opens a session that stays, as a phone's does.
func keepsTo(r *rig.Rig, side int, account string) (hangUp func()) {
	h := r.Sides[side].Open(account)
	inUse(r, account, side)
	return h.Close
}

func TestUsersWhoKeepToOneSideWaitForNoLease(t *testing.T) {
	t.Parallel()
	for name, fail := range faults {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			r.Must(r.Read(b, account)) // long ago
			defer keepsTo(r, a, account)()
			time.Sleep(rig.Bound)
			fail(r)
			throughALease(r, func(i int) {
				name := fmt.Sprint("m", i, ".")
				r.Must(r.Send(a, account, name, 10))
				r.InTime(leaseGap, "a look", func() error { return r.Current(a, account) })
				r.InTime(leaseGap, "a change", func() error { return r.Mark(a, account, name, mailbox.Flagged) })
			})
			r.Rejoin()
			r.ConvergeWithin(0)
		})
	}
}

// Side a has gone ahead beside a peer that was only held up, and which has taken mail meanwhile.
func TestAClientThatFailsOverInABlipSeesAllThatTheOtherSideHasShown(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		defer keepsTo(r, a, account)()
		r.KeepsTheLink(func() {
			r.Wire.HoldUp(a, 1500*time.Millisecond)
			r.Wire.HoldUp(b, 1500*time.Millisecond)
			r.Must(r.Send(b, account, "on b", 10))
			r.Must(r.Send(a, account, "on a", 10))
			r.InTime(leaseGap, "a look", func() error { return r.Read(a, account) })
			r.Must(r.Current(b, account))
			r.Must(r.Current(a, account))
			if aside := r.Sides[b].Status().Aside; len(aside) > 0 {
				r.T.Errorf("status lists %v as set aside", aside)
			}
		})
		r.ConvergeWithin(0)
	})
}

func TestASessionThatWasIdleAsALinkBeganKeepsItsSide(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		defer keepsTo(r, a, account)()
		r.Part()
		r.Rejoin()
		time.Sleep(rig.Bound)
		r.Wire.Cut()
		r.Must(r.Send(a, account, "new", 10))
		r.InTime(atOnce, "a look", func() error { return r.Current(a, account) })
		r.Rejoin()
		r.ConvergeWithin(0)
	})
}

// The peer's deliveries go by names, whoever uses the account.
func TestANewFolderIsNotAnsweredForUntilThePeerKnows(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		defer keepsTo(r, a, account)()
		r.Wire.HoldUp(a, time.Second)
		h := r.Sides[a].Open(account)
		defer h.Close()
		r.Must(h.Create(r.T.Context(), "Lists", ""))
		r.Must(deliverTo(r, b, account, "Lists", "for the new folder"))
		if status, _, err := rig.ReadFolder(r.T.Context(), r.Sides[b].Node, account, "Lists"); err != nil || status.Messages != 1 {
			r.T.Errorf("the folder has %d messages: %v", status.Messages, err)
		}
	})
}

func TestMailForAFolderGoesAheadOfItsAccountsBacklog(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, renamed := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint("renamed ", renamed), func(r *rig.Rig, account string) {
			h := r.Sides[a].Open(account)
			defer h.Close()
			r.Must(h.Create(r.T.Context(), "Lists", ""))
			r.Settle()
			r.DeliverApart(a, account, 6000)
			if renamed {
				r.Must(h.Rename(r.T.Context(), "Lists", "Old"))
			}
			r.Wire.Limit(128 << 10)
			r.Rejoin()
			err := deliverTo(r, b, account, "Lists", "in the catch-up")
			left := r.Sides[a].Status().Backlog.Changes
			if wentAhead := err == nil && left > 1500; wentAhead == renamed { // so many may be on their way
				r.T.Errorf("it was answered with %d changes still to cross, and error %v", left, err)
			}
		})
	}
}
