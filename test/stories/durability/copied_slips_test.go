package durability_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/snapshot"
	"twinbox.dev/twinbox/internal/storage/store"
)

// inBackup returns the bodies that `restore account` would find in a new backup of a side.
func inBackup(r *rig.Rig, side int, account string) map[mailbox.ContentID]bool {
	backup := vfs.NewMem()
	r.Must(r.Sides[side].Backup(r.T.Context(), node.IfListed, func(c *node.Copy) error {
		for _, f := range c.Files {
			r.Must(backup.MkdirAll(backup.PathDir("/data/"+f.Name), 0o700))
			to, err := backup.Create("/data/"+f.Name, vfs.WriteCategoryUnspecified)
			r.Must(err)
			_, err = f.Copy(to)
			r.Must(errors.Join(err, to.Close()))
		}
		return nil
	}))
	records, err := store.OpenBackup(backup, "/data")
	r.Must(err)
	defer records.Close()
	ids := map[mailbox.ContentID]bool{}
	slips, err := records.Slips.Of(account)
	r.Must(err)
	bodies, err := body.OpenBackup(backup, records.BodyDir(), records.BodyIndex())
	r.Must(err)
	for _, f := range merge.ReadBackup(records.Account(account), slips...).Parcel.Folders {
		for _, e := range f.Entries {
			lacks, err := bodies.Lacks(e.Content)
			r.Must(err)
			ids[e.Content] = !lacks
		}
	}
	return ids
}

// Bug SLP1.
func TestThePeersBackupHasMailThatWasAcknowledgedJustBefore(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "behind a backlog", func(r *rig.Rig, account string) {
		sendBehindBacklog(r, account)
		if !inBackup(r, b, account)[find(r, a, account, "new").Content] {
			r.T.Error("the backup lacks it")
		}
	})
}

// Bug SLP1.
func TestABackupHasTheMailOfSlipsThatOutlastItsWait(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "behind a backlog that stands still", func(r *rig.Rig, account string) {
		sendBehindBacklog(r, account)
		r.Wire.HoldUpAllButSignals(a, 5*time.Second)
		has := inBackup(r, b, account)
		if r.Sides[a].Status().Backlog.Changes == 0 {
			r.T.Fatal("the backlog has crossed")
		}
		if !has[find(r, a, account, "new").Content] {
			r.T.Error("the backup lacks it")
		}
	})
}

// Bug SLP1.
func TestThePeersOffSiteCopyHasMailThatWasAcknowledgedJustBefore(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "behind a backlog", func(r *rig.Rig, account string) {
		r.Must(r.Sides[b].Feed(func(f node.Feed) error {
			_, cursor, err := f.Changes(r.T.Context(), snapshot.Cursor{})
			r.Must(err)
			sendBehindBacklog(r, account)
			parts, _, err := f.Changes(r.T.Context(), cursor)
			used := map[mailbox.ContentID]bool{}
			for _, part := range parts {
				r.Must(part.Uses(func(u snapshot.Use) { used[u.Content] = true }))
			}
			if !used[find(r, a, account, "new").Content] {
				r.T.Error("the next point lacks it")
			}
			return err
		}))
	})
}

// The sender has lost the deliveries in a crash, so only the old machine's slips have them.
func TestAReplacedMachineHandsOverItsSlipsBeforeItMayBeWiped(t *testing.T) {
	t.Parallel()
	followingSlowly(t, func(r *rig.Rig, _ string) {
		const accounts = 40
		old := forgetOn(r, func() (err error) {
			sent := make(chan error)
			for i := range accounts {
				go func() { sent <- r.Send(a, fmt.Sprint("other", i), "new", 1000) }()
			}
			for range accounts {
				err = cmp.Or(err, <-sent)
			}
			return err
		})
		r.Restart(b, vfs.NewCrashableMem())
		r.Rejoin()
		r.Settle()
		former, stop := r.StartThird(b, old)
		r.Await("leave to wipe", func() bool { return former.Wipe().MayWipe })
		stop()
		for i := range accounts {
			if find(r, a, fmt.Sprint("other", i), "new").UID == 0 {
				r.T.Errorf("account %d lacks it", i)
			}
		}
	})
}
