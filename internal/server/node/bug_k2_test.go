package node_test

// While the sides are apart, a user takes a message out of Junk on b, and Junk is emptied on a. A deletion takes only what
// its side has seen, so the message is kept in INBOX. But only the side that made the move rescues it, when it stores the
// tombstone. A side whose metadata was damaged, or that was restored or replaced, hands over its move and then forgets the message.
// So damage to one file destroys mail that both disks had, though the move was handed over and the body is sound.

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func k2Move(r *rig, side int, from, to, name string) {
	r.t.Helper()
	ctx, n := r.t.Context(), r.sides[side].Node
	status, messages, err := readFolder(ctx, n, "u0", from)
	r.must(err)
	i := slices.IndexFunc(messages, func(m shown) bool { return nameOf(m.text) == name })
	h := n.Open("u0")
	defer h.Close()
	if to == "" {
		r.must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[i].UID}))
		return
	}
	_, err = h.Move(ctx, status.Ref, []mailbox.UID{messages[i].UID}, to)
	r.must(err)
}

func TestBugK2MailThatWasMovedAwayFromADeletionSurvivesDamagedMetadata(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, c := range []struct {
		name  string
		fault func(*rig)
	}{
		{"control: a restart", func(r *rig) { r.restart(b, r.sides[b].disk) }},
		{"one bit of a table", func(r *rig) {
			r.restart(b, r.sides[b].disk)
			r.stop(b)
			disk := r.sides[b].disk
			r.spoil(disk, r.files(disk, "/data/meta/*.sst")[0], flipAt(10))
			r.restart(b, disk)
			r.findDamage()
		}},
		{"a backup that has the move", func(r *rig) {
			backup := r.image(b, 100)
			r.restart(b, r.sides[b].disk)
			r.restore(b, backup)
			r.start(b)
		}},
		{"a replaced machine that boots again", func(r *rig) {
			old := r.image(b, 100)
			r.restart(b, vfs.NewCrashableMem())
			r.wire.repair()
			r.settle()
			successor := r.sides[b].disk
			r.restart(b, old)
			time.Sleep(2 * bound)
			r.restart(b, successor)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				r.must(r.send(a, "u0", "no spam", 1000))
				k2Move(r, a, mailbox.Inbox, "Junk", "no spam")
				r.settle()
				r.part()
				k2Move(r, b, "Junk", mailbox.Inbox, "no spam")
				k2Move(r, a, "Junk", "", "no spam")
				c.fault(r)
				r.wire.repair()
				r.converge()
			})
		})
	}
}
