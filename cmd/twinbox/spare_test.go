package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bug J31.

const drillLease = "peer.lease = \"1s\"\n"

// drill is a production pair with one message, a backup of side a, and two spare machines with the same key.
type drill struct {
	twoFiles
	spares twoFiles
	backup string
	reach  *wire.Wire // from the spare a to the real b; cut at first
}

func newDrill(t *testing.T, settings ...string) *drill {
	t.Parallel()
	d := &drill{twoFiles: startTwoFiles(t, drillLease+strings.Join(settings, "\n")), spares: newTwoFiles(t, ""), backup: t.TempDir()}
	must.Succeed(t, deliver(d.A.LMTP, "first@x", "one"))
	awaitCalm(t, d.Pair)
	expect(t, d.A, "backup "+d.backup, 0)
	d.reach = must.Get(wire.New(d.spares.A.Peer, d.B.Peer))(t)
	t.Cleanup(d.reach.Close)
	d.reach.Cut()
	d.aim(d.spares.A, d.reach.Address(wire.A))
	return d
}

// aim gives a spare production's key, and an address for its peer.
func (d *drill) aim(spare *pair.Server, address string) {
	d.spares.configure(spare, fmt.Sprintf("%speer.address = %q\npeer.key_file = %q", drillLease, address, filepath.Join(filepath.Dir(d.Accounts), "pair.key")))
}

func (d *drill) restored() *pair.Server {
	expect(d.t, d.spares.A, "restore server "+d.backup, 0)
	start(d.t, d.spares.A)
	return d.spares.A
}

func (d *drill) resumed() *pair.Server {
	expect(d.t, d.restored(), "resume --yes", 0, "is serving")
	return d.spares.A
}

func (d *drill) imap(s *pair.Server, commands ...string) {
	d.t.Helper()
	c, _ := session(d.t, s, "first@x", "first")
	for _, command := range commands {
		must.Get(c.Do("%s", command))(d.t)
	}
}

