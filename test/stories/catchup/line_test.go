package catchup_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// More clients come than may begin their accounts' joins at once.
func TestACrowdOnTheReturningSideIsAnsweredInTimeThoughThePeerFallsSilent(t *testing.T) {
	rig.Long(t)
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent ", silent), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				c := crowd{r, 400 + 8*runtime.GOMAXPROCS(0)}
				c.Pair()
				c.Part()
				c.each(func(account string) { c.Must(c.Send(a, account, "to "+account, 20)) })
				c.Wire.SetRoundTrip(20 * time.Millisecond)
				c.Rejoin()
				if silent {
					c.Wire.HoldUp(a, 10*time.Second)
				}
				began := time.Now()
				c.each(func(account string) {
					view, err := c.Look(b, account)
					if took := time.Since(began); err != nil || took > 3*time.Second || !silent && len(view.Listed) != 1 {
						c.T.Errorf("%s had %d messages after %v (%v)", account, len(view.Listed), took, err)
					}
				})
				c.AwaitLink()
				c.awaitSafe()
				c.expectAlone(b, 1, 0)
			})
		})
	}
}

// Bug DB3.
func TestJoinsThatWaitForADiskHoldUpNobodyInTheLine(t *testing.T) {
	rig.Long(t)
	rushAtSlowJoins(t, 2000, 0)
}

// Bug DD2. It is a model: the link bounds how many join in a second, as the cores do.
func TestTheLastOfALargeCrowdIsAnsweredInTime(t *testing.T) {
	rig.Long(t)
	if !isolate.KnownBug(t, "DD2", `the last was answered after`) {
		rushAtSlowJoins(t, 7500, 512<<10)
	}
}

func rushAtSlowJoins(t *testing.T, accounts, rate int) {
	rig.Story(t, func(r *rig.Rig) {
		c := crowd{r, accounts}
		c.Pair()
		c.Part()
		c.each(func(account string) { c.Must(c.Send(a, account, "to "+account, 20)) })
		c.Inject(func(_ int, op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && rig.Touches(op, "witness") { // each sync ends with that
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		c.Wire.SetRoundTrip(4 * time.Millisecond)
		c.Wire.Limit(rate)
		c.Rejoin()
		began := time.Now()
		c.each(func(account string) {
			if view, err := c.Look(b, account); err != nil || len(view.Listed) != 1 {
				c.T.Errorf("%s has %d messages (%v)", account, len(view.Listed), err)
			}
		})
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("the last was answered after %v", took)
		}
	})
}
