package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/mail/backend"
)

// uidFollower is a client of side a that asks only for the UIDs from its last UIDNEXT on.
type uidFollower struct {
	*rig
	account string
	last    backend.Status
}

// getsNewMail delivers some while the sides are apart, so that its UID is in a's lane, whoever leads.
func (c *uidFollower) getsNewMail(name string) {
	c.t.Helper()
	c.part()
	c.must(c.send(a, c.account, name, 100))
	now, messages, err := inbox(c.t.Context(), c.sides[a].Node, c.account)
	c.must(err)
	uid := messages[len(messages)-1].UID
	if now.Ref.Validity < c.last.Ref.Validity || now.Ref == c.last.Ref && uid < c.last.Next {
		c.t.Errorf("%q has UID %d in %v, and the client has seen those below %d in %v", name, uid, now.Ref, c.last.Next, c.last.Ref)
	}
	c.last = now
	c.rejoin()
	c.settle()
}

// outliveAMachine has the pair go on without b's first machine, and then stop. It returns that machine.
func outliveAMachine(r *rig, account string) (*uidFollower, *vfs.MemFS) {
	client := &uidFollower{rig: r, account: account}
	client.getsNewMail("first")
	r.stop(b)
	first := r.sides[b].disk
	r.stop(a) // it must remember when it last heard b
	time.Sleep(10 * time.Minute)
	r.sides[b] = &server{disk: vfs.NewCrashableMem()}
	r.pair()
	client.getsNewMail("second")
	r.stop(a)
	r.stop(b)
	time.Sleep(time.Minute)
	return client, first
}

// Bug E20.
func TestNoUIDIsUsedAgainWhenThePairGoesBackToAReplacedMachine(t *testing.T) {
	t.Parallel()
	atEachHome(t, "beside a new machine", func(r *rig, account string) {
		client, repaired := outliveAMachine(r, account)
		r.sides[a], r.sides[b] = &server{disk: vfs.NewCrashableMem()}, &server{disk: repaired}
		r.pair()
		client.getsNewMail("third")
	})
	atEachHome(t, "beside a witness that knows of its successor", func(r *rig, account string) {
		client, repaired := outliveAMachine(r, account)
		r.restore(a, vfs.NewCrashableMem())
		r.sides[b] = &server{disk: repaired}
		r.pair()
		expectGaps(r, "with the second message lost", 1)
		client.getsNewMail("third")
	})
}