func (d *drill) expunge(s *pair.Server) {
	d.t.Helper()
	d.imap(s, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
}

// holds checks the subjects in a folder.
func (d *drill) holds(s *pair.Server, folder string, want ...string) {
	d.t.Helper()
	c, _ := session(d.t, s, "first@x", "first")
	must.Get(c.Do("SELECT %s", folder))(d.t)
	must.Get(c.Do("EXPUNGE"))(d.t) // so that a mark counts as a loss
	var got []string
	for _, m := range must.Get(c.Do("UID FETCH 1:* BODY.PEEK[]"))(d.t).Messages() {
		_, rest, _ := strings.Cut(string(m.Body), "Subject: ")
		got = append(got, strings.Fields(rest)[0])
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		d.t.Errorf("side %v's %s holds %v, want %v", s.Side, folder, got, want)
	}
}

func (d *drill) awaitNamed(spare *pair.Server) {
	d.t.Helper()
	var name string
	awaitStatus(d.t, spare, "it answers", func(p status.Pair) bool {
		name = p.Sides[0].Machine
		return name != ""
	})
	awaitStatus(d.t, d.B, "side b names the spare", func(p status.Pair) bool {
		return slices.ContainsFunc(p.Problems, func(p status.Problem) bool { return strings.Contains(p.Text, "`twinbox admit "+name+"`") })
	})
}

// awaitRefused lets the spare reach side b.
func (d *drill) awaitRefused(spare *pair.Server) {
	d.t.Helper()
	d.reach.Heal()
	d.awaitNamed(spare)
	awaitStatus(d.t, spare, "the spare stands by", func(p status.Pair) bool { return p.Sides[0].StandingBy })
}

func (d *drill) part() {
	d.Wire.Cut()
	awaitStatus(d.t, d.B, "side b is apart", func(p status.Pair) bool { return !p.Sides[1].Linked })
}

// unharmed brings the real a back, beside the spare.
func (d *drill) unharmed(inbox ...string) {
	d.t.Helper()
	d.Wire.Heal()
	if !d.A.Running() {
		start(d.t, d.A)
	}
	d.start()
	for _, s := range d.Servers() {
		d.holds(s, "INBOX", inbox...)
	}
}

func TestADrillOnARestoredSpareDeletesNothing(t *testing.T) {
	d := newDrill(t)
	spare := d.resumed()
	d.expunge(spare)
	d.part()
	d.awaitRefused(spare)
	answers(t, spare, "first@x", 451)
	expect(t, spare, "resume --yes", 1, "twinbox admit")
	expect(t, spare, "reinstate", 1)
	expect(t, spare, "admit --yes", 1, "on the other side")
	d.unharmed("one")
}

func TestAnEmptySpareThatHasKnockedTakesNobodysPlace(t *testing.T) {
	d := newDrill(t)
	spare := d.spares.A
	start(t, spare)
	d.awaitRefused(spare)
	d.part()
	d.B.Kill()
	must.Succeed(t, errors.Join(spare.Stop(), spare.Wipe())) // so that only side b remembers
	start(t, d.B, spare)
	d.awaitRefused(spare)
	d.unharmed("one")
}

// usedClone copies side a, witness and all, and deletes the message there. Production takes a second one.
func (d *drill) usedClone() *pair.Server {
	t, clone := d.t, d.spares.A
	d.A.Pause()
	err := exec.Command("cp", "-a", d.A.Data, d.A.Witness, clone.Dir).Run()
	d.A.Resume()
	must.Succeed(t, errors.Join(err, deliver(d.A.LMTP, "first@x", "two")))
	awaitCalm(t, d.Pair)
	start(t, clone)
	d.expunge(clone)
	return clone
}

func TestACloneWithTheWitnessDeletesNothing(t *testing.T) {
	d := newDrill(t)
	clone := d.usedClone()
	d.A.Kill()
	d.awaitRefused(clone)
	d.unharmed("one", "two")
}

// Bug J34.
func TestACloneThatLosesItsWitnessAfterADrillDeletesNothing(t *testing.T) {
	d := newDrill(t)
	clone := d.usedClone()
	must.Succeed(t, errors.Join(clone.Stop(), os.Remove(clone.Witness)))
	start(t, clone)
	d.A.Kill()
	d.awaitRefused(clone)
	d.unharmed("one", "two")
}

// cloneOfStoppedA has all of its original's last run. It deletes the message, and loses its witness. The original links again, and is killed.
func (d *drill) cloneOfStoppedA() *pair.Server {
	t, clone := d.t, d.spares.A
	must.Succeed(t, d.A.Stop())
	must.Succeed(t, exec.Command("cp", "-a", d.A.Data, d.A.Witness, clone.Dir).Run())
	d.start(d.A)
	start(t, clone)
	d.expunge(clone)
	must.Succeed(t, errors.Join(clone.Stop(), os.Remove(clone.Witness)))
	start(t, clone)
	d.A.Kill()
	return clone
}

// Bug E40.
func TestACloneOfAStoppedSideThatLosesItsWitnessDeletesNothing(t *testing.T) {
	d := newDrill(t)
	d.awaitRefused(d.cloneOfStoppedA())
	d.unharmed("one")
}

// Bug L70.
func TestACloneOfAMachineThatHasBeenReplacedDeletesNothing(t *testing.T) {
	d := newDrill(t)
	clone := d.cloneOfStoppedA()
	must.Succeed(t, errors.Join(d.A.Wipe(), os.Remove(d.A.Witness)))
	d.start(d.A)
	d.A.Kill()
	must.Succeed(t, d.B.Stop()) // so that only its disk remembers
	start(t, d.B)
	d.awaitRefused(clone)
	d.unharmed("one")
}

// Bug J37.
func TestASideThatHasLostOnlyItsWitnessKeepsWhatItDidApart(t *testing.T) {
	d := newDrill(t)
	d.part()
	d.expunge(d.A)
	d.account(d.A, "o", "add other@x")
	d.A.Kill()
	must.Succeed(t, os.Remove(d.A.Witness))
	d.unharmed()
	awaitAnswer(t, d.B, "other@x", 250)
}

func TestDeclareGoneLetsNoSpareIn(t *testing.T) {
	d := newDrill(t)
	spare := d.resumed()
	d.expunge(spare)
	d.A.Kill()
	d.part()
	expect(t, d.B, "declare-gone --yes", 0)
	d.awaitRefused(spare)
	d.unharmed("one")
}

func TestAnAccountThatIsRemovedOnASpareStays(t *testing.T) {
	d := newDrill(t)
	spare := d.resumed()
	d.spares.account(spare, "", "remove first@x")
	d.A.Kill()
	d.awaitRefused(spare)
	answers(t, d.B, "first@x", 250)

	expect(t, d.B, "admit --yes --drop-changes", 0, "becomes side a")
	awaitStatus(t, spare, "it is side a", func(p status.Pair) bool { return p.Health == status.OK })
	answers(t, d.B, "first@x", 250)
	awaitAnswer(t, spare, "first@x", 250)
}

func TestTwoSparesThatHaveLinkedDismissNobody(t *testing.T) {
	d := newDrill(t)
	for _, s := range d.spares.Servers() {
		d.aim(s, d.spares.Wire.Address(s.Side))
	}
	spare := d.restored()
	d.spares.start(d.spares.B)
	must.Succeed(t, deliver(spare.LMTP, "first@x", "theirs"))
	awaitStatus(t, spare, "it is in no log", func(p status.Pair) bool { return p.Sides[0].Backlog.Accounts == 0 })
	must.Succeed(t, d.spares.Stop())
	d.A.Kill()
	d.aim(spare, d.reach.Address(wire.A))
	start(t, spare)
	d.reach.Heal()
	d.awaitNamed(spare)
	d.holds(d.B, "INBOX", "one")
	d.unharmed("one")

	// Bugs J18 and J27: the linked pair names it, and takes all its mail on a command.
	d.awaitNamed(spare)
	expect(t, d.B, "admit --yes", 0, "The pair is linked")
	awaitStatus(t, spare, "it may be switched off", func(p status.Pair) bool { return p.Sides[0].HandedOver })
	awaitCalm(t, d.Pair)
	d.unharmed("one", "theirs")
}

func TestAnAdmittedSpareBringsOnlyItsMail(t *testing.T) {
	d := newDrill(t)
	d.account(d.A, "o", "add other@x")
	d.imap(d.A, "CREATE Work", "CREATE Play", "SELECT INBOX", "COPY 1 Work", "COPY 1 Play")
	for _, subject := range []string{"three", "two"} {
		must.Succeed(t, deliver(d.A.LMTP, "first@x", subject))
	}
	awaitCalm(t, d.Pair)
	expect(t, d.A, "backup "+d.backup, 0)
	d.spares.write(d.spares.A, string(must.Get(os.ReadFile(d.file(d.A)))(t)))
	spare := d.resumed()
	d.expunge(spare)
	d.imap(spare, "SETACL INBOX other@x lr")
	must.Succeed(t, deliver(spare.LMTP, "first@x", "new"))
	d.imap(spare, "SELECT INBOX", "CREATE Mine", "COPY 3 Mine", `STORE 2 +FLAGS (\Deleted)`, "MOVE 1 Trash", "DELETE Work", "RENAME Play Zoo")
	d.A.Kill()
	d.awaitRefused(spare)

	expect(t, d.B, "admit nobody --yes", 1, "no such machine")
	expect(t, d.B, "admit --yes --drop-changes", 0)
	awaitStatus(t, spare, "it is side a", func(p status.Pair) bool { return p.Health == status.OK })
	for _, s := range []*pair.Server{spare, d.B} {
		d.holds(s, "INBOX", "new", "one", "three", "two")
		d.holds(s, "Work", "one")
		d.holds(s, "Play", "one")
		d.holds(s, "Mine", "new")
		c, _ := session(t, s, "first@x", "first")
		if rights := fmt.Sprint(must.Get(c.Do("GETACL INBOX"))(t)); strings.Contains(rights, "other@x") || !strings.Contains(rights, "first@x") {
			t.Errorf("side %v has the rights %s", s.Side, rights)
		}
	}
	expect(t, d.B, "verify", 0)
}

func TestADrillWithItsOwnKeyLeavesProductionAlone(t *testing.T) {
	d := newDrill(t)
	key := filepath.Join(t.TempDir(), "pair.key")
	must.Succeed(t, os.WriteFile(key, []byte(rand.Text()+rand.Text()), 0o600))
	d.spares.configure(d.spares.A, fmt.Sprintf("%speer.address = %q\npeer.key_file = %q", drillLease, d.B.Peer, key))
	d.part()
	d.expunge(d.resumed())
	d.unharmed("one")
	awaitCalm(t, d.Pair)
}

// Bug S10, for a side that has served a client.
func TestAnEmptySideThatWasResumedAndUsedHandsOverItsMail(t *testing.T) {
	for name, empty := range map[string]func(*drill){
		"a new disk":    func(d *drill) { must.Succeed(d.t, d.A.Wipe()) },
		"a new machine": func(d *drill) { must.Succeed(d.t, errors.Join(d.A.Wipe(), os.Remove(d.A.Witness))) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDrill(t)
			d.part()
			d.A.Kill()
			empty(d)
			start(t, d.A)
			expect(t, d.A, "resume --yes", 0)
			must.Succeed(t, deliver(d.A.LMTP, "first@x", "two"))
			d.holds(d.A, "INBOX", "two")
			d.admit(d.B)
			d.unharmed("one", "two")
		})
	}
}

