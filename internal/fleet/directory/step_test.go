package directory

import (
	"fmt"
	"reflect"
	"testing"
)

func TestWhichStepsAPairMayTake(t *testing.T) {
	allowed := map[string]string{ // to the owner afterwards
		"from: preparing > copying": "from", "from: copying > frozen": "from", "from: copying > preparing": "from",
		"from: frozen > copying": "from", "to: frozen > copying": "from", "from: frozen > freeing": "to", "from: freeing > ended": "from",
		"from: preparing > ": "from", "from: copying > ": "from", "from: frozen > ": "from", "from: freeing > ": "from",
	}
	for _, by := range []string{"from", "to", "third"} {
		for _, now := range []Phase{Preparing, Copying, Frozen, Freeing} {
			for _, next := range []Phase{"", Preparing, Copying, Frozen, Freeing, Ended, "other"} {
				record := func() Account {
					return Account{Name: "ann@x", Password: "{PLAIN}hers", Pair: "from", Move: &Move{From: "from", To: "to", Phase: now, Step: "1"}}
				}
				a, name := record(), fmt.Sprintf("%s: %s > %s", by, now, next)
				step := a.StepTo(next)
				err := step.apply(&a, by)
				switch owner, ok := allowed[name]; {
				case ok && (err != nil || a.Pair != owner), !ok && (err == nil || !reflect.DeepEqual(a, record())):
					t.Errorf("%s: got %+v (error: %v)", name, a, err)
				case ok && next != "" && step.apply(&a, by) != ErrOvertaken:
					t.Errorf("%s can be taken twice", name)
				}
			}
		}
	}
}
