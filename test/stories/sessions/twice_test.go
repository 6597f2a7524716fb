package sessions_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug CY11. A user who is shown one message under two UIDs may delete either to keep the other, and both name the only copy.
func TestASessionIsNotToldOfANewUIDBeforeTheOldOneHasGone(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"FETCH 1:* (UID)", "SEARCH ALL", `STORE 1 +FLAGS (\Flagged)`} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			c, _ := promotedStory(r, rig.AccountAt(b))
			if got := c.Ask(command); strings.Contains(got, "EXISTS") {
				r.T.Errorf("%s can tell of no expunge, and got %q", command, got)
			}
			if got := c.Ask("NOOP"); !strings.Contains(got, "EXPUNGE") || !strings.Contains(got, "* 4 EXISTS") {
				r.T.Errorf("the NOOP after %s got %q", command, got)
			}
		})
	}
}

// Bug CY6. Each side has shown a UID while apart. The other must not say OK to a change by it, and leave the message as it is.
func TestAChangeByAUIDThatOnlyThePeerShowedIsRefused(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "both sides show new mail", func(r *rig.Rig, account string) {
		r.Part()
		var shown [2]string
		for side := range r.Sides {
			r.Must(r.Send(side, account, []string{"mine", "theirs"}[side], 10))
			shown[side] = strings.Fields(rig.RunCommands(r, side, account).Ask("UID SEARCH 3"))[2]
		}
		r.Rejoin()
		r.Settle()
		for side := range r.Sides {
			c := rig.RunCommands(r, side, account)
			if got := c.Ask("UID STORE " + shown[1-side] + ` +FLAGS (\Deleted)`); !strings.Contains(got, "NO [EXPUNGEISSUED]") {
				r.T.Errorf("side %d answered %q", side, got)
			}
			r.Must(c.Do(`UID STORE 1:* +FLAGS (\Seen)`))
		}
	})
}
