package durability_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// eachRole tells a story of each way in which a can stand to an account, on slow disks.
func eachRole(t *testing.T, tell func(r *rig.Rig, account string)) {
	for name, account := range map[string]string{
		"on the leader": rig.AccountAt(a), "on the follower": rig.AccountAt(b), "the first at home": newAccountAt(a), "the first away": newAccountAt(b),
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				stockSlowly(r)
				r.Wire.SetRoundTrip(slowSync / 5)
				tell(r, account)
			})
		})
	}
}

// crashAfter cuts the link and b's power as soon as a call has ended.
func crashAfter(r *rig.Rig, call error) {
	r.Must(call)
	r.Wire.Cut()
	r.Restart(b, r.Image(b, 0))
}

// eachFault is eachRole, for a cut and for a crash of b's.
func eachFault(t *testing.T, tell func(r *rig.Rig, account string, fault func())) {
	t.Run("a cut", func(t *testing.T) {
		eachRole(t, func(r *rig.Rig, account string) { tell(r, account, r.Part) })
	})
	t.Run("a crash", func(t *testing.T) {
		eachRole(t, func(r *rig.Rig, account string) {
			tell(r, account, func() {
				crashAfter(r, nil)
				r.Part()
			})
		})
	})
}

// Bug P70. The answer may come before the UID is agreed, but no client is shown one before that.
func TestAUIDThatAClientHasSeenOnASlowDiskIsTheSameOnBothSides(t *testing.T) {
	t.Parallel()
	for looks := range 2 {
		eachFault(t, func(r *rig.Rig, account string, fault func()) {
			r.Must(r.Send(a, account, "new", 1000))
			shown := find(r, looks, account, "new").UID
			fault()
			if atA, atB := find(r, a, account, "new").UID, find(r, b, account, "new").UID; shown == 0 || atA != shown || atB != shown {
				r.T.Errorf("side %d showed UID %d, and now a shows %d, and b %d", looks, shown, atA, atB)
			}
			r.Rejoin()
			r.ConvergeWithin(0)
		})
	}
}

// Bug P70.
func TestMailThatIsAcknowledgedJustBeforeAFaultKeepsTheUIDThatEitherSideGivesIt(t *testing.T) {
	t.Parallel()
	for looks := range 2 {
		eachFault(t, func(r *rig.Rig, account string, fault func()) {
			r.Must(r.Send(a, account, "new", 1000))
			fault()
			if find(r, looks, account, "new").UID == 0 {
				r.T.Errorf("side %d doesn't show it", looks)
			}
			r.Rejoin()
			r.ConvergeWithin(0)
		})
	}
}

func TestADeliveryOnSlowDisksTakesOneSync(t *testing.T) {
	t.Parallel()
	eachRole(t, func(r *rig.Rig, account string) {
		r.Wire.SetRoundTrip(0)
		first := quickest(r, func(i int) error { return r.Send(a, fmt.Sprint(account, "x", i), "new", 1000) })
		later := quickest(r, func(i int) error { return r.Send(a, account, fmt.Sprint("new ", i), 1000) })
		if first != slowSync || later != slowSync {
			r.T.Errorf("an account's first takes %v, and a later one %v", first, later)
		}
	})
}

// loseDisk gives a an empty machine, so that no outbox and no stand-in can help.
func loseDisk(r *rig.Rig) {
	r.Restart(a, vfs.NewCrashableMem())
	r.Rejoin()
	r.Settle()
}

func TestMailThatThePeerHasOnlyAsASlipSurvivesItsPowerCutAndOurDisk(t *testing.T) {
	t.Parallel()
	eachRole(t, func(r *rig.Rig, account string) {
		crashAfter(r, r.Send(a, account, "new", 1000))
		loseDisk(r)
		r.ConvergeApart()
	})
}

