package durability_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
)

// swapMetadata starts b, which has stopped, on another data folder beside the same volume.
func swapMetadata(r *rig.Rig, other, keepAs string) {
	fs := r.Sides[b].FS
	r.Must(disk.MakeDir(fs, other))
	r.Must(fs.Rename("/data", keepAs))
	r.Must(fs.Rename(other, "/data"))
	o := store.Options{FS: fs, Dir: "/data", Volumes: []string{"/one"}, Witness: "/state/witness", Side: mailbox.B}
	r.Must(must.Get(store.SurveyVolumes(o))(r.T).Accept("/data"))
	r.Start(b)
}

// bootUnmounted runs side b once without those folders.
func bootUnmounted(r *rig.Rig, folders ...string) {
	fs := r.Sides[b].FS
	for _, folder := range folders {
		r.Must(fs.Rename(folder, folder+"-disk"))
		r.Must(fs.MkdirAll(folder, 0o700))
	}
	r.Start(b)
	time.Sleep(5 * time.Second)
	r.Stop(b)
	for _, folder := range folders {
		r.Must(fs.RemoveAll(folder))
		r.Must(fs.Rename(folder+"-disk", folder))
	}
}

// Bugs RB1, RB2, EB1 and EE3.
func TestAVolumeKeepsTheMailOfADataFolderThatWasReplaced(t *testing.T) {
	t.Parallel()
	for _, witnessIsLost := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			account := rig.AccountAt(b)
			useVolumes(r, "/one")
			r.Pair()
			r.DeliverApart(b, account, 3)
			r.Stop(b)
			if witnessIsLost {
				r.Must(r.Sides[b].FS.RemoveAll("/state"))
			}
			swapMetadata(r, "/empty", "/lost")
			r.Stop(b)
			bootUnmounted(r, "/data", "/one")
			swapMetadata(r, "/empty", "/stopgap")
			r.Rejoin()
			r.Settle()
			time.Sleep(3 * time.Minute) // for collection
			rig.ExpectGaps(r, "after the rebuild", 1)
			r.Stop(b)
			swapMetadata(r, "/lost", "/rebuilt")
			r.Settle()
			rig.ExpectMessages(r, "once the lost folder is back", account, 3)
			r.Must(r.Read(a, account))
		})
	}
}

func TestMailThatWasOnlyInFlightMakesNoGapBesideAVolume(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, "/one")
		rig.Stock(r)
		time.Sleep(10 * time.Second)
		r.Wire.SetRoundTrip(200 * time.Millisecond)
		sent := make(chan error)
		go func() { sent <- r.Send(b, rig.AccountAt(b), "in flight", 100) }()
		time.Sleep(50 * time.Millisecond)
		image := r.Image(b, 100)
		r.Must(<-sent)
		r.Stop(b)
		r.Sides[b] = &rig.Server{FS: image}
		swapMetadata(r, "/empty", "/lost")
		r.Settle()
		rig.ExpectGaps(r, "after the rebuild", 0)
	})
}

// Bug EB4.
func TestACopyThatHasAllUnsentMailMakesNoGapBesideAVolume(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(b)
		useVolumes(r, "/one")
		r.Pair()
		r.DeliverApart(b, account, 3)
		time.Sleep(10 * time.Second)
		image := r.Image(b, 100)
		r.Stop(b)
		must.Get(vfs.Clone(image, r.Sides[b].FS, "/data", "/copy", vfs.CloneSync))(r.T)
		r.Must(r.Sides[b].FS.Remove("/copy/volumes.json")) // so that there is something to accept before a start
		swapMetadata(r, "/copy", "/lost")
		r.Rejoin()
		r.Settle()
		rig.ExpectGaps(r, "after the rebuild", 0)
		rig.ExpectMessages(r, "after the rebuild", account, 3)
	})
}

// Bug SF1.
func TestANewDataFolderSavesNoDeletedMailForAGapOfLongAgo(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		useVolumes(r, "/one")
		r.Pair()
		r.DeliverApart(b, "u0", 1)
		r.Stop(b)
		swapMetadata(r, "/empty", "/first")
		r.Rejoin()
		r.Settle()
		rig.ExpectGaps(r, "after the first rebuild", 1)
		for _, side := range r.Sides {
			must.Get(side.Acknowledge(r.T.Context(), "", false))(r.T)
		}
		time.Sleep(time.Minute) // for collection

		r.Must(r.Send(b, "u1", "live", 100_000))
		r.Must(r.Send(b, "u1", "secret", 100))
		r.DeleteUnread(b, "u1", "secret")
		r.Settle()
		r.Stop(b)
		swapMetadata(r, "/empty", "/second")
		r.Settle()
		time.Sleep(time.Minute)
		if saved, _ := r.Sides[b].FS.List("/data/unlisted"); len(saved) > 0 {
			r.T.Errorf("it has saved %q", saved)
		}
	})
}
