package damage_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bug K6. While one disk is being replaced, a flipped bit comes to light in the other's MANIFEST. That side salvages nothing, and the two
// rebuild each other as an empty pair. Every body is sound, but once that rebuild has ended the collector destroys them all, with no
// operator. cmd/twinbox/damage_test.go shows that status says OK meanwhile. And as no scrub or verify reads the MANIFEST, such a
// bit lies unnoticed until the next start, however long ago it flipped.
func TestTheOnlyCopiesOfBodiesAreNotCollectedAfterASalvage(t *testing.T) {
	t.Parallel()
	const accounts, each = 10, 20
	for _, c := range []struct {
		name, file string
		how        rig.Harm
	}{
		{"control: a marker is deleted", "marker.manifest*", nil},
		{"one bit of the manifest", "MANIFEST-*", rig.FlipAt(50)},
	} {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				for i := range accounts * each {
					r.Must(r.Send(b, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 10_000))
				}
				r.Settle()
				r.Restart(b, r.Sides[b].FS)
				time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
				before := r.Sides[b].Status().Bodies.Bytes
				r.Stop(b)
				files := r.Files(r.Sides[b].FS, "/data/meta/"+c.file)
				r.Spoil(r.Sides[b].FS, files[len(files)-1], c.how)

				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Restart(b, r.Sides[b].FS)
				r.AwaitLink()
				time.Sleep(2 * time.Minute)

				left := 0
				for i := range accounts {
					v, _ := r.List(b, fmt.Sprint("m", i)) // it may wait for the operator
					left += len(v.Listed)
				}
				if after := r.Sides[b].Status().Bodies.Bytes; after < before/2 {
					t.Errorf("%d messages of %d are left. Their bodies were sound, and of those %d bytes %d are left", left, accounts*each, before, after)
				}
			})
		})
	}
}

// Bug K6.
func TestVerifyFindsOrMendsADamagedManifest(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		disk := r.Sides[b].FS
		manifest := must.Get(disk.OpenReadWrite(slices.Max(r.Files(disk, "/data/meta/MANIFEST-*")), vfs.WriteCategoryUnspecified))(r.T)
		data := must.Get(io.ReadAll(manifest))(r.T)
		_, err := manifest.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2))
		r.Must(errors.Join(err, manifest.Sync(), manifest.Close()))

		findDamage(r)
		r.Settle()
		found := r.Sides[b].HasSetAside()
		r.Wire.Cut()
		if r.Restart(b, r.Sides[b].FS); !found && r.Sides[b].Recovering() {
			t.Error("verify found nothing, and the next start finds the metadata damaged")
		}
	})
}

// Bug U9. A recovery from damaged metadata keeps the facts that it can read, but not the list of the bodies that had yet to cross.
// A sound peer makes up for that, as it sends everything again. If both sides recover, neither does: they report that they have
// caught up, and that no mail is on one disk only, while a body has never crossed. Replacing the other disk then loses it.
func TestSidesThatHaveBothRecoveredAreSafeOnlyOnceEveryBodyHasCrossed(t *testing.T) {
	t.Parallel()
	for _, both := range []bool{false, true} { // the first is the control
		rig.AtEachHome(t, fmt.Sprint("both sides recover: ", both), func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			r.Part()
			if rig.RecoverSide(r, a); both {
				rig.RecoverSide(r, b)
			}
			r.RejoinAtFullSpeed()
			r.Settle()
			time.Sleep(time.Minute)
			for side, server := range r.Sides {
				if s := server.Status(); !s.CaughtUp || s.Rebuilding || s.Backlog.Accounts+s.Backlog.Lacking+s.Losses.Lost > 0 {
					r.T.Fatalf("side %d is not safe: %+v", side, s)
				}
			}

			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
			r.Settle()
			if r.Copies(a, account, "INBOX") != 1 {
				r.T.Error("both sides had said that all mail was on both disks, and replacing one has lost a message")
			}
		})
	}
}

// Bug Y7. A guard for the fixes of O4 and U9: it passes on 101206c and on a right fix. Both sides have recovered from damaged metadata, and the
// link fails while each lacks one body. If a side that refuses any account says that it isn't ready, both say so,
// and the load balancer has nowhere to send the clients of all the other accounts, which either side could serve.
func TestOneSideStaysReadyWhenEachLacksABodyAfterASalvage(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		for side := range r.Sides {
			r.Must(r.Send(side, rig.AccountAt(side), "stranded", 1<<20))
			disk := r.Sides[side].FS
			r.Stop(side)
			mark, err := disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified)
			r.Must(err)
			r.Must(mark.Close())
			r.Restart(side, disk)
		}
		r.Wire.Limit(64 << 10)
		r.Rejoin()
		r.Await("the records", func() bool { return r.Sides[a].Disk().Fill == merge.Rebuilt && r.Sides[b].Disk().Fill == merge.Rebuilt })
		r.Part()

		var said []string
		ready := false
		for side, s := range r.Sides {
			r.Must(r.Send(side, "other", "new", 10))
			r.Must(r.Read(side, "other"))
			answer := httptest.NewRecorder()
			admin.Handler(admin.Options{Node: s.Node, Monitor: status.NewMonitor(s.Node, ""), Unready: func() string { return "" }}).
				ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz", nil))
			ready, said = ready || answer.Code == http.StatusOK, append(said, answer.Body.String())
		}
		if !ready {
			t.Errorf("both sides serve all accounts but one, and they say %q", said)
		}
	})
}

// Bug S12. One flipped bit in Pebble's log can lose a delivery. Collection copies live bodies to a new segment and removes the old one, and
// only that log says so: the sync writes no frame to the outbox. If the log is damaged after the outbox's last frame, checkEnd sees
// nothing, so there is no recovery and the segments are not read again. The index then names the segment that is gone, the mail counts as
// lost on both sides, and the next collection removes the new segment, which had the only copy, as garbage.
func TestADamagedLogLosesNoMailThatCollectionHasMoved(t *testing.T) {
	t.Parallel()
	for name, past := range map[string]int64{"a bit before the deletion (the control)": -2000, "a bit after the deletion": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.KeepDeleted = 0
				account := rig.AccountAt(b)
				rig.Stock(r)
				r.Part()
				r.Must(r.Send(b, account, "only on b", 1000))
				r.Must(r.Send(b, account, "large", 100<<10))
				r.Must(r.Mark(b, account, "large", mailbox.Deleted))
				log := slices.Max(r.Files(r.Sides[b].FS, "/data/meta/*.log"))
				at := must.Get(r.Sides[b].FS.Stat(log))(r.T).Size() + past
				r.AwaitSpace(b)
				time.Sleep(time.Minute) // in which no mail comes

				r.Stop(b)
				r.Spoil(r.Sides[b].FS, log, func(data []byte) []byte {
					data[at] ^= 1
					return data
				})
				r.Restart(b, r.Sides[b].FS)
				r.Wire.Repair()
				r.Settle()
				time.Sleep(time.Minute)
				if s := r.Sides[b].Status(); s.Losses.Lost > 0 {
					r.T.Errorf("%d bodies count as lost on both sides, and collection has since removed %d bytes", s.Losses.Lost, s.Bodies.Reclaimed)
				}
				r.Converge()
			})
		})
	}
}
