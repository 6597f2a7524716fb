package bench

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/wire"
)

func TestADenseRunSaysWhereAndWhenCommandsWereLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &denseRun{dense: &dense{Faults: []string{"kill-b", "none", "rebuild"}}, rig: &rig{began: time.Now()}}
		send := func(side wire.Side, in spell, verb string, takes time.Duration) {
			d.spell.Store(int64(in))
			defer (&denseUser{run: d, side: side}).time(verb)()
			time.Sleep(takes)
		}
		want := func(lines ...string) {
			t.Helper()
			var f figures
			var said []string
			f.addResult(d.late.report(&f, func(format string, args ...any) { said = append(said, fmt.Sprintf(format, args...)) }))
			if said = append(said, fmt.Sprint(f)); !slices.Equal(said, lines) {
				t.Errorf("it said %q, and not %q", said, lines)
			}
		}
		send(wire.A, calm, "NOOP", longWait)
		want("a.late_commands=0 b.late_commands=0 result=ok")
		send(wire.A, faulty, "LOGIN", 4*time.Second)
		send(wire.B, kindsOfSpell+mending, "SELECT INBOX", 5*time.Second)
		want("late on side a: 1 sent at 3s, during 1.kill-b; the longest was LOGIN, 4.0s",
			"late on side b: 1 sent at 7s, in the repair of 3.rebuild; the longest was SELECT INBOX, 5.0s",
			"a.late_commands=1 b.late_commands=1 result=missed")
	})
}
