package damage_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

func cutInHalf(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if file, err = disk.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	_, err = file.Write(data[:len(data)/2])
	return errors.Join(err, file.Sync(), file.Close())
}

func TestAMissingOrShortFileIsRepairedAtOnceThoughNobodyReads(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		harm    func(vfs.FS, string) error
		running bool
	}{"missing": {vfs.FS.Remove, false}, "short": {cutInHalf, false}, "removed while running": {vfs.FS.Remove, true}} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				if !test.running {
					r.Stop(a)
				}
				r.HarmSegments(a, test.harm)
				if !test.running {
					r.Restart(a, r.Sides[a].FS)
				}
				time.Sleep(rig.Bound)
				if s := r.Sides[a].Status(); s.RepairedBodies == 0 || s.Checking || s.Losses.Damaged+s.Losses.Lost > 0 {
					t.Errorf("the status is %+v", s)
				}
				r.Must(r.Send(a, "u0", "afterwards", 100))
				r.ConvergeApart()
			})
		})
	}
}

func TestKnownLossOutlastsPowerLossAndEndsWithARetryOrADeletion(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		for _, account := range []string{"ann", "bob"} {
			r.Must(r.Send(a, account, "unlucky", 100))
		}
		r.Must(r.Send(a, "cy", "lucky", 100))
		r.Settle()
		r.Wire.Cut()
		for side := range r.Sides {
			r.DamageBody(side, "ann", "unlucky")
			r.DamageBody(side, "bob", "unlucky")
		}
		_, err := r.Sides[a].Verify(r.T.Context())
		r.Must(err)
		if _, err := r.Sides[a].Acknowledge(r.T.Context(), "", false); !errors.Is(err, repair.ErrPeerMayHaveIt) {
			t.Errorf("acknowledging while apart gave %v", err)
		}
		r.AwaitLosses(a, 2, 0, "ann", "bob")
		r.Wire.Repair()
		r.AwaitLosses(a, 0, 2, "ann", "bob")
		r.AwaitLosses(b, 0, 2, "ann", "bob")

		r.AwaitEmptyRing(a) // or the start would mend them
		r.Wire.Cut()
		r.Restart(a, r.Image(a, 0))
		if s := r.Sides[a].Status(); s.Losses.Lost != 2 || len(s.Losses.Accounts) != 2 {
			t.Errorf("after a restart the status is %+v", s)
		}
		r.Wire.Repair()
		r.Must(r.Send(b, "ann", "unlucky", 0)) // the MTA's retry
		r.AwaitLosses(a, 0, 1, "bob")

		deleted, err := r.Sides[a].Acknowledge(r.T.Context(), "", false)
		if err != nil || deleted.Count != 1 || deleted.Messages[0].Account != "bob" || deleted.Messages[0].Folder != mailbox.Inbox {
			t.Errorf("it deleted %+v (%v)", deleted, err)
		}
		r.Note("bob", "unlucky", func(f *rig.Fate) { f.Doomed, f.Gone = true, true })
		r.AwaitLosses(a, 0, 0)
		r.AwaitLosses(b, 0, 0)
		r.ConvergeApart()
	})
}

// Acknowledging such a loss would delete good mail.
func TestAPeerThatIsOutOfDescriptorsHasLostNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, rig.Bodies) {
				return syscall.EMFILE
			}
			return nil
		})
		r.HarmSegments(a, vfs.FS.Remove)
		time.Sleep(10 * time.Second)
		if s := r.Sides[a].Status(); s.Losses.Damaged != 4 || s.Losses.Lost != 0 {
			t.Errorf("the losses are %+v", s.Losses)
		}
		time.AfterFunc(10*time.Second, func() { r.Fault.Store(nil) })
		r.Must(r.Read(a, "u0")) // it waits
		r.AwaitLosses(a, 0, 0)
		r.ConvergeApart()
	})
}

func TestABackupWaitsForBodiesThatAreStillOnThePeer(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) {
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		r.HarmSegments(a, vfs.FS.Remove)
		r.AwaitLosses(a, 4, 0, slices.Sorted(slices.Values([]string{rig.AccountAt(a), rig.AccountAt(b)}))...)

		backup := vfs.NewCrashableMem()
		r.Must(r.Sides[a].Backup(r.T.Context(), node.IfListed, func(c *node.Copy) error {
			for _, f := range c.Files {
				r.Must(backup.MkdirAll(backup.PathDir("/data/"+f.Name), 0o700))
				to, err := backup.Create("/data/"+f.Name, vfs.WriteCategoryUnspecified)
				r.Must(err)
				_, err = f.Copy(to)
				r.Must(errors.Join(err, to.Close()))
			}
			return nil
		}))
		meta, err := store.OpenBackup(backup, "/data")
		r.Must(err)
		copied, err := body.OpenBackup(backup, meta.BodyDir(), meta.BodyIndex())
		r.Must(err)
		r.Must(copied.Missing(r.T.Context(), func(_ mailbox.ContentID, owners [][]byte) { t.Errorf("the backup lacks %v", store.Users(owners)) }))
		r.Must(meta.Close())

		r.Fault.Store(nil)
		r.Restore(a, backup)
		r.Start(a)
		if r.Sides[a].Recovering() {
			t.Error("the server takes the backup's metadata for damaged")
		}
		r.ConvergeApart()
	})
}

func TestTheScrubGetsThroughOnAServerThatKeepsLosingPower(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const messages, life = 30, 14 * time.Second
		r.Pair()
		for i := range messages {
			r.Must(r.Send(a, "u0", fmt.Sprint("m", i), 100))
		}
		r.Settle()
		r.Tweak = func(o *node.Options) { o.ScrubInterval = 32 * time.Second }
		r.Restore(b, vfs.NewCrashableMem()) // whose first scrub is planned with that interval
		r.Start(b)
		r.Settle()
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) {
				time.Sleep(time.Second)
			}
			return nil
		})
		for i := range messages {
			r.DamageBody(b, "u0", fmt.Sprint("m", i))
		}
		for range 15 {
			time.Sleep(life)
			r.Restart(b, r.Image(b, 0))
		}
		r.Fault.Store(nil)
		r.AwaitLosses(b, 0, 0)
		r.ConvergeApart()
	})
}
