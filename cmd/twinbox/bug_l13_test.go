// While the sides are apart, a name goes to a new owner on side a. Side b files the new owner's mail with the old one. After a
// removal status warns of that, and the mail is kept. But after a rename nothing does: the mail stays in the old owner's inbox.
// And if `account erase` is run for the old owner before the sides meet, it erases that mail too, again without a word.

package main

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugL13MailForANewOwnerIsNotLostInSilence(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for name, c := range map[string]struct{ before, after string }{
		"control":               {"remove first@x", ""},
		"the old owner renamed": {"rename first@x second@x", ""},
		"the old owner erased":  {"remove first@x", "account erase first@x"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, "")
			nextSecond := func() {
				now := time.Now().Unix()
				must.Await(t, "the next second", func() bool { return time.Now().Unix() > now })
			}
			p.Wire.Cut()
			p.account(p.A, "", c.before)
			if command(t, "account", "add", "first@x", "--members", "nobody@x", "--config", p.A.ConfigFile).Run() != nil {
				return // to refuse while the sides are apart would do as well
			}
			nextSecond()
			answers(t, p.B, "first@x", 250)
			if nextSecond(); c.after != "" {
				expect(t, p.A, c.after, 1) // it is done when the sides meet
			}
			p.Wire.Heal()
			awaitLink(t, p.Pair)
			time.Sleep(3 * time.Second)

			if status, err := command(t, "status", "--config", p.A.ConfigFile).CombinedOutput(); err == nil {
				folders, _ := command(t, "folders", "--all", "--folder", "INBOX", "--config", p.A.ConfigFile).CombinedOutput()
				old, _ := command(t, "export", "--key", "first@x", "first@x", t.TempDir(), "--config", p.A.ConfigFile).CombinedOutput()
				t.Errorf("status says %.24q of a delivery for the new first@x. The inboxes:\n%sAn export of the old owner: %s", status, folders, old)
			}
		})
	}
}
