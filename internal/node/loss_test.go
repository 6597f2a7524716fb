package node_test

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
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// harmSegments applies harm to each of a side's files of bodies.
func (r *rig) harmSegments(side int, harm func(disk vfs.FS, path string) error) {
	disk := r.sides[side].disk
	names, err := disk.List("/data/bodies")
	r.must(err)
	for _, name := range names {
		if strings.HasSuffix(name, bodies) {
			r.must(harm(disk, "/data/bodies/"+name))
		}
	}
	dir, err := disk.OpenDir("/data/bodies")
	r.must(err)
	r.must(errors.Join(dir.Sync(), dir.Close()))
}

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

func (r *rig) awaitLosses(side int, damaged, lost int64, accounts ...string) {
	r.t.Helper()
	r.await(fmt.Sprintf("%d damaged and %d lost bodies", damaged, lost), func() bool {
		s := r.sides[side].Status()
		return !s.Checking && s.Losses.Damaged == damaged && s.Losses.Lost == lost && slices.Equal(s.Losses.Accounts, accounts)
	})
}

// convergeApart shows that each side has its own copy of every body.
func (r *rig) convergeApart() {
	r.t.Helper()
	r.settle()
	r.wire.cut()
	for _, broken := range r.check() {
		r.t.Error(broken)
	}
}

func TestAMissingOrShortFileIsRepairedAtOnceThoughNobodyReads(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		harm    func(vfs.FS, string) error
		running bool
	}{"missing": {vfs.FS.Remove, false}, "short": {cutInHalf, false}, "removed while running": {vfs.FS.Remove, true}} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				if !test.running {
					r.stop(a)
				}
				r.harmSegments(a, test.harm)
				if !test.running {
					r.restart(a, r.sides[a].disk)
				}
				time.Sleep(bound)
				if s := r.sides[a].Status(); s.RepairedBodies == 0 || s.Checking || s.Losses.Damaged+s.Losses.Lost > 0 {
					t.Errorf("the status is %+v", s)
				}
				r.must(r.send(a, "u0", "afterwards", 100))
				r.convergeApart()
			})
		})
	}
}

func TestKnownLossOutlastsPowerLossAndEndsWithARetryOrADeletion(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		for _, account := range []string{"ann", "bob"} {
			r.must(r.send(a, account, "unlucky", 100))
		}
		r.must(r.send(a, "cy", "lucky", 100))
		r.settle()
		r.wire.cut()
		for side := range r.sides {
			r.damageBody(side, "ann", "unlucky")
			r.damageBody(side, "bob", "unlucky")
		}
		_, err := r.sides[a].Verify(r.t.Context())
		r.must(err)
		if _, err := r.sides[a].Acknowledge(r.t.Context(), "", false); !errors.Is(err, replica.ErrPeerMayHaveIt) {
			t.Errorf("acknowledging while apart gave %v", err)
		}
		r.awaitLosses(a, 2, 0, "ann", "bob")
		r.wire.repair()
		r.awaitLosses(a, 0, 2, "ann", "bob")
		r.awaitLosses(b, 0, 2, "ann", "bob")

		r.wire.cut()
		r.restart(a, r.image(a, 0))
		if s := r.sides[a].Status(); s.Losses.Lost != 2 || len(s.Losses.Accounts) != 2 {
			t.Errorf("after a restart the status is %+v", s)
		}
		r.wire.repair()
		r.must(r.send(b, "ann", "unlucky", 0)) // the MTA's retry
		r.awaitLosses(a, 0, 1, "bob")

		deleted, err := r.sides[a].Acknowledge(r.t.Context(), "", false)
		if err != nil || deleted.Count != 1 || deleted.Messages[0].Account != "bob" || deleted.Messages[0].Folder != mailbox.Inbox {
			t.Errorf("it deleted %+v (%v)", deleted, err)
		}
		r.note("bob", "unlucky", func(f *fate) { f.doomed, f.gone = true, true })
		r.awaitLosses(a, 0, 0)
		r.awaitLosses(b, 0, 0)
		r.convergeApart()
	})
}

// Acknowledging such a loss would delete good mail.
func TestAPeerThatIsOutOfDescriptorsHasLostNothing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, bodies) {
				return syscall.EMFILE
			}
			return nil
		})
		r.harmSegments(a, vfs.FS.Remove)
		time.Sleep(10 * time.Second)
		if s := r.sides[a].Status(); s.Losses.Damaged != 4 || s.Losses.Lost != 0 {
			t.Errorf("the losses are %+v", s.Losses)
		}
		time.AfterFunc(10*time.Second, func() { r.fault.Store(nil) })
		r.must(r.read(a, "u0")) // it waits
		r.awaitLosses(a, 0, 0)
		r.convergeApart()
	})
}

func TestABackupWaitsForBodiesThatAreStillOnThePeer(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, bodies) {
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		r.harmSegments(a, vfs.FS.Remove)
		r.awaitLosses(a, 4, 0, slices.Sorted(slices.Values([]string{accountAt(a), accountAt(b)}))...)

		backup := vfs.NewCrashableMem()
		r.must(r.sides[a].Backup(r.t.Context(), func(files []node.File) error {
			for _, f := range files {
				r.must(backup.MkdirAll(backup.PathDir("/data/"+f.Name), 0o700))
				from, err := f.Open()
				r.must(err)
				to, err := backup.Create("/data/"+f.Name, vfs.WriteCategoryUnspecified)
				r.must(err)
				_, err = io.Copy(to, from)
				r.must(errors.Join(err, from.Close(), to.Close()))
			}
			return nil
		}))
		meta, err := store.OpenBackup(backup, "/data")
		r.must(err)
		copied, err := body.OpenBackup(backup, meta.BodyDir(), meta.DB())
		r.must(err)
		r.must(copied.Missing(r.t.Context(), func(string) bool { return true }, func(_ mailbox.ContentID, owners [][]byte) { t.Errorf("the backup lacks %v", store.Users(owners)) }))
		r.must(meta.DB().Close())

		r.fault.Store(nil)
		r.restore(a, backup)
		r.start(a)
		if r.sides[a].Recovering() {
			t.Error("the server takes the backup's metadata for damaged")
		}
		r.convergeApart()
	})
}

func TestTheScrubGetsThroughOnAServerThatKeepsLosingPower(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const messages, life = 30, 14 * time.Second
		r.pair()
		for i := range messages {
			r.must(r.send(a, "u0", fmt.Sprint("m", i), 100))
		}
		r.settle()
		r.tweak = func(o *node.Options) { o.ScrubInterval = 32 * time.Second }
		r.restore(b, vfs.NewCrashableMem()) // whose first scrub is planned with that interval
		r.start(b)
		r.settle()
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, bodies) {
				time.Sleep(time.Second)
			}
			return nil
		})
		for i := range messages {
			r.damageBody(b, "u0", fmt.Sprint("m", i))
		}
		for range 15 {
			time.Sleep(life)
			r.restart(b, r.image(b, 0))
		}
		r.fault.Store(nil)
		r.awaitLosses(b, 0, 0)
		r.convergeApart()
	})
}
