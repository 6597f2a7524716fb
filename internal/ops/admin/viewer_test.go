package admin

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Bugs AC13 and GK5.
func TestAnErrorNamesNobodyToACallerWithNoToken(t *testing.T) {
	s := status.Side{Trouble: "no link: " + replica.ErrMayNotMeet.Error() + ": zoe was added on this new side",
		Accounts: []auth.Trouble{{What: `invalid input: "zoe@example.org"`}},
		Findings: []status.Finding{{Text: "UIDs are unused in Letters of zoe", Names: "Letters of zoe"}}}
	hideNames(&s)
	if shown := fmt.Sprintf("%+v", s); strings.Contains(shown, "zoe") || !strings.Contains(shown, replica.ErrMayNotMeet.Error()) {
		t.Errorf("the caller sees %s", shown)
	}
}
