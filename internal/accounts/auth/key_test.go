package auth

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

func TestMembershipFollowsTheKey(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		accounts, _ := open(t, "ann@x:{PLAIN}a::::::key=ann@x*1\nold@x:::::::members=ann@x\nnew@x:::::::members=ann@x*1\n")
		for user, want := range map[string]string{"ann@x": "ann@x*1", "new@x*ann@x": "new@x", "old@x*ann@x": "", "new@x*ann@x*1": ""} {
			if got, err := accounts.Login(t.Context(), nil, user, "", "a"); got.Key() != want {
				t.Errorf("%s opened %q (%v), want %q", user, got.Key(), err, want)
			}
		}
	})
}

// Bug F2.
func TestAnOwnerAfterASafeGenerationBeginsAboveIt(t *testing.T) {
	const base, highest = 1000, 1000 + 100<<20
	if key := KeyOf("ann", GenerationAbove(KeyOf("ann", SafeGeneration), highest, base)); base+ValidityOffset(key) <= highest {
		t.Errorf("%s begins too low", key)
	}
}
