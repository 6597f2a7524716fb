package node_test

// Autoexpunge goes by an entry's save date, which is read off the clock of the side that numbers the message, and
// is never looked at again. So mail that is moved to Trash while one side's clock is behind counts as that much
// older for good. Once the clock is right again, both sides find it due, and it is expunged at once.

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/ops/manage"
)

const m1Day = 24 * time.Hour

func TestBugM1AClockThatWasBehindMakesAutoexpungeTakeNoFreshMail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Run("control: the clock is right", func(t *testing.T) { m1Play(t, 0) })
	t.Run("a boots with its clock 40 days behind", func(t *testing.T) { m1Play(t, 40*m1Day) })
}

// m1Play needs three stories, as each has one clock. They all start at the same moment, and sleep until theirs.
func m1Play(t *testing.T, behind time.Duration) {
	const today = 100 * m1Day
	account := accountAt(a)
	var disks [2]*vfs.MemFS
	at := func(clock time.Duration, tell func(*rig)) {
		story(t, func(r *rig) {
			time.Sleep(clock)
			for side, disk := range disks {
				if disk != nil {
					r.sides[side] = &server{disk: disk}
				}
				disks[side] = r.sides[side].disk
			}
			tell(r)
		})
	}

	at(today, func(r *rig) {
		r.pair()
		r.must(r.send(a, account, "the contract", 100))
		r.settle()
	})

	// After a power cut, a is up first, and serves before its clock has been set.
	at(today+time.Hour-behind, func(r *rig) {
		r.start(a)
		v, err := r.look(a, account)
		r.must(err)
		h := r.sides[a].Open(account)
		defer h.Close()
		_, err = h.Move(r.t.Context(), v.Ref, []mailbox.UID{v.messages[0].UID}, "Trash")
		r.must(err)
	})

	// An hour later both are up, and both clocks are right.
	at(today+2*time.Hour, func(r *rig) {
		r.pair()
		ctx, stop := context.WithCancel(r.t.Context())
		var expirers sync.WaitGroup
		var both []*manage.Expirer
		for _, s := range r.sides {
			server := manage.Server{Node: s.Node, Accounts: auth.New(anybody{}), Names: func() []string { return []string{account} }}
			both = append(both, manage.NewExpirer(server, manage.Ages{`\Trash`: 30 * m1Day}, slog.New(slog.DiscardHandler)))
		}
		for _, e := range both {
			expirers.Go(func() { e.Run(ctx) })
		}
		time.Sleep(time.Minute)
		stop()
		expirers.Wait()
		for side, s := range r.sides {
			_, messages, err := readFolder(r.t.Context(), s.Node, account, "Trash")
			if r.must(err); len(messages) != 1 {
				r.t.Errorf("side %d: Trash keeps mail for 30 days, but what was moved there an hour ago has been expunged", side)
			}
		}
	})
}
