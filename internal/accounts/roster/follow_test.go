package roster

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func row(name, id, password string) auth.Record {
	return auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}" + password, FromDatabase: true, ID: id}
}

// Bug K292.
func TestACommandOnASideWithAnOldListingBringsNoOldPasswordBack(t *testing.T) {
	t.Parallel()
	rename := func(f Files) error { return f.Rename("ann", "anna") }
	restore := func(f Files) error {
		_, err := f.Restore(must.Get(f.Removed())(t)[0])
		return err
	}
	remove := func(f Files) error { return f.Remove("ann") }
	accept := func(f Files) error { return f.ForgetID("ann") }
	for name, commands := range map[string][]func(Files) error{"rename": {rename}, "restore": {remove, restore}, "accept": {accept}} {
		for _, id := range []string{"", auth.HashID("1")} {
			for _, listedAs := range []string{"ann", "anna"} {
				t.Run(fmt.Sprint(name, " ", id, " ", listedAs), func(t *testing.T) {
					stolen := row("ann", id, "stolen")
					sides := twoRosters(t, stolen.Line())
					stale, fresh := sides[0], sides[1]
					meet(t, sides, 0)
					list(t, fresh, row("ann", id, "fresh"))
					list(t, fresh, row(listedAs, id, "fresh"))
					for i, command := range commands {
						must.Succeed(t, command(stale.files))
						if name == "accept" {
							list(t, stale, stolen)
						}
						meet(t, sides, 0)
						if got, _ := fresh.review().contents.Find(fresh.NameNow("ann")); got.Password == stolen.Password {
							t.Errorf("after command %d the side that knew better has %q", i, got.Line())
						}
					}
				})
			}
		}
	}
}

func TestASideThatHearsLateOfAnAcceptedRowTakesItFromItsOwnListing(t *testing.T) {
	t.Parallel()
	for _, ids := range [][2]string{{}, {auth.HashID("1"), auth.HashID("2")}} {
		sides := twoRosters(t, row("ann", ids[0], "first").Line())
		meet(t, sides, 0)
		next := row("ann", ids[1], "next")
		next.MayBeAnothers = next.ID == ""
		list(t, sides[0], next)
		must.Succeed(t, sides[0].files.ForgetID("ann"))
		list(t, sides[0], next)
		meet(t, sides, 0)
		if got := list(t, sides[1], next); got.Password != next.Password || got.Held != "" {
			t.Errorf("the late side has %q", got.Line())
		}
	}
}
