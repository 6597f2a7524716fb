package node_test

// Side a's disk dies while b's machine is down. As the runbook says, a is restored from a backup, and a new machine becomes b. When the old b
// has been repaired and boots, it has met a later disk of side a than the backup, so a doesn't tell it that it was replaced. It serves stale mail
// alone, and at the next restart of its successor it takes the link. Both sides then count as old, and salvage: every folder gets
// a new UIDVALIDITY again, and whatever users have deleted since, that came by APPEND or COPY, is back.

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugO7AMachineThatWasReplacedBesideARestoredPeerBringsNoDeletedMailBack(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for name, restored := range map[string]bool{"control: a keeps its disk": false, "a is restored from a backup": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				body, err := r.sides[a].Receive(r.t.Context(), strings.NewReader("a draft\n"))
				r.must(err)
				h := r.sides[a].Open("u0")
				_, err = h.Append(r.t.Context(), mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body})
				body.Release()
				h.Close()
				r.must(err)
				r.settle()
				backup := r.image(a, 100)
				r.must(r.send(a, "u1", "after the backup", 100))
				r.settle()

				r.stop(b)
				old := r.sides[b].disk
				if restored {
					r.restore(a, backup)
					r.start(a)
				}
				r.restart(b, vfs.NewCrashableMem())
				r.settle()
				r.must(r.mark(a, "u0", "a draft", mailbox.Deleted))
				r.settle()
				time.Sleep(time.Minute)
				before, err := r.look(a, "u0")
				r.must(err)

				r.restart(b, old) // while its successor is being restarted
				time.Sleep(time.Minute)
				after, err := r.look(a, "u0")
				r.must(err)
				if len(after.messages) != len(before.messages) {
					t.Errorf("the inbox had %d messages and has %d: the deleted draft is back", len(before.messages), len(after.messages))
				}
				if !r.sides[b].Replaced() {
					t.Errorf("the replaced machine has taken the link, and UIDVALIDITY has gone from %d to %d", before.Validity, after.Validity)
				}
			})
		})
	}
}
