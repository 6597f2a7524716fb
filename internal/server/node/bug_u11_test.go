package node_test

// If Pebble can't replay a damaged log, a recovery reads the store without any of its logs. So one flipped bit takes every account
// back to the last flush, and costs all the sound records before that bit too. If the peer's disk is lost as well, mail whose
// record and body can be read is gone, mail that was deleted is back, and no loss is known.

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugU11ARecoveryKeepsWhatLiesBeforeTheDamageInALog(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, flipped := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("a bit is flipped half way through the log: ", flipped), func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				account := accountAt(a)
				stock(r)
				r.restart(b, r.sides[b].disk) // which flushes
				r.settle()
				r.must(r.mark(a, account, "old 0", mailbox.Deleted))
				r.must(r.send(a, account, "early", 10))
				for i := range 600 {
					r.must(r.send(a, "other", fmt.Sprint("later ", i), 10))
				}
				r.settle()
				time.Sleep(5 * time.Second)

				r.sides[b].dead.Store(true)
				r.unplug(b)
				disk := r.image(b, 100)
				for _, log := range r.files(disk, "/data/meta/*.log") {
					r.spoil(disk, log, func(data []byte) []byte {
						if used := len(bytes.TrimRight(data, "\x00")); flipped && used > 0 {
							data[used/2] ^= 1
						}
						return data
					})
				}
				mark, err := disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified) // so that the control recovers too
				r.must(err)
				r.must(mark.Close())
				r.restore(a, vfs.NewCrashableMem())
				r.start(a)
				r.restart(b, disk)
				r.settle()

				v, err := r.list(b, account)
				r.must(err)
				var names []string
				for _, m := range v.messages {
					names = append(names, nameOf(m.text))
				}
				if !slices.Equal(names, []string{"old 1", "early"}) {
					t.Errorf(`the inbox has %q, want "old 1" and "early", whose changes lie at the start of the log`, names)
				}
			})
		})
	}
}
