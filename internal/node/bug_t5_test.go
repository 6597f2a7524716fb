package node_test

import (
	"archive/tar"
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
)

// backupOutcome is a part of what a server says after a backup's files.
type backupOutcome struct {
	Lack struct {
		Messages int
		Unknown  string
	}
	Doubted []string
}

// serveBackup asks side a for a first backup.
func (r *rig) serveBackup() (outcome backupOutcome) {
	var request, has bytes.Buffer
	r.must(gob.NewEncoder(&has).Encode(map[string]struct{ Size int64 }{}))
	w := tar.NewWriter(&request)
	r.must(w.WriteHeader(&tar.Header{Name: ".record", Size: int64(has.Len())}))
	_, err := w.Write(has.Bytes())
	r.must(errors.Join(err, w.WriteHeader(&tar.Header{Name: ".end"}), w.Close()))

	var mux transfer.Mux
	backup.Serve(&mux, r.sides[a].Node)
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, transfer.Prefix+"backup", &request))
	for items := tar.NewReader(answer.Body); ; {
		item, err := items.Next()
		if err != nil {
			r.t.Fatal("the backup broke off: ", err)
		}
		switch item.Name {
		case ".record":
			r.must(gob.NewDecoder(items).Decode(&outcome))
		case ".end":
			if refusal, _ := io.ReadAll(items); len(refusal) > 0 {
				r.t.Fatalf("the backup failed: %s", refusal)
			}
			return outcome
		}
	}
}

func TestBugT5ABadSectorDoesNotStopEveryBackup(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for name, passes := range map[string]bool{"it stays bad": false, "it is sound again before the mail is checked": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				r.must(r.send(a, "u0", "in the bad sector", 10_000))
				r.must(r.send(a, "u0", "beside it", 200_000))
				r.settle()
				files, err := r.sides[a].disk.List("/data/bodies")
				r.must(err)
				var bad string // the largest
				var largest int64
				for _, file := range files {
					info, err := r.sides[a].disk.Stat("/data/bodies/" + file)
					if r.must(err); info.Size() > largest {
						bad, largest = file, info.Size()
					}
				}
				var passed atomic.Bool // only the copying begins a read so far in
				r.inject(func(side int, op errorfs.Op) error {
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
				if got := r.serveBackup(); got.Lack.Messages != 1 || got.Lack.Unknown != "" || len(got.Doubted) != 1 {
					t.Errorf("the first backup ends with %+v", got)
				}
				time.Sleep(bound)
				if got := r.serveBackup(); got.Lack.Messages != 0 || got.Lack.Unknown != "" || !passes && len(got.Doubted) != 1 {
					t.Errorf("after the repair, a backup ends with %+v", got)
				}
				r.fault.Store(nil)
				r.converge()
			})
		})
	}
}
