package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func TestTheSameMoveWithinAFolderOnBothLinkedSidesLeavesOneMessage(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.wire.setRoundTrip(80 * time.Millisecond) // so that neither has heard of the other's
		account := accountAt(a)
		r.must(r.send(a, account, "report", 10))
		before, err := r.look(a, account)
		r.must(err)
		r.must(r.read(b, account))
		var clients sync.WaitGroup
		for _, s := range r.sides {
			clients.Go(func() {
				h := s.Open(account)
				defer h.Close()
				if _, err := h.Move(r.t.Context(), before.Ref, []mailbox.UID{before.messages[0].UID}, mailbox.Inbox); err != nil {
					t.Error(err)
				}
			})
		}
		clients.Wait()
		after, err := r.look(b, account)
		if err != nil || len(after.messages) != 1 || after.messages[0].UID < before.Next {
			t.Errorf("the folder shows %v, with error %v; want the message once, under a new UID", after.messages, err)
		}
	})
}

// A move to another pair begins so, and a shared mailbox may never have a quiet moment.
func TestABusyAccountCanBeSurveyed(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.wire.setRoundTrip(farAway)
		account := accountAt(a)
		r.must(r.send(a, account, "first", 10))
		defer r.bustle(account)()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
		defer cancel()
		for side, s := range r.sides {
			var bodies []mailbox.ContentID
			err := s.Survey(ctx, account, func(a *merge.Account) { _, bodies = a.Pack(new(merge.Parcel)) })
			if err != nil || len(bodies) == 0 {
				t.Errorf("side %d packed %d messages, with error %v", side, len(bodies), err)
			}
		}
	})
}
