package node_test

// Home goes down between committing a batch of an import and its peer storing it, and is rebuilt on another disk. The import is run again,
// and gives the same messages new identities. When the first disk is put back it hands over its own, and the batch is in the folder twice.

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugL16ADiskThatTurnsUpLateDoublesNoImportedMail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, crosses := range map[string]bool{"control: the batch had crossed": true, "home lost power first": false} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				account, ctx := accountAt(a), r.t.Context()
				r.pair()
				batch := func(meanwhile func()) error {
					s := r.sides[a]
					pin, err := s.Keep(ctx, strings.NewReader("old mail\r\n"))
					r.must(err)
					defer pin.Release()
					in := merge.Import{Name: mailbox.Inbox, Validity: 123456, HighWater: mailbox.HighWater{Next: 2, ModSeq: 1},
						From: 1, Through: 2, Entries: []mailbox.Entry{{UID: 1, Content: pin.Content(), Size: pin.Size()}}}
					return s.Install(ctx, account, func(acc *merge.Account) (err error) {
						meanwhile()
						_, err = acc.Import(&in)
						return err
					})
				}
				var importing sync.WaitGroup
				importing.Go(func() {
					_ = batch(func() { // the command may fail, and is run again
						if !crosses {
							r.wire.holdUp(a, time.Second)
						}
					})
				})
				time.Sleep(100 * time.Millisecond)
				r.sides[a].dead.Store(true)
				r.unplug(a)
				first := r.image(a, 0)
				time.Sleep(bound)
				importing.Wait()
				r.restore(a, vfs.NewCrashableMem())
				r.start(a)
				r.settle()
				r.must(batch(func() {}))

				r.restore(a, first)
				r.start(a)
				r.settle()
				for side := range r.sides {
					if v, err := r.list(side, account); err != nil || len(v.messages) != 1 {
						t.Errorf("the source has 1 message, and side %d has %d (%v)", side, len(v.messages), err)
					}
				}
			})
		})
	}
}
