package rebuild_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// uidFollower is a client of side a that asks only for the UIDs from its last UIDNEXT on.
type uidFollower struct {
	*rig.Rig
	account string
	last    backend.Status
}

// getsNewMail delivers some while the sides are apart, so that its UID is in a's lane, whoever leads.
func (c *uidFollower) getsNewMail(name string) {
	c.T.Helper()
	c.Part()
	c.Must(c.Send(a, c.account, name, 100))
	now, messages, err := rig.Inbox(c.T.Context(), c.Sides[a].Node, c.account)
	c.Must(err)
	uid := messages[len(messages)-1].UID
	if now.Ref.Validity < c.last.Ref.Validity || now.Ref == c.last.Ref && uid < c.last.Next {
		c.T.Errorf("%q has UID %d in %v, and the client has seen those below %d in %v", name, uid, now.Ref, c.last.Next, c.last.Ref)
	}
	c.last = now
	c.Rejoin()
	c.Settle()
}

// outliveAMachine has the pair go on without b's first machine, and then stop. It returns that machine.
func outliveAMachine(r *rig.Rig, account string) (*uidFollower, *vfs.MemFS) {
	client := &uidFollower{Rig: r, account: account}
	client.getsNewMail("first")
	r.Stop(b)
	first := r.Sides[b].FS
	r.Stop(a) // it must remember when it last heard b
	time.Sleep(10 * time.Minute)
	r.Sides[b] = &rig.Server{FS: vfs.NewCrashableMem()}
	r.Pair()
	client.getsNewMail("second")
	r.Stop(a)
	r.Stop(b)
	time.Sleep(time.Minute)
	return client, first
}

// Bug E20.
func TestNoUIDIsUsedAgainWhenThePairGoesBackToAReplacedMachine(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "beside a new machine", func(r *rig.Rig, account string) {
		client, repaired := outliveAMachine(r, account)
		r.Sides[a], r.Sides[b] = &rig.Server{FS: vfs.NewCrashableMem()}, &rig.Server{FS: repaired}
		r.Pair()
		client.getsNewMail("third")
	})
	rig.AtEachHome(t, "beside a witness that knows of its successor", func(r *rig.Rig, account string) {
		client, repaired := outliveAMachine(r, account)
		r.Restore(a, vfs.NewCrashableMem())
		r.Sides[b] = &rig.Server{FS: repaired}
		r.Pair()
		rig.ExpectGaps(r, "with the second message lost", 1)
		client.getsNewMail("third")
	})
}
