package directory_test

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
)

func row(name, id, password string) auth.Record {
	return auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}" + password, FromDatabase: true, ID: auth.HashID(id)}
}

func TestEveryWayOfAddingKeepsALonePairsAccountsThereUnderTheirKeys(t *testing.T) {
	keys := map[string]string{"anne": "ann", "ann": "ann*1", "bob": auth.FirstKey("bob", auth.HashID("bob")), "cy": "cy"}
	for _, by := range []string{"add", "import", "follow"} {
		t.Run(by, func(t *testing.T) {
			d := start(t)
			must.Succeed(t, errors.Join(d.NoteFormerOwners(t.Context(), "q", []auth.Removed{{Name: "ann", Key: "ann"}}), d.Bring(t.Context(), "q", mailbox.A, keys)))
			var answer []auth.Record
			for name, key := range keys {
				answer = append(answer, row(name, name, "x"))
				switch by {
				case "add":
					add(t, d, name, "")
				case "import":
					importText(t, d, name+":{PLAIN}x\n")
				case "follow":
					must.Get(d.CopyDatabase(t.Context(), answer))(t)
				}
				if a := must.Get(d.Account(t.Context(), name))(t); a.Pair != "q" || a.Key() != key || a.Held != "" {
					t.Errorf("%s is %+v", name, a)
				}
			}
		})
	}
}

func TestAnotherIDGetsNoMailOfALonePairsAccount(t *testing.T) {
	d := start(t)
	must.Succeed(t, d.Bring(t.Context(), "q", mailbox.A, map[string]string{"bob": auth.FirstKey("bob", auth.HashID("1"))}))
	must.Get(d.CopyDatabase(t.Context(), []auth.Record{row("bob", "2", "x")}))(t)
	if a := must.Get(d.Account(t.Context(), "bob"))(t); a.Held != auth.OtherID || a.Password != "" {
		t.Errorf("Bob is %+v", a)
	}
}

func TestAPairThatHasNotRunHoldsUpOnlyNewAccounts(t *testing.T) {
	d := start(t)
	must.Get(d.CopyDatabase(t.Context(), []auth.Record{row("ann", "", "old")}))(t)
	addPairs(t, d, "r")
	if _, err := d.CopyDatabase(t.Context(), []auth.Record{row("ann", "", "new"), row("bob", "", "x")}); !errors.Is(err, directory.ErrNotStarted) {
		t.Errorf("Bob was not refused: %v", err)
	}
	if a := must.Get(d.Account(t.Context(), "ann"))(t); a.Password != "{PLAIN}new" {
		t.Errorf("Ann has the password %s", a.Password)
	}
	importText(t, d, "ann:{PLAIN}x\ncy:{PLAIN}x::::::pair=p\n")
}

func TestNoPairIsChosenForANameThatTwoHaveBrought(t *testing.T) {
	d := start(t)
	for _, pair := range []string{"p", "q"} {
		must.Succeed(t, d.Bring(t.Context(), pair, mailbox.A, map[string]string{"ann": "ann"}))
	}
	if _, err := d.Add(t.Context(), row("ann", "", "x"), ""); err == nil || !strings.Contains(err.Error(), "have each brought") {
		t.Errorf("adding Ann ends with %v", err)
	}
	must.Succeed(t, d.RemovePair(t.Context(), "p"))
	if pair := add(t, d, "ann", ""); pair != "q" {
		t.Errorf("Ann is on pair %s", pair)
	}
}

// Bug T40.
func TestASideEndsNoJoinWhileItsPeersAccountsLackAPlace(t *testing.T) {
	d, ctx := startBeforePairs(t), t.Context()
	ours := map[string]string{"ann": "ann"}
	must.Succeed(t, errors.Join(d.Bring(ctx, "p", mailbox.A, ours), d.Bring(ctx, "p", mailbox.B, map[string]string{"bob": "bob"})))
	importText(t, d, "ann:{PLAIN}x\n")
	if left := must.Get(d.Join(ctx, "p", ours, func(string) bool { return true }))(t); len(left) != 1 || left["bob"] == "" {
		t.Errorf("side a waits for %v", left)
	}
}
