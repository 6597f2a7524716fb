// A name's next owner starts 2^20 UIDVALIDITYs above its pair's first, or higher if a removal has noted that the old owner had got
// further. A rename notes nothing, even while all is well. An account that has come from a pair which once lost a disk is just 2^20
// further. So the new owner's folders get lower UIDVALIDITYs than the old one's, or the very same, if the pairs were founded together.

package fleet_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestBugL19ANamesNewOwnerHasHigherUIDValiditiesAfterARename(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	user := pair.User(0)
	for name, leave := range map[string]string{"control": "remove " + user, "renamed": "rename " + user + " other@example.test"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
			p := f.Pairs[0]
			account := func(line string) {
				must.Get(f.Run(t.Context(), pair.Password+"\n", strings.Fields("account "+line)...))(t)
			}
			work := func(s *pair.Server) uint32 {
				must.Eventually(t, func() error { return holds(s, user, pair.Password, 0) })
				c := must.Get(client.DialIMAP(s.IMAP, time.Minute))(t)
				defer c.Close()
				must.Succeed(t, c.Login(user, pair.Password))
				must.Get(c.Do("CREATE Work"))(t)
				return must.Get(c.Do("SELECT Work"))(t).Folder().UIDValidity
			}
			for range 2 { // with one, it depends on which pair was founded first
				must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
				p.B.Kill()
				must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness), p.B.Start(), p.B.WaitReady(t.Context())))
			}
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			before := work(p.A)
			account("move " + user + " " + fleet.PairName(1))

			account(leave)
			account("add --scheme PLAIN " + user)
			if now := work(f.Pairs[1].A); now <= before {
				t.Errorf("the old owner's Work had UIDVALIDITY %d, and the new owner's has %d", before, now)
			}
		})
	}
}
