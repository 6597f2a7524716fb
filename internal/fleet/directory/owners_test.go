package directory_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug L10. In a fleet too, a database's replica that is behind must not give a name's new account to its old owner.
func TestAFleetGivesANewOwnersAccountToNoEarlierID(t *testing.T) {
	d := start(t)
	lists := func(id string) auth.Record {
		listed := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}" + id, FromDatabase: true, ID: auth.HashID(id)}
		must.Get(d.CopyDatabase(t.Context(), []auth.Record{listed}))(t)
		return must.Get(d.Account(t.Context(), "ann"))(t).Record()
	}
	lists("old")
	must.Succeed(t, d.Remove(t.Context(), "ann")) // these two are `account accept`
	must.Get(d.Add(t.Context(), auth.Record{Account: auth.Account{Name: "ann"}, FromDatabase: true, Held: auth.Unlisted}, ""))(t)

	for _, id := range []string{"old", "new", "old", "new"} {
		if r := lists(id); (r.Held == "") != (id == "new") || r.Password == "{PLAIN}old" {
			t.Errorf("the database gives the %s id, and the account is %q", id, r.Line())
		}
	}
	lists("old")
	must.Succeed(t, d.ForgetID(t.Context(), "ann"))
	if r := lists("old"); r.Held != "" {
		t.Errorf("after `accept --keep-mail` the account is %q", r.Line())
	}
}

// Bug L10.
func TestAFleetRemembersTheIDOfAnOwnerWhoWasRenamed(t *testing.T) {
	d, ctx := start(t), t.Context()
	stale := []auth.Record{{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}old", FromDatabase: true, ID: auth.HashID("old")}}
	must.Get(d.CopyDatabase(ctx, stale))(t)
	must.Succeed(t, d.Rename(ctx, "ann", "anne"))
	must.Get(d.Add(ctx, auth.Record{Account: auth.Account{Name: "ann"}, FromDatabase: true, Held: auth.Unlisted}, ""))(t)
	must.Succeed(t, d.Remove(ctx, "anne"))
	must.Get(d.CopyDatabase(ctx, stale))(t)
	if r := must.Get(d.Account(ctx, "ann"))(t).Record(); r.Held != auth.FormerID {
		t.Errorf("the new owner's account is %q", r.Line())
	}
}

// Bug T12. Ann is on the pair that is followed, and sales@ is hers until it is the name of an account on the other.
func TestNoPairTakesAnotherPairsAccountForAnAlias(t *testing.T) {
	const ann, sales = "ann:::::::pair=p aliases=sales,info\n", "sales:::::::pair=q\n"
	restore := func(t *testing.T, d *directorytest.Directory, name string) error {
		return d.Restore(t.Context(), must.Get(d.Removed(t.Context(), name))(t)[0], "test")
	}
	for name, story := range map[string]func(*testing.T, *directorytest.Directory){
		"added": func(t *testing.T, d *directorytest.Directory) {
			importText(t, d, ann)
			add(t, d, "sales", "q")
		},
		"renamed": func(t *testing.T, d *directorytest.Directory) {
			importText(t, d, ann+"shop:::::::pair=q\n")
			must.Succeed(t, d.Rename(t.Context(), "shop", "sales"))
		},
		"imported later":   func(t *testing.T, d *directorytest.Directory) { importText(t, d, ann+sales) },
		"imported earlier": func(t *testing.T, d *directorytest.Directory) { importText(t, d, sales+ann) },
		"restored": func(t *testing.T, d *directorytest.Directory) {
			importText(t, d, sales)
			must.Succeed(t, d.Remove(t.Context(), "sales"))
			importText(t, d, ann)
			must.Succeed(t, restore(t, d, "sales"))
		},
		"added while Ann was removed": func(t *testing.T, d *directorytest.Directory) {
			importText(t, d, ann)
			must.Succeed(t, d.Remove(t.Context(), "ann"))
			add(t, d, "sales", "q")
			must.Succeed(t, restore(t, d, "ann"))
		},
		"listed by a database": func(t *testing.T, d *directorytest.Directory) {
			importText(t, d, ann)
			must.Get(d.CopyDatabase(t.Context(), []auth.Record{{Account: auth.Account{Name: "sales"}, FromDatabase: true}}))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := start(t)
			story(t, d)
			f := follow(t, d, "")
			f.awaitAnswer(t, "info", nil)
			if r, err := f.Portion.Find("sales"); !errors.Is(err, auth.ErrBusy) {
				t.Errorf("the mail goes to %q (%v)", r.Name, err)
			}
			must.Succeed(t, d.Remove(t.Context(), "sales"))
			f.awaitAnswer(t, "sales", auth.ErrUnknown)
		})
	}
}

