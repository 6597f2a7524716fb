package roster

import (
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func TestBugQ17ANewMachineLearnsWhoseAnAccountIsBeforeItAsksTheDatabase(t *testing.T) {
	t.Parallel()
	ann := auth.Account{Name: "ann"}
	for name, old := range map[string]auth.Record{
		"from before the database": {Account: ann, Password: "{PLAIN}first"},
		"from before its ids":      {Account: ann, Password: "{PLAIN}first", FromDatabase: true},
	} {
		sides := twoRosters(t, old.Line())
		held := auth.Record{Account: ann, FromDatabase: true, ID: auth.HashID("1"), Held: auth.OtherID}
		must.Succeed(t, os.WriteFile(sides[0].files.Accounts, []byte(held.Line()), 0o600))
		fresh := sides[1]
		must.Succeed(t, fresh.compare(t.Context()))
		if got, _ := fresh.review().contents.Find("ann"); got.Line() != held.Line() {
			t.Errorf("with a line %s it has %q, want %q", name, got.Line(), held.Line())
		}
	}
}

func TestBugQ17ANewMachineLearnsWhoseARenamedAccountIs(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	old, fresh := sides[0], sides[1]
	must.Succeed(t, old.files.Rename("ann", "anne"))
	held := auth.Record{Account: auth.Account{Name: "anne", AssignedKey: "ann"}, FromDatabase: true, ID: auth.HashID("1"), Held: auth.OtherID}
	must.Succeed(t, os.WriteFile(old.files.Accounts, []byte(held.Line()), 0o600))
	must.Succeed(t, fresh.compare(t.Context()))
	if got, _ := fresh.review().contents.Find("anne"); got.Line() != held.Line() {
		t.Errorf("it has %q, want %q", got.Line(), held.Line())
	}
}

// list gives a side a database's answer, and returns the line that its first account then has.
func list(t *testing.T, r *Roster, answer ...auth.Record) auth.Record {
	t.Helper()
	r.started, r.status = make(chan struct{}), func() replica.Status { return replica.Status{Linked: true} }
	close(r.started)
	must.Get(r.copyDatabase(t.Context(), answer))(t)
	got, _ := r.review().contents.Find(answer[0].Name)
	return got
}

func TestBugQ17ASideWhoseFileIsOverwrittenStillKnowsWhoseAnAccountIs(t *testing.T) {
	t.Parallel()
	ann := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true}
	for _, old := range []string{"ann:{PLAIN}first\n", ann.Line(), ""} {
		sides := twoRosters(t, "ann:{PLAIN}first\n")
		meet(t, sides, 0)
		owner, next := ann, ann
		owner.ID, next.ID, next.Password = auth.HashID("1"), auth.HashID("2"), "{PLAIN}new"
		for side, r := range sides {
			for _, answer := range []auth.Record{owner, owner, next} {
				must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
				got := list(t, r, answer)
				if held := answer.ID == next.ID; got.ID != owner.ID || (got.Held == auth.OtherID) != held || (got.Password == "") != held {
					t.Errorf("side %d was given the file %q and the answer %q, and has %q", side, old, answer.Line(), got.Line())
				}
			}
		}
		must.Succeed(t, sides[0].files.ForgetID("ann"))
		meet(t, sides, 0)
		for side, r := range sides {
			if got := list(t, r, next); got.Line() != next.Line() {
				t.Errorf("the new id has been accepted, and side %d has %q", side, got.Line())
			}
		}
	}
}

// The side has had no listing since the upgrade.
func TestBugQ17AFileThatIsOverwrittenBeforeTheFirstListingTakesNoNewID(t *testing.T) {
	t.Parallel()
	ann := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true, ID: auth.HashID("1")}
	sides := twoRosters(t, ann.Line())
	meet(t, sides, 0)
	must.Succeed(t, os.WriteFile(sides[1].files.Accounts, []byte("ann:{PLAIN}first\n"), 0o600))
	meet(t, sides, 0)
	ann.Password, ann.ID = "{PLAIN}new", auth.HashID("2")
	if got := list(t, sides[1], ann); got.Password == ann.Password {
		t.Errorf("the new owner's password opens the old mailbox: %q", got.Line())
	}
}

func TestBugQ17AnOldFileLiftsNoHoldBeforeTheNextListing(t *testing.T) {
	t.Parallel()
	const old = "ann:{PLAIN}first\n"
	sides := twoRosters(t, old)
	meet(t, sides, 0)
	r := sides[0]
	for _, id := range []string{"1", "2"} {
		list(t, r, auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true, ID: auth.HashID(id)})
	}
	must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
	if served(r, "ann") {
		t.Error("the old owner's mailbox takes the new owner's mail")
	}
}

// The steps are those of docs/databases.md.
func TestATableThatIsNumberedAnewTakesOverOnceTheIDsAreDeleted(t *testing.T) {
	t.Parallel()
	const old = "ann:{PLAIN}first\nbob:{PLAIN}first\n"
	sides := twoRosters(t, old)
	meet(t, sides, 0)
	r := sides[0]
	row := func(name, id string) auth.Record {
		return auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}first", FromDatabase: true, ID: auth.HashID(id)}
	}
	list(t, r, row("ann", "1"), row("bob", "2"))
	must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
	if got := list(t, r, row("ann", "2"), row("bob", "1")); got.Held == "" {
		t.Errorf("with another account's id it has %q", got.Line())
	}
	must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
	must.Succeed(t, os.Remove(r.files.idsPath()))
	if got, want := list(t, r, row("ann", "2"), row("bob", "1")), row("ann", "2"); got.Line() != want.Line() {
		t.Errorf("it has %q, want %q", got.Line(), want.Line())
	}
}
