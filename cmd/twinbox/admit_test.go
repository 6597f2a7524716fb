package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bugs OP12 and OP13, among others.
func TestAnAdmittedMachinesLocksHoldsAndRevocationsStay(t *testing.T) {
	d := newDrill(t)
	d.account(d.A, "o", "add other@x")
	d.imap(d.A, "SETACL INBOX other@x lr", "CREATE Work", "SETACL Work other@x lr")
	awaitCalm(t, d.Pair)
	expect(t, d.A, "backup "+d.backup, 0)
	d.spares.write(d.spares.A, string(must.Get(os.ReadFile(d.file(d.A)))(t)))
	spare := d.resumed()
	d.imap(spare, "DELETEACL INBOX other@x", "DELETE Work")
	d.expunge(spare)
	expect(t, spare, "undelete first@x --alone", 0, "1 message")
	expect(t, spare, "account lock other@x", 0)
	expect(t, spare, "account set first@x --legal-hold", 1, "has made the change")
	d.A.Kill()
	d.awaitRefused(spare)

	expect(t, d.B, "admit --yes", 0)
	awaitStatus(t, spare, "it is side a", func(p status.Pair) bool { return p.Health == status.OK })
	for s, file := range map[*pair.Server]string{spare: d.spares.file(spare), d.B: d.file(d.B)} {
		d.holds(s, "INBOX", "one")
		c, _ := session(t, s, "first@x", "first")
		for folder, shared := range map[string]bool{"INBOX": false, "Work": true} {
			if rights := fmt.Sprint(must.Get(c.Do("GETACL %s", folder))(t)); strings.Contains(rights, "other@x") != shared {
				t.Errorf("side %v's %s has the rights %s", s.Side, folder, rights)
			}
		}
		if accounts := string(must.Get(os.ReadFile(file))(t)); !strings.Contains(accounts, ":lock") {
			t.Errorf("side %v has no lock:\n%s", s.Side, accounts)
		}
	}
	must.Succeed(t, spare.Stop())
	expect(t, d.B, "quota --all", 0, "legal hold")
}
