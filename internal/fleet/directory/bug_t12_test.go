package directory_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Ann is on the pair that is followed, and sales@ is hers until it is the name of an account on the other.
func TestBugT12NoPairTakesAnotherPairsAccountForAnAlias(t *testing.T) {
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

func TestBugT13ANewPasswordLiftsNoNologin(t *testing.T) {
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
