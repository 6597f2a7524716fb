package damage_test

import (
	"archive/tar"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/backup"
)

// Bug U8. A recovery from damaged metadata finds the bodies by scanning the segments, and reads up to 64 KiB past a record's end to measure it.
// One bad sector therefore also costs the sound records that lie before it. If only this side had them, that mail is declared
// lost, and collection then removes its bytes. A disk with a bad sector under its metadata is likely to have others.

// badSectorDisk can't read one sector of a file.
type badSectorDisk struct {
	vfs.FS
	name string
	at   int64
}

type badSectorFile struct {
	vfs.File
	badSectorDisk badSectorDisk
}

func (d badSectorDisk) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || name != d.name {
		return f, err
	}
	return badSectorFile{f, d}, nil
}

func (d badSectorDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	return d.wrap(name, f, err)
}

func (d badSectorDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, f, err)
}

// ReadAt returns what lies before the bad sector, as Linux does.
func (f badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if bad := f.badSectorDisk.at; offset < bad+4096 && offset+int64(len(p)) > bad {
		n, _ := f.File.ReadAt(p[:max(0, bad-offset)], offset)
		return n, &fs.PathError{Op: "read", Path: f.badSectorDisk.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(p, offset)
}

// Bug U8.
func TestABadSectorCostsARecoveryOnlyTheMailThatLiesInIt(t *testing.T) {
	t.Parallel()
	for _, recovers := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("the metadata is damaged too: ", recovers), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				account := rig.AccountAt(a)
				rig.Stock(r)
				r.Part()
				disk := r.Sides[b].FS
				old := r.Files(disk, "/data/bodies/*.seg")
				r.Restart(b, disk)
				for i := range 5 {
					r.Must(r.Send(b, account, fmt.Sprint("only on b ", i), 2000))
				}
				r.Must(r.Send(b, account, "spam", 20_000))
				r.Must(r.Mark(b, account, "spam", `\Deleted`))
				r.Restart(b, disk)
				r.Stop(b)

				// The bad sector lies in the middle of the message that has been deleted.
				bad := badSectorDisk{name: slices.DeleteFunc(r.Files(disk, "/data/bodies/*.seg"), func(name string) bool { return slices.Contains(old, name) })[0]}
				f, err := disk.Open(bad.name)
				r.Must(err)
				data, err := io.ReadAll(f)
				r.Must(err)
				r.Must(f.Close())
				bad.at = int64(len(data)-12_000) &^ 4095
				r.Tweak = func(o *node.Options) {
					bad.FS = o.FS
					o.FS = bad
				}
				if recovers {
					for _, table := range r.Files(disk, "/data/meta/*.sst") {
						r.Spoil(disk, table, rig.FlipAt(10))
					}
					mark, err := disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified) // as the next read of that block would
					r.Must(err)
					r.Must(mark.Close())
				}
				r.Restart(b, disk)
				r.Wire.Repair()
				r.Settle()
				time.Sleep(time.Minute)
				if s := r.Sides[b].Status(); s.Losses.Lost > 0 {
					t.Errorf("%d bodies count as lost on both sides, though all their bytes could be read", s.Losses.Lost)
				}
				r.Converge()
			})
		})
	}
}