// Bug T13.
func TestANewPasswordLiftsNoNologin(t *testing.T) {
	d, ctx := start(t), t.Context()
	importText(t, d, "ann:{PLAIN}old::::::nologin\n")
	err := d.SetPassword(ctx, "ann", "{PLAIN}new")
	if a := must.Get(d.Account(ctx, "ann"))(t); err == nil || !a.Disabled || a.Password != "" {
		t.Errorf("the command says %v, and the account is %+v", err, a)
	}
	must.Succeed(t, d.Enable(ctx, "ann", "{PLAIN}newer"))
	if a := must.Get(d.Account(ctx, "ann"))(t); a.Disabled || a.Password != "{PLAIN}newer" {
		t.Errorf("the account is not open: %+v", a)
	}
}

// Bug Z11. A guard for the fix of F2. It PASSES without any fix and with a right one, and fails if the import marks a renamed account's
// former name as removed before it has stored all the lines. That name's new owner is then passed over in silence, and its mail bounces.
func TestAnImportKeepsTheNewOwnerOfAFormerName(t *testing.T) {
	d := start(t)
	const file = "anne@x:{PLAIN}anne::::::key=ann@x\nann@x:{PLAIN}other::::::key=ann@x*1\n"
	got, err := d.Import(t.Context(), strings.NewReader(file), func(line int, err error) { t.Errorf("line %d: %v", line, err) })
	if err != nil || got != (directory.Imported{Added: 2}) {
		t.Errorf("the import says %+v (%v), want 2 added", got, err)
	}
	if ann, err := d.Account(t.Context(), "ann@x"); err != nil || ann.Key() != "ann@x*1" {
		t.Errorf("the new Ann has the key %q (%v)", ann.Key(), err)
	}
}

// Bug X5. With etcd's roles "no pair can write an account". But a pair may write its own records under removed/, and
// `twinbox account restore` makes an account of whatever such a record holds: any key, members and move. So a thief of one
// pair's key gets another pair's password hashes, and can have that pair open any of its mailboxes to a password of his own.
func TestAPairCanNotWriteAnAccountByWayOfARestore(t *testing.T) {
	for name, forged := range map[string]*directory.Account{
		"control": nil,
		"hashes":  {Members: []string{"boss"}},
		"mail":    {AssignedKey: "boss", Password: "{PLAIN}thief", Move: &directory.Move{From: "p", To: "q", Phase: directory.Frozen, Step: "s"}},
	} {
		t.Run(name, func(t *testing.T) {
			d, ctx := start(t), t.Context()
			add(t, d, "ann", "p")
			add(t, d, "boss", "q")
			must.Succeed(t, d.Remove(ctx, "ann"))

			if forged != nil { // by pair p, within the role that docs/fleet.md gives it
				const path = "/twinbox/1/removed/p/ann"
				p := must.Get(etcd.New(etcd.Config{Endpoints: d.Config.Endpoints, Logger: zap.NewNop()}))(t)
				defer p.Close()
				var record map[string]any
				must.Succeed(t, json.Unmarshal(must.Get(p.Get(ctx, path))(t).Kvs[0].Value, &record))
				record["account"] = forged
				must.Get(p.Put(ctx, path, string(must.Value(json.Marshal(record)))))(t)
			}

			if err := d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "the operator"); err != nil && forged != nil {
				return // to refuse will do
			}
			ann := must.Get(d.AccountAt(ctx, "p", "ann"))(t)
			if hash := ann.MemberPasswords["boss"]; hash != "" {
				t.Errorf("pair p's share now has the password hash of an account of pair q: %s", hash)
			}
			if ann.Move != nil { // the clerk takes this step for it
				ann = must.Get(d.Take(ctx, "p", ann.StepTo(directory.Freeing)))(t)
			}
			if ann.Key() != "ann" || ann.Pair != "p" {
				t.Errorf("pair %s now opens the mail of %q to the login ann, with the password %s", ann.Pair, ann.Key(), ann.Password)
			}
		})
	}
}