// Bug K83. Side b remembers eight outages in which side a served, so the snapshot's is no longer among them.
func TestAnAdmittedSnapshotOfAForgottenOutageShowsNoDeletedMail(t *testing.T) {
	d := newDrill(t, "keep_deleted = 0", "keep_tombstones = 0", `retry_window = "1s"`) // or those would prove the mail deleted
	snapshot := d.spares.A
	outage := func(subject string) {
		d.part()
		awaitStatus(t, d.A, "side a is apart", func(p status.Pair) bool { return !p.Sides[0].Linked })
		must.Succeed(t, deliver(d.A.LMTP, "first@x", subject))
		d.imap(d.A, "SELECT INBOX")
		must.Succeed(t, d.A.Stop())
		d.Wire.Heal()
	}
	d.imap(d.A, "CREATE Work", "SELECT INBOX", "COPY 1 Work")
	outage("two")
	must.Succeed(t, exec.Command("cp", "-a", d.A.Data, d.A.Witness, snapshot.Dir).Run())
	kept := strings.Fields("1 2 3 4 5 6 7 8 new one two")
	d.start(d.A)
	awaitCalm(t, d.Pair)
	expect(t, d.B, "mail expunge first@x --folder Work --every-message", 0, "1 message")
	time.Sleep(6 * time.Second) // twice what its tombstone lasts
	for _, subject := range kept[:8] {
		outage(subject)
		d.start(d.A)
	}
	awaitCalm(t, d.Pair)
	d.A.Kill()
	start(t, snapshot)
	must.Succeed(t, deliver(snapshot.LMTP, "first@x", "new")) // which is no use, and needs no quarantine
	d.awaitRefused(snapshot)

	expect(t, d.B, "admit --yes", 0)
	awaitStatus(t, snapshot, "it is side a", func(p status.Pair) bool { return p.Sides[0].Linked && p.Sides[0].CaughtUp })
	for _, s := range []*pair.Server{snapshot, d.B} {
		d.holds(s, "INBOX", kept...)
		d.holds(s, "Work")
	}
	awaitStatus(t, d.B, "it tells of the quarantine", func(p status.Pair) bool { return p.Sides[1].Quarantines == 1 })
	expect(t, d.B, "export first@x "+t.TempDir()+"/out", 1, "in quarantine") // Bug BH8.
	expect(t, d.B, "account remove first@x", 0)
	expect(t, d.B, "quarantine list first@x", 0, "1 message") // Bug OP8.
	expect(t, d.B, "account restore first@x", 0)
	expect(t, snapshot, "quarantine release first@x --into Recovered", 0)
	d.holds(snapshot, "Recovered", "one")
	d.holds(d.B, "Recovered", "one")
	expect(t, d.B, "verify", 0)
}
