package durability_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/storage/body"
)

const slowSync = 10 * time.Millisecond

// slowMetadata makes both sides' syncs of that take slowSync, besides any other fault.
func slowMetadata(r *rig.Rig) {
	other := r.Fault.Load()
	r.Inject(func(side int, op errorfs.Op) error {
		if rig.Syncs(op, rig.Metadata) {
			time.Sleep(slowSync)
		}
		if other == nil {
			return nil
		}
		return (*other)(side, op)
	})
}

// stockSlowly is Stock, on slow disks.
func stockSlowly(r *rig.Rig) {
	rig.Stock(r)
	slowMetadata(r)
}

// followingSlowly tells a story of an account that b leads.
func followingSlowly(t *testing.T, tell func(r *rig.Rig, account string)) {
	rig.Story(t, func(r *rig.Rig) {
		stockSlowly(r)
		tell(r, rig.AccountAt(b))
	})
}

// forget runs a client's call on a, which loses power before its sync. So does b, which then can't tell whether
// a client was answered, and files the slip. They start again apart.
func forget(r *rig.Rig, call func() error) {
	r.Restart(b, forgetOn(r, call))
	r.Part()
}

// forgetOn is that, but returns b's disk, and doesn't start it.
func forgetOn(r *rig.Rig, call func() error) *vfs.MemFS {
	time.Sleep(200 * time.Millisecond) // a sync behind the ring that had already begun would take the call's write with it
	dead := make(chan struct{})
	r.Inject(func(side int, op errorfs.Op) error {
		if side == a && rig.Syncs(op, rig.Metadata) {
			<-dead
		}
		return nil
	})
	var client sync.WaitGroup
	client.Go(func() {
		if call() == nil {
			r.T.Error("a client was answered before the sync")
		}
	})
	time.Sleep(100 * time.Millisecond)
	peersDisk := r.Image(b, 0)
	r.Wire.Cut()
	r.Sides[a].Dead.Store(true)
	disk := r.Image(a, 0)
	close(dead)
	client.Wait()
	r.Restart(a, disk)
	return peersDisk
}

// find returns the entry of a message that a side lists. Its UID is 0 if there is none.
func find(r *rig.Rig, side int, account, name string) mailbox.Entry {
	v, err := r.Look(side, account)
	r.Must(err)
	for _, m := range v.Listed {
		if rig.NameOf(m.Text) == name {
			return m.Entry
		}
	}
	return mailbox.Entry{}
}