// sendBehindBacklog delivers to a, in an account whose backlog has yet to cross.
// It does so before that backlog can fill the new link's window, as a body that finds no room there gets no slip.
func sendBehindBacklog(r *rig.Rig, account string) {
	r.Part()
	r.Multiply(account, 11)
	r.Wire.SetRoundTrip(slowSync)
	r.Wire.Repair()
	for began := time.Now(); !r.Sides[a].Status().Linked || !r.Sides[b].Status().Linked; time.Sleep(slowSync / 20) {
		if time.Since(began) > time.Minute {
			r.T.Fatal("the sides don't link")
		}
	}
	r.Must(r.Send(a, account, "new", 100))
	if left := r.Sides[a].Status().Backlog.Changes; left < 2048 {
		r.T.Fatalf("only %d changes have yet to cross", left)
	}
}

func TestMailBehindABacklogIsOnThePeerToo(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a cut", func(r *rig.Rig, account string) {
		sendBehindBacklog(r, account)
		r.Wire.Cut()
		r.Part()
		if v := r.ReadWhatIsLeft(b, account); !shows(v, "new") {
			r.T.Error("b doesn't show it")
		}
		r.Rejoin()
		r.ConvergeApart()
	})
}

func shows(v rig.View, name string) bool {
	for _, m := range v.Listed {
		if rig.NameOf(m.Text) == name {
			return true
		}
	}
	return false
}

func TestMailThatIsDeletedBeforeItsSlipIsFiledStaysDeleted(t *testing.T) {
	t.Parallel()
	eachRole(t, func(r *rig.Rig, account string) {
		r.Must(r.Send(a, account, "new", 1000))
		r.Wire.Cut()
		disk := r.Image(b, 0)
		r.Stop(b)
		r.Must(r.Mark(a, account, "new", mailbox.Deleted))
		r.Restart(b, disk)
		r.Rejoin()
		r.Converge()
		if uid := find(r, b, account, "new").UID; uid != 0 {
			r.T.Errorf("it is back as UID %d", uid)
		}
	})
}

func TestASlipInABackupRevivesNothing(t *testing.T) {
	t.Parallel()
	const window = 20 * time.Second
	for name, witnessToo := range map[string]bool{"beside its witness": false, "with no witness": true} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.KeepDeleted, r.Tweak = 0, func(o *node.Options) { o.RetryWindow, o.KeepTombstones = window, window }
				stockSlowly(r)
				account := rig.AccountAt(a)
				r.Must(r.Send(a, account, "new", 1000))
				backup := r.Image(b, 0)
				r.Inject(func(int, errorfs.Op) error { return nil })
				r.Must(r.Mark(a, account, "new", mailbox.Deleted))
				r.Settle()
				time.Sleep(10 * window)
				if r.Restore(b, backup); witnessToo {
					r.Must(backup.RemoveAll("/state"))
				}
				r.Start(b)
				r.AwaitLink()
				r.Converge()
				if uid := find(r, a, account, "new").UID; uid != 0 {
					r.T.Errorf("it is back as UID %d", uid)
				}
			})
		})
	}
}

// The peer's readers wait for a slip only once its sender has synced.
func TestASlipFromAStalledDiskHoldsUpNoReader(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a look", func(r *rig.Rig, account string) {
		cure := r.Stall(time.Second, rig.Metadata)
		sent := make(chan error)
		go func() { sent <- r.Send(b, account, "new", 1000) }()
		time.Sleep(100 * time.Millisecond)
		r.InTime(50*time.Millisecond, "a look on a", func() error { return r.Status(a, account) })
		r.Must(<-sent)
		cure()
		r.Must(r.Current(a, account))
		r.Converge()
	})
}

// Bug K170.
func TestMailThatThePeerHasOnlyAsASlipSurvivesItsRecoveryAndOurDisk(t *testing.T) {
	t.Parallel()
	eachRole(t, func(r *rig.Rig, account string) {
		r.Must(r.Send(a, account, "new", 1000))
		r.Wire.Cut()
		image := r.Image(b, 0)
		r.MarkDamaged(image)
		r.Fault.Store(nil) // a recovery syncs under Pebble's mutex, where the fake clock would stand still
		r.Restart(b, image)
		loseDisk(r)
		if find(r, a, account, "new").UID == 0 {
			r.T.Error("it is lost")
		}
	})
}
