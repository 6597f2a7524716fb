package store_test

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const roster = "/data/volumes.json"

func withVolumes(fs vfs.FS) store.Options {
	return store.Options{FS: fs, Dir: "/data", Volumes: []string{"/one", "/two"}, Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}
}

// stoppedWithMail returns a side whose last log has message 1, of which the outbox knows nothing.
func stoppedWithMail(t *testing.T) (fs *vfs.MemFS, segment string) {
	fs = vfs.NewMem()
	s := openSide(t, fs)
	must.Get(s.meta.Update(func(d *protocol.Disk) error {
		d.Pair, d.Fill = 7, merge.Rebuilt
		return nil
	}))(t)
	time.Sleep(10 * time.Second) // for the outbox's base
	must.Succeed(t, s.meta.DB().Flush())
	s.deliver("1")
	s.close()
	return fs, s.onlySegment(fs)
}

func latestLog(t *testing.T, fs vfs.FS) string {
	names := must.Get(fs.List("/data/meta"))(t)
	return "/data/meta/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
}

// Bug ST11.
func TestALostLogBesideVolumesIsDamageAndNotAnOlderDisk(t *testing.T) {
	for _, harm := range []func(vfs.FS, string) error{vfs.FS.Remove, func(fs vfs.FS, log string) error { return disk.WriteFile(fs, log, "") }} {
		fakeclock.Test(t, func(t *testing.T) {
			fs, _ := stoppedWithMail(t)
			must.Succeed(t, harm(fs, latestLog(t, fs)))
			if _, err := store.Open(withVolumes(fs)); !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("the start says: %v", err)
			}
			if !openSide(t, fs).meta.Recovering() {
				t.Error("there was no recovery")
			}
		})
	}
}

// Bug ST11.
func TestALostRosterIsWrittenAgain(t *testing.T) {
	for _, harm := range []func(vfs.FS, string) error{vfs.FS.Remove, func(fs vfs.FS, name string) error { return disk.WriteFile(fs, name, "[{") }} {
		fakeclock.Test(t, func(t *testing.T) {
			fs, _ := stoppedWithMail(t)
			must.Succeed(t, harm(fs, roster))
			wantMail(t, fs, "1")
			if text := string(must.Get(disk.ReadFile(fs, roster))(t)); !strings.Contains(text, "/one") || !strings.Contains(text, "/two") {
				t.Errorf("the roster is %q", text)
			}
		})
	}
}

func TestADamagedLabelIsWrittenAgain(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, segment := stoppedWithMail(t)
		label := fs.PathJoin(fs.PathDir(segment), "label")
		must.Succeed(t, disk.WriteFile(fs, label, "rot"))
		s := openSide(t, fs)
		must.Succeed(t, disk.WriteFile(fs, label, "rot"))
		time.Sleep(90 * time.Second)
		s.close()
		if text := string(must.Get(disk.ReadFile(fs, label))(t)); !strings.Contains(text, "twinbox_volume") {
			t.Errorf("the label is %q", text)
		}
		wantMail(t, fs, "1")
	})
}

func TestALostRosterHidesNoOtherFault(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, o *store.Options, segment string) error{
		"a volume is not mounted": func(_ *testing.T, o *store.Options, _ string) error { return o.FS.RemoveAll("/two/bodies") },
		"a volume is older":       func(_ *testing.T, o *store.Options, segment string) error { return o.FS.Remove(segment) },
		"the metadata is older":   func(t *testing.T, o *store.Options, _ string) error { return o.FS.Remove(latestLog(t, o.FS)) },
		"a volume is from before its last mail": func(t *testing.T, o *store.Options, segment string) error {
			return disk.WriteFile(o.FS, segment, string(make([]byte, must.Get(o.FS.Stat(segment))(t).Size())))
		},
		"a volume was retiring": func(_ *testing.T, o *store.Options, segment string) error {
			o.Volumes = slices.DeleteFunc(o.Volumes, func(path string) bool { return strings.HasPrefix(segment, path) })
			return nil
		},
	} {
		fakeclock.Test(t, func(t *testing.T) {
			fs, segment := stoppedWithMail(t)
			o := withVolumes(fs)
			must.Succeed(t, cmp.Or(fs.Remove(roster), harm(t, &o, segment)))
			if must.Get(store.SurveyVolumes(o))(t).Err() == nil {
				t.Errorf("it would start, though %s", name)
			}
		})
	}
}

// Bug OT5.
func TestWithNewMetadataABareMountPointIsNoNewVolume(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, segment := stoppedWithMail(t)
		bare := "/one"
		if strings.HasPrefix(segment, bare) {
			bare = "/two"
		}
		must.Succeed(t, cmp.Or(fs.RemoveAll(bare+"/bodies"), fs.RemoveAll("/data"), disk.MakeDir(fs, "/data")))
		survey := func() *volume.Set { return must.Get(store.SurveyVolumes(withVolumes(fs)))(t) }
		must.Succeed(t, survey().Accept("/data"))
		if err := survey().Err(); err == nil || !strings.Contains(err.Error(), "volume accept "+bare) {
			t.Fatalf("the start says: %v", err)
		}
		must.Succeed(t, survey().Accept(bare))
		must.Succeed(t, survey().Err())
	})
}

// Bug OT4.
func TestAStartRemovesTheCheckpointOfABackupThatBrokeOff(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, _ := stoppedWithMail(t)
		s := openSide(t, fs)
		checkpoint := must.Get(s.meta.Checkpoint())(t)
		s.close()
		openSide(t, fs)
		if must.Get(disk.Exists(fs, checkpoint))(t) {
			t.Error("it is still there, with records that may be erased later")
		}
	})
}
