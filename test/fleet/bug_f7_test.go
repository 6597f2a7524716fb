// A move marks every folder as renamed. So if one is then deleted and made again on one side, while the other side
// files mail in it, the two no longer merge: the mail ends up in "NAME (conflict)", though nobody has renamed anything.

package fleet_test

import (
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

func f7Ask(s *pair.Server, commands ...string) (last client.Result, _ error) {
	c, err := client.DialIMAP(s.IMAP, time.Minute)
	if err != nil {
		return last, err
	}
	defer c.Close()
	err = c.Login(pair.User(0), pair.Password)
	for i := 0; i < len(commands) && err == nil; i++ {
		last, err = c.Do("%s", commands[i])
	}
	return last, err
}

func TestBugF7FoldersOfOneNameMergeAfterAMove(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, to := range map[string]int{"it stays": 0, "it moves": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
			must.Eventually(t, func() error { _, err := f7Ask(f.Pairs[0].A, "CREATE Work"); return err })
			must.Get(f.Run(t.Context(), "", "account", "move", pair.User(0), fleet.PairName(to)))(t)
			p := f.Pairs[to]
			must.Get(f7Ask(p.B, "EXAMINE Work"))(t)
			pairtest.Part(t, p)
			must.Get(f7Ask(p.A, "DELETE Work", "CREATE Work"))(t)
			must.Succeed(t, delivers(p.B, strings.Replace(pair.User(0), "@", "+Work@", 1), 250))
			p.Wire.Heal()
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			if n := must.Get(f7Ask(p.A, "EXAMINE Work"))(t).Folder().Messages; n != 1 {
				var names []string
				for _, line := range must.Get(f7Ask(p.A, `LIST "" Work*`))(t).Untagged {
					names = append(names, line.Fields.At(2).String())
				}
				t.Errorf("Work has %d messages, and the folders are %q", n, names)
			}
		})
	}
}
