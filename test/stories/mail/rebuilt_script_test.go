package mail_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug FD9. The account takes far longer to reach a new disk than a delivery waits. ManageSieve may be off, as scripts can be imported.
func TestANewDiskFilesByTheAccountsScriptOrDefers(t *testing.T) {
	t.Parallel()
	const account = "ann"
	for _, c := range []struct{ hasScript, managed bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				runFilters(r)
				withFilter := r.Tweak
				r.Tweak = func(o *node.Options) { withFilter(o); o.AwaitScripts = c.managed }
				rig.Stock(r)
				r.Letters(account, 8, 100)
				r.Multiply(account, 9)
				folder := mailbox.Inbox
				if c.hasScript {
					folder = "Junk"
					installScript(r, a, account, `require "fileinto"; fileinto "Junk";`)
				}
				r.Settle()
				r.Stop(b)
				r.Wire.Limit(16 << 10)
				r.Restart(b, vfs.NewCrashableMem())
				r.AwaitLink()

				err := r.Send(b, account, "stranded", 100)
				if deferred := err != nil; deferred != c.hasScript {
					t.Errorf("the delivery to the new disk got %v", err)
				}
				r.Wire.Limit(0)
				if r.Settle(); err != nil {
					r.Must(r.Send(b, account, "stranded", 100))
				}
				if got := r.Copies(a, account, folder); got != 1 {
					t.Errorf("%s has %d copies", folder, got)
				}
			})
		})
	}
}

// Bug SH7.
func TestAScriptThatWasReplacedMarksNoMailDeleted(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{`addflag "\\Deleted";`, `keep :flags "\\deleted";`} {
		old := map[string]string{"main": `require "imap4flags"; ` + rule}
		staleScripts{old: old, current: map[string]string{"main": "keep;"}}.play(t, func(r *rig.Rig) {
			if offerToStaleSide(r, "wanted") == nil {
				t.Errorf("%s: the delivery should have been deferred", rule)
			}
		}, func(r *rig.Rig) {
			r.Must(offerToStaleSide(r, "wanted"))
			if got := rig.RunCommands(r, a, staleAccount, "SELECT INBOX", "EXPUNGE").Ask("FETCH 1 UID"); !strings.Contains(got, "(UID") {
				t.Errorf("%s: the message has gone: %q", rule, got)
			}
		})
	}
}
