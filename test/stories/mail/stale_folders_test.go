package mail_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

func offerWithDetail(r *rig.Rig, side int, detail string) error {
	body := must.Get(r.Sides[side].Receive(r.T.Context(), strings.NewReader("Subject: a scan\r\n\r\n")))(r.T)
	defer body.Release()
	return r.Sides[side].Deliver(r.T.Context(), backend.Delivery{Account: staleAccount, Detail: detail, Body: body})
}

func wantInFolder(r *rig.Rig, folder string, want int) {
	r.T.Helper()
	if _, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, staleAccount, folder); err != nil || len(messages) != want {
		r.T.Errorf("%s has %d messages, want %d (%v)", folder, len(messages), want, err)
	}
}

// restoreApart has side b miss a change, by a backup, and find its peer only after a while.
func restoreApart(while time.Duration) func(*rig.Rig, func()) {
	return func(r *rig.Rig, change func()) {
		backup := r.Image(b, 100)
		change()
		r.Settle()
		r.Wire.Cut()
		r.Restore(b, backup)
		r.Start(b)
		time.AfterFunc(while, r.Wire.Repair)
	}
}

// offerUntilTaken is an MTA that tries twice.
func offerUntilTaken(r *rig.Rig, detail string) {
	first := offerWithDetail(r, b, detail)
	time.Sleep(10 * time.Second)
	if r.Settle(); first != nil {
		if err := offerWithDetail(r, b, detail); err != nil {
			r.T.Fatal(errors.Join(first, err))
		}
	}
}

// Bugs RC1, RC2, RC3 and RC5.
func TestASideThatIsBehindFilesInTheFolderThatHasTheNameNow(t *testing.T) {
	t.Parallel()
	into := func(c mailbox.Copy) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{c}} }
	for how, fall := range map[string]func(*rig.Rig, func()){
		"it has had a notice": func(r *rig.Rig, change func()) {
			r.Wire.HoldUpAllButSignals(a, 1500*time.Millisecond)
			change()
		},
		"an old disk links soon": restoreApart(100 * time.Millisecond),
		"an old disk links late": restoreApart(8 * time.Second),
	} {
		for by, script := range map[string]func(backend.Case) mailbox.Filing{
			"a detail":         nil,
			"fileinto":         func(backend.Case) mailbox.Filing { return into(mailbox.Copy{Folder: "Scans"}) },
			"fileinto :create": func(backend.Case) mailbox.Filing { return into(mailbox.Copy{Folder: "Scans", Create: true}) },
			"mailboxexists": func(c backend.Case) mailbox.Filing {
				if c.Lookups.HasFolder("Team", "") {
					return into(mailbox.Copy{Folder: "Scans"})
				}
				return into(mailbox.Copy{Folder: backend.Kept})
			},
		} {
			t.Run(how+"/"+by, func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					detail := "Scans"
					if script != nil {
						detail, r.Tweak = "", func(o *node.Options) { o.Filter = scripted(script) }
					}
					r.Pair()
					rig.RunCommands(r, a, staleAccount, "CREATE Scans")
					r.Settle()
					fall(r, func() { rig.RunCommands(r, a, staleAccount, "RENAME Scans Team", "CREATE Scans") })
					offerUntilTaken(r, detail)
					wantInFolder(r, "Scans", 1)
					wantInFolder(r, "Team", 0)
					wantInFolder(r, mailbox.Inbox, 0)
				})
			})
		}
	}
}

// Bug CO9.
func TestAnOldDiskTakesNoNewMailForARetry(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) { o.RetryWindow = 10 * time.Second }
		r.Pair()
		r.Must(offerWithDetail(r, a, ""))
		r.Settle()
		restoreApart(time.Second)(r, func() {
			rig.RunCommands(r, a, staleAccount, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE")
			time.Sleep(time.Minute)
		})
		offerUntilTaken(r, "")
		wantInFolder(r, mailbox.Inbox, 1)
	})
}
