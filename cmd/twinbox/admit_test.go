package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/wire"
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

	expect(t, d.B, "admit --yes --drop-changes", 0)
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

// Bug admit.
func TestAMachineIsAdmittedWithItsChangesOrNotAtAllUnlessTheOperatorDropsThem(t *testing.T) {
	d := newDrill(t)
	d.account(d.A, "o", "add other@x")
	must.Succeed(t, errors.Join(deliver(d.A.LMTP, "first@x", "flagged"), deliver(d.A.LMTP, "first@x", "moved")))
	awaitCalm(t, d.Pair)
	expect(t, d.A, "backup "+d.backup, 0)
	d.spares.write(d.spares.A, string(must.Get(os.ReadFile(d.file(d.A)))(t)))
	spare := d.resumed()
	d.imap(spare, "CREATE Work", "SETACL Work other@x lr", "SELECT INBOX", `STORE 2 +FLAGS (\Flagged)`, "MOVE 3 Work")
	d.expunge(spare)
	d.spares.account(spare, "another", "passwd other@x")
	d.A.Kill()
	d.awaitRefused(spare)

	expect(t, d.B, "admit --yes", 1, "1 deletion, 1 move, 1 flag change", "1 granted right, 1 changed account", "--keep-changes")
	d.holds(d.B, "INBOX", "flagged", "moved", "one")
	expect(t, d.B, "admit --yes --keep-changes", 0)
	awaitStatus(t, spare, "it is side a", func(p status.Pair) bool { return p.Sides[0].Linked && !p.Sides[0].StandingBy })
	for _, s := range []*pair.Server{d.B, spare} {
		d.holds(s, "INBOX", "flagged")
		d.holds(s, "Work", "moved")
		c, _ := session(t, s, "first@x", "first")
		must.Get(c.Do("SELECT INBOX"))(t)
		if flags := must.Get(c.Do("UID FETCH 1:* FLAGS"))(t).Messages()[0].Flags; !strings.Contains(fmt.Sprint(flags), "Flagged") {
			t.Errorf("side %v has the flags %v", s.Side, flags)
		}
		if rights := fmt.Sprint(must.Get(c.Do("GETACL Work"))(t)); !strings.Contains(rights, "other@x") {
			t.Errorf("side %v has the rights %s", s.Side, rights)
		}
		session(t, s, "other@x", "another")
	}
}

func TestAMachineThatHasOnlyTakenMailIsAdmittedWithNoChoice(t *testing.T) {
	d := newDrill(t)
	spare := d.resumed()
	must.Succeed(t, deliver(spare.LMTP, "first@x", "two"))
	d.holds(spare, "INBOX", "one", "two")
	d.A.Kill()
	d.awaitRefused(spare)
	expect(t, d.B, "admit --yes", 0)
	awaitStatus(t, spare, "it is side a", func(p status.Pair) bool { return p.Health == status.OK })
	d.holds(d.B, "INBOX", "one", "two")
}

// Bugs K178 and K179.
func TestChangesThatAMachineHasGivenAnotherPeerAreDroppedOnlyIfTheOperatorSaysSo(t *testing.T) {
	d := newDrill(t)
	must.Succeed(t, deliver(d.A.LMTP, "first@x", "flagged"))
	awaitCalm(t, d.Pair)
	expect(t, d.A, "backup "+d.backup, 0)
	for _, s := range d.spares.Servers() {
		d.aim(s, d.spares.Wire.Address(s.Side))
	}
	spare := d.restored()
	d.spares.start(d.spares.B)
	d.imap(spare, "CREATE Work", "SELECT INBOX", `STORE 2 +FLAGS (\Flagged)`)
	d.expunge(spare)
	awaitStatus(t, spare, "they are in no log", func(p status.Pair) bool { return p.Sides[0].Backlog.Accounts == 0 })
	must.Succeed(t, d.spares.Stop())
	d.A.Kill()
	d.aim(spare, d.reach.Address(wire.A))
	start(t, spare)
	d.reach.Heal()
	d.awaitNamed(spare)

	for _, flag := range []string{"", " --keep-changes"} {
		expect(t, d.B, "admit --yes"+flag, 1, "1 deletion, 1 flag change, 1 folder change", "--drop-changes")
	}
	expect(t, d.B, "admit --yes --drop-changes", 0)
	awaitStatus(t, spare, "it is side a", func(p status.Pair) bool { return p.Sides[0].Linked && p.Sides[0].CaughtUp })
	d.holds(spare, "INBOX", "flagged", "one")
}
