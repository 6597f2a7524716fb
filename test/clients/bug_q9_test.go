package clients

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// The operator restores, and tells, whomever these name. The old name may be somebody else's by now.
func TestBugQ9LostMailIsListedUnderItsOwnersPresentName(t *testing.T) {
	t.Parallel()
	const renamed = "renamed@example.test"
	p := operated(t, "")
	deliver(t, p.A, "precious")
	converged(t, p, user)
	must.Get(twinbox(t, p.A, "", "account", "rename", user, renamed))(t)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe()))
	spoil(t, p.A, "precious", remove)
	must.Succeed(t, p.A.Start())
	awaitStatus(t, p.A, "CRITICAL: side a has 1 damaged message")
	for _, command := range []string{"status", "loss"} {
		if out := fails(t, p.A, command); !strings.Contains(out, renamed) || strings.Contains(out, user) {
			t.Errorf("%s says:\n%s", command, out)
		}
	}
}
