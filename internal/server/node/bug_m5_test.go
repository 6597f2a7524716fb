package node_test

// An import gives a folder the source's UIDVALIDITY, which is older than the one that the pair has ready for it. If
// home goes down before the verdict has crossed, the other side leads the next join, and joinFolder finds its own
// UIDVALIDITY higher, though no client ever saw it. The folder gets a third one, and no later run of the import mends that.

import (
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugM5AnImportThatBreaksOffKeepsTheSourcesUIDVALIDITY(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Run("control: nothing fails", func(t *testing.T) { m5Play(t, false) })
	t.Run("home loses power in the first batch", func(t *testing.T) { m5Play(t, true) })
}

func m5Play(t *testing.T, crash bool) {
	story(t, func(r *rig) {
		const sourceValidity = 123456
		account, ctx := accountAt(a), r.t.Context()
		r.pair()
		// The source has two messages, and each is a batch.
		batch := func(uid mailbox.UID, meanwhile func()) (out merge.Imported, err error) {
			s := r.sides[a]
			pin, err := s.Keep(ctx, strings.NewReader(strings.Repeat("old mail\r\n", int(uid))))
			r.must(err)
			defer pin.Release()
			in := merge.Import{Name: mailbox.Inbox, Validity: sourceValidity, HighWater: mailbox.HighWater{Next: 3, ModSeq: 1},
				From: uid, Through: uid + 1, Entries: []mailbox.Entry{{UID: uid, Content: pin.Content(), Size: pin.Size()}}}
			return out, s.Install(ctx, account, func(acc *merge.Account) (err error) {
				meanwhile()
				out, err = acc.Import(&in)
				return err
			})
		}

		if crash {
			var importing sync.WaitGroup
			importing.Go(func() { _, _ = batch(1, func() { r.wire.holdUp(a, time.Second) }) }) // the command fails, and is run again
			time.Sleep(100 * time.Millisecond)
			r.sides[a].dead.Store(true)
			r.unplug(a)
			disk := r.image(a, 0)
			time.Sleep(2 * bound)
			importing.Wait()
			r.restart(a, disk)
			r.settle()
		}
		for uid := range mailbox.UID(2) {
			_, err := batch(uid+1, func() {})
			r.must(err)
		}

		for side, s := range r.sides {
			status, messages, err := inbox(ctx, s.Node, account)
			r.must(err)
			var uids []mailbox.UID
			for _, m := range messages {
				uids = append(uids, m.UID)
			}
			if status.Validity != sourceValidity || len(uids) != 2 || uids[0] != 1 || uids[1] != 2 {
				t.Errorf("side %d has UIDVALIDITY %d and the UIDs %v; the source has %d and [1 2]", side, status.Validity, uids, sourceValidity)
			}
		}
	})
}
