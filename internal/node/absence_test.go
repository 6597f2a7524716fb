package node_test

// A late disk may lack a message that it has heard of, and yet the pair's copy be the last. So it deletes nothing for lacking it.

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/node"
)

func TestBugO9ALateDiskKeepsMailThatItHadGivenUpAsLost(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		const window = time.Minute
		r.tweak = func(o *node.Options) { o.RetryWindow = window }
		r.pair()
		r.must(r.send(a, "u0", "rotten", 100))
		r.settle()
		backup := r.image(a, 100)
		for side := range r.sides {
			r.damageBody(side, "u0", "rotten")
		}
		_, err := r.sides[a].Verify(r.t.Context())
		r.must(err)
		r.awaitLosses(a, 0, 1, "u0")
		acknowledge(r)
		r.settle()
		time.Sleep(10 * window) // until its tombstone has gone
		right := loseAllBut(r, backup)
		expectDrafts(r, "from the backup", "rotten")
		putBack(r, b, right)
		expectDrafts(r, "with the right disk", "rotten")
	})
}

// Many clients move mail by a copy and a deletion. Older copies then bring back both, and the user deletes either.
func TestBugO9ALateDiskKeepsTheOneOfTwoCopiesThatAUserHasKept(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		saveDraft(r, "precious")
		status, messages, err := inbox(r.t.Context(), r.sides[a].Node, "u0")
		r.must(err)
		h := r.sides[a].Open("u0")
		_, err = h.Copy(r.t.Context(), status.Ref, []mailbox.UID{messages[0].UID}, "Sent", mailbox.Quota{})
		h.Close()
		r.must(err)
		r.settle()
		backup := r.image(a, 100)
		deleteDraft(r, "precious")
		right := loseAllBut(r, backup)
		moveOrDelete(r, a, "Sent", "", "precious")
		r.settle()
		putBack(r, b, right)
		if n := r.copies(a, "u0", "Sent"); n != 0 {
			r.t.Errorf("Sent has %d again", n)
		}
		expectDrafts(r, "with the right disk", "precious")
	})
}