func TestADeliveryThatOnlyThePeerKeptEndsOnBothSidesOnce(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(r *rig.Rig, account string){
		"no retry":          func(*rig.Rig, string) {},
		"a retry here":      func(r *rig.Rig, account string) { r.Must(r.Send(a, account, "new", 1000)) },
		"a retry there":     func(r *rig.Rig, account string) { r.Must(r.Send(b, account, "new", 1000)) },
		"other mail here":   func(r *rig.Rig, account string) { r.Must(r.Send(a, account, "at the same position", 1000)) },
		"a flag there":      func(r *rig.Rig, account string) { r.Must(r.Mark(b, account, "new", mailbox.Flagged)) },
		"the peer restarts": func(r *rig.Rig, _ string) { r.Restart(b, r.Image(b, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			followingSlowly(t, func(r *rig.Rig, account string) {
				before, err := r.Look(a, account)
				r.Must(err)
				forget(r, func() error { return r.Send(a, account, "new", 1000) })
				shown := find(r, b, account, "new").UID
				meanwhile(r, account)
				r.Rejoin()
				r.ConvergeApart()
				after, err := r.Look(a, account)
				r.Must(err)
				if uid := find(r, a, account, "new").UID; shown == 0 || uid != shown || after.Validity != before.Validity {
					r.T.Errorf("b showed UID %d, and a has %d; UIDVALIDITY went from %d to %d", shown, uid, before.Validity, after.Validity)
				}
			})
		})
	}
}

func TestADeliveryThatOnlyThePeerKeptStaysDeleted(t *testing.T) {
	t.Parallel()
	followingSlowly(t, func(r *rig.Rig, account string) {
		forget(r, func() error { return r.Send(a, account, "new", 1000) })
		r.Must(r.Mark(b, account, "new", mailbox.Deleted))
		r.Must(r.Send(a, account, "new", 1000))
		r.Rejoin()
		r.Converge()
		if uid := find(r, a, account, "new").UID; uid != 0 {
			r.T.Errorf("it is back as UID %d", uid)
		}
	})
}

func TestAFlagThatACrashHasTakenIsOnNeitherSide(t *testing.T) {
	t.Parallel()
	followingSlowly(t, func(r *rig.Rig, account string) {
		r.Must(r.Send(a, account, "new", 1000))
		r.Settle()
		forget(r, func() error { return r.Mark(a, account, "new", mailbox.Flagged) })
		for side := range r.Sides {
			if flags := find(r, side, account, "new").Flags; len(flags) > 0 {
				r.T.Errorf("side %d has %v", side, flags)
			}
		}
		r.Rejoin()
		r.ConvergeWithin(0)
	})
}

// The peer's answer to the retry rests on a record that it did not make.
func TestARetryOfAFiledSlipSurvivesDamagedMetadata(t *testing.T) {
	t.Parallel()
	followingSlowly(t, func(r *rig.Rig, account string) {
		forget(r, func() error { return r.Send(a, account, "new", 1000) })
		r.Must(r.Send(b, account, "new", 1000))
		if lacks := r.Sides[b].Status().Backlog.Messages; lacks != 1 {
			r.T.Errorf("b counts %d messages that are only on its disk", lacks)
		}
		rig.RecoverSide(r, b)
		r.Rejoin()
		r.ConvergeApart()
	})
}

func TestThePeerFilesNoSlipWithoutItsBody(t *testing.T) {
	t.Parallel()
	const neverPushed = body.Small + 1000
	followingSlowly(t, func(r *rig.Rig, account string) {
		r.InTime(5*slowSync, "a large delivery", func() error { return r.Send(a, account, "large", neverPushed) })
		r.Settle()
		forget(r, func() error { return r.Send(a, account, "forgotten", neverPushed) })
		r.Rejoin()
		r.ConvergeApart()
		for side, s := range r.Sides {
			if lost := s.Status().Losses.Lost; lost > 0 {
				r.T.Errorf("side %d counts %d bodies as lost", side, lost)
			}
		}
	})
}

func newAccountAt(home int) string {
	name := "new"
	for int(mailbox.Home(name)) != home {
		name += "r"
	}
	return name
}

// goBackByASync takes a's machine back to before a change, and cuts the link as soon as that is acknowledged.
// The peer's disk is the quicker, so its reply is ready before a's sync has ended. It reports whether b noticed.
func goBackByASync(r *rig.Rig, account string, change func() error, meanwhile func()) (noticed bool) {
	r.Inject(func(side int, op errorfs.Op) error {
		if side == a && rig.Syncs(op, rig.Metadata) {
			time.Sleep(2 * slowSync)
		}
		return nil
	})
	slowMetadata(r)
	r.Wire.SetRoundTrip(slowSync / 5)
	time.Sleep(2 * time.Second)
	snapshot := r.Image(a, 100)
	r.Must(change())
	r.Wire.Cut()
	meanwhile()
	r.Restart(a, snapshot)
	r.Must(r.Send(a, account, "on the snapshot", 100))
	r.Must(r.Read(a, account))
	r.Wire.Repair()
	r.Await("the link", func() bool {
		for _, m := range r.Sides[b].Refused() {
			noticed = true
			r.Must(r.Sides[b].AdmitMachine(m.Machine))
		}
		return r.Sides[a].Status().Linked && r.Sides[b].Status().Linked
	})
	r.ConvergeApart()
	return noticed
}

// Bug P71.
func TestAMachineThatGoesBackByItsLastSyncIsNoticed(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"delivery", "STORE"} {
		followingSlowly(t, func(r *rig.Rig, account string) {
			call := func() error { return r.Send(a, account, "after the snapshot", 100) }
			if change == "STORE" {
				call = func() error { return r.Mark(a, account, "old", mailbox.Flagged) }
			}
			noticed := goBackByASync(r, account, call, func() {})
			if !noticed {
				r.T.Errorf("b links with a snapshot from before a %s, and asks nobody", change)
			}
		})
	}
}

// The peer has heard of the sync, but a power cut may take that from it.
func TestAMachineThatGoesBackAsItsPeerCrashesLosesNothing(t *testing.T) {
	t.Parallel()
	followingSlowly(t, func(r *rig.Rig, account string) {
		deliver := func() error { return r.Send(a, account, "after the snapshot", 100) }
		goBackByASync(r, account, deliver, func() { r.Restart(b, r.Image(b, 0)) })
	})
}
