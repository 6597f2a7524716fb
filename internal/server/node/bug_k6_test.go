package node_test

// While one disk is being replaced, a flipped bit comes to light in the other's MANIFEST. That side salvages nothing, and the two
// rebuild each other as an empty pair. Every body is sound, but once that rebuild has ended the collector destroys them all, with no
// operator. cmd/twinbox/bug_k6_test.go shows that status says OK meanwhile. And as no scrub or verify reads the MANIFEST, such a
// bit lies unnoticed until the next start, however long ago it flipped.

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugK6TheOnlyCopiesOfBodiesAreNotCollectedAfterASalvage(t *testing.T) {
	t.Parallel()
	const accounts, each = 10, 20
	for _, c := range []struct {
		name, file string
		how        harm
	}{
		{"control: a marker is deleted", "marker.manifest*", nil},
		{"one bit of the manifest", "MANIFEST-*", flipAt(50)},
	} {
		t.Run(c.name, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				for i := range accounts * each {
					r.must(r.send(b, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 10_000))
				}
				r.settle()
				r.restart(b, r.sides[b].disk)
				time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
				before := r.sides[b].Status().Bodies.Bytes
				r.stop(b)
				files := r.files(r.sides[b].disk, "/data/meta/"+c.file)
				r.spoil(r.sides[b].disk, files[len(files)-1], c.how)

				r.restore(a, vfs.NewCrashableMem())
				r.start(a)
				r.restart(b, r.sides[b].disk)
				r.awaitLink()
				time.Sleep(2 * time.Minute)

				left := 0
				for i := range accounts {
					v, _ := r.list(b, fmt.Sprint("m", i)) // it may wait for the operator
					left += len(v.messages)
				}
				if after := r.sides[b].Status().Bodies.Bytes; after < before/2 {
					t.Errorf("%d messages of %d are left. Their bodies were sound, and of those %d bytes %d are left", left, accounts*each, before, after)
				}
			})
		})
	}
}

func TestBugK6VerifyFindsOrMendsADamagedManifest(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.restart(b, r.sides[b].disk)
		r.settle()
		disk := r.sides[b].disk
		manifest := must.Get(disk.OpenReadWrite(slices.Max(r.files(disk, "/data/meta/MANIFEST-*")), vfs.WriteCategoryUnspecified))(r.t)
		data := must.Get(io.ReadAll(manifest))(r.t)
		_, err := manifest.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2))
		r.must(errors.Join(err, manifest.Sync(), manifest.Close()))

		r.findDamage()
		r.settle()
		found := r.sides[b].HasSetAside()
		r.wire.cut()
		if r.restart(b, r.sides[b].disk); !found && r.sides[b].Recovering() {
			t.Error("verify found nothing, and the next start finds the metadata damaged")
		}
	})
}