// Bug U11. If Pebble can't replay a damaged log, a recovery reads the store without any of its logs. So one flipped bit takes every account
// back to the last flush, and costs all the sound records before that bit too. If the peer's disk is lost as well, mail whose
// record and body can be read is gone, mail that was deleted is back, and no loss is known.
func TestARecoveryKeepsWhatLiesBeforeTheDamageInALog(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, flipped := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("a bit is flipped half way through the log: ", flipped), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				account := rig.AccountAt(a)
				rig.Stock(r)
				r.Restart(b, r.Sides[b].FS) // which flushes
				r.Settle()
				r.Must(r.Mark(a, account, "old 0", mailbox.Deleted))
				r.Must(r.Send(a, account, "early", 10))
				for i := range 600 {
					r.Must(r.Send(a, "other", fmt.Sprint("later ", i), 10))
				}
				r.Settle()
				time.Sleep(5 * time.Second)

				r.Sides[b].Dead.Store(true)
				r.Unplug(b)
				disk := r.Image(b, 100)
				for _, log := range r.Files(disk, "/data/meta/*.log") {
					r.Spoil(disk, log, func(data []byte) []byte {
						if used := len(bytes.TrimRight(data, "\x00")); flipped && used > 0 {
							data[used/2] ^= 1
						}
						return data
					})
				}
				mark, err := disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified) // so that the control recovers too
				r.Must(err)
				r.Must(mark.Close())
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Restart(b, disk)
				r.Settle()

				v, err := r.List(b, account)
				r.Must(err)
				var names []string
				for _, m := range v.Listed {
					names = append(names, rig.NameOf(m.Text))
				}
				if !slices.Equal(names, []string{"old 1", "early"}) {
					t.Errorf(`the inbox has %q, want "old 1" and "early", whose changes lie at the start of the log`, names)
				}
			})
		})
	}
}

// backupOutcome is a part of what a server says after a backup's files.
type backupOutcome struct {
	Lack struct {
		Messages int
		Unknown  string
	}
	Doubted []string
}

// serveBackup asks side a for a first backup.
func serveBackup(r *rig.Rig) (outcome backupOutcome) {
	var request, has bytes.Buffer
	r.Must(gob.NewEncoder(&has).Encode(map[string]struct{ Size int64 }{}))
	w := tar.NewWriter(&request)
	r.Must(w.WriteHeader(&tar.Header{Name: ".record", Size: int64(has.Len())}))
	_, err := w.Write(has.Bytes())
	r.Must(errors.Join(err, w.WriteHeader(&tar.Header{Name: ".end"}), w.Close()))

	var mux transfer.Mux
	backup.Serve(&mux, r.Sides[a].Node)
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, transfer.Prefix+"backup", &request))
	for items := tar.NewReader(answer.Body); ; {
		item, err := items.Next()
		if err != nil {
			r.T.Fatal("the backup broke off: ", err)
		}
		switch item.Name {
		case ".record":
			r.Must(gob.NewDecoder(items).Decode(&outcome))
		case ".end":
			if refusal, _ := io.ReadAll(items); len(refusal) > 0 {
				r.T.Fatalf("the backup failed: %s", refusal)
			}
			return outcome
		}
	}
}

// Bug T5.
func TestABadSectorDoesNotStopEveryBackup(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, passes := range map[string]bool{"it stays bad": false, "it is sound again before the mail is checked": true} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Must(r.Send(a, "u0", "in the bad sector", 10_000))
				r.Must(r.Send(a, "u0", "beside it", 200_000))
				r.Settle()
				rig.AwaitSegments()
				files, err := r.Sides[a].FS.List("/data/bodies")
				r.Must(err)
				var bad string // the largest
				var largest int64
				for _, file := range files {
					info, err := r.Sides[a].FS.Stat("/data/bodies/" + file)
					if r.Must(err); info.Size() > largest {
						bad, largest = file, info.Size()
					}
				}
				var passed atomic.Bool // only the copying begins a read so far in
				r.Inject(func(side int, op errorfs.Op) error {
					if side != a || op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, bad) {
						return nil
					}
					if op.Offset > 100_000 {
						passed.Store(passes)
					} else if op.Offset < 4096 && !passed.Load() {
						return syscall.EIO
					}
					return nil
				})
				if got := serveBackup(r); got.Lack.Messages != 1 || got.Lack.Unknown != "" || len(got.Doubted) != 1 {
					t.Errorf("the first backup ends with %+v", got)
				}
				time.Sleep(rig.Bound)
				if got := serveBackup(r); got.Lack.Messages != 0 || got.Lack.Unknown != "" || !passes && len(got.Doubted) != 1 {
					t.Errorf("after the repair, a backup ends with %+v", got)
				}
				r.Fault.Store(nil)
				r.Converge()
			})
		})
	}
}
