package node_test

// When two folders of one name become one after a partition, the access list of one stands for the mail of both, and the other's is dropped
// with all its revocations. So a guest whose rights the owner has revoked reads the private mail that was put there afterwards,
// or a SETACL that got OK is undone. That happens in pour, and in remake, which gives a renamed folder its twin's identity.

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/frontend/namespace"
)

type mergingAccounts struct{}

func (mergingAccounts) Named(name string) (auth.Account, error) { return auth.Account{Name: name}, nil }
func (mergingAccounts) Here(name string) (auth.Account, bool)   { return auth.Account{Name: name}, true }
func (mergingAccounts) WithKey(key string) (auth.Account, bool) { return auth.Account{Name: key}, true }

// doWhileMerging logs in, and runs some commands that must succeed.
func doWhileMerging(r *rig, side int, account string, commands ...string) *client {
	r.t.Helper()
	s := imap.NewServer(imap.Options{Store: r.sides[side], Auth: anybody{},
		Sharing: namespace.Options{Accounts: mergingAccounts{}, Between: func(_, _ string) bool { return true }}})
	c := r.connect(s.Serve, func() { s.Close() })
	r.must(errors.Join(c.do("LOGIN "+account+" secret"), c.do("SELECT INBOX")))
	for _, command := range commands {
		r.must(c.do(command))
	}
	return c
}

func TestBugU3ARevocationHoldsWhenTwoFoldersOfOneNameAreMerged(t *testing.T) {
	t.Parallel()
	const revoke, private = "DELETEACL Team/Pay bob", "APPEND Team/Pay {8+}\r\nsalaries"
	for name, onA := range map[string][]string{
		"control: it is created":                  {"CREATE Team/Pay", revoke, private},
		"it is renamed once private":              {"CREATE Team/New", "DELETEACL Team/New bob", "RENAME Team/New Team/Pay", private},
		"it is created a second time, at the top": {"CREATE Pay", "DELETE Pay", "CREATE Pay", "DELETEACL Pay bob", "APPEND Pay {8+}\r\nsalaries"},
	} {
		atEachHome(t, name, func(r *rig, account string) {
			doWhileMerging(r, a, account, "CREATE Team", "SETACL Team bob lrswik")
			r.settle()
			r.part()
			doWhileMerging(r, a, account, onA...)
			folder := "Team/Pay"
			if strings.Contains(name, "top") {
				folder = "Pay"
				doWhileMerging(r, b, account, "CREATE Pay", "SETACL Pay bob lr")
			} else {
				doWhileMerging(r, b, "bob", "CREATE Shared/"+account+"/Team/Pay")
			}
			r.rejoin()
			r.settle()
			for side := range r.sides {
				bob := doWhileMerging(r, side, "bob")
				if got := bob.ask("SELECT Shared/"+account+"/"+folder) + bob.ask("FETCH 1:* BODY.PEEK[]"); strings.Contains(got, "salaries") {
					r.t.Errorf("on side %d the guest reads mail that was saved after his rights were revoked", side)
				}
			}
		})
	}
}

// Bug U3. A merge never adds a right, and the old folder's mail was never shared.
func TestAFolderThatIsMadeAgainKeepsItsUseButNoNewGrantWhenMailReachesTheOldOne(t *testing.T) {
	t.Parallel()
	for name, onB := range map[string]string{"control: no mail does": "NOOP", "mail does": "APPEND Work {3+}\r\nnew"} {
		atEachHome(t, name, func(r *rig, account string) {
			doWhileMerging(r, a, account, "CREATE Work")
			r.settle()
			r.part()
			doWhileMerging(r, a, account, "DELETE Work", `CREATE Work (USE (\Archive))`, "SETACL Work bob lr")
			doWhileMerging(r, b, account, onB)
			r.rejoin()
			r.settle()
			for _, side := range []int{a, b} {
				owner, merged := doWhileMerging(r, side, account), onB != "NOOP"
				got := owner.ask("GETACL Work") + owner.ask(`LIST "" Work`) + owner.ask("STATUS Work (MESSAGES)")
				if strings.Contains(got, "bob lr") == merged || strings.Contains(got, "MESSAGES 1") != merged || !strings.Contains(got, `\Archive`) {
					r.t.Errorf("on side %d the folder is %q", side, got)
				}
			}
			doWhileMerging(r, a, account, "SETACL Work bob lr")
			doWhileMerging(r, b, "bob", "SELECT Shared/"+account+"/Work")
		})
	}
}

func TestBugU3AMergeKeepsTheSpecialUseAndShowsNoPrivateMailToTheTwinsGuests(t *testing.T) {
	t.Parallel()
	atEachHome(t, "one is private, and nothing was revoked", func(r *rig, account string) {
		r.part()
		doWhileMerging(r, a, account, "CREATE Pay", "DELETE Pay", `CREATE Pay (USE (\Archive))`, "SETACL Pay eve lr", "APPEND Pay {8+}\r\nsalaries")
		doWhileMerging(r, b, account, "CREATE Pay", "SETACL Pay bob lr", "SETACL Pay eve lr")
		r.rejoin()
		r.settle()
		for side := range r.sides {
			owner := doWhileMerging(r, side, account)
			if got := owner.ask("GETACL Pay") + owner.ask(`LIST "" Pay`); strings.Contains(got, "bob") || !strings.Contains(got, `\Archive`) {
				r.t.Errorf("on side %d the folder is %q", side, got)
			}
		}
	})
}
