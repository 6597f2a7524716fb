package moves_test

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug FL9.
func TestAnAccountThatGoesInSlicesKeepsEveryNumber(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	account := pair.User(0)
	must.Succeed(t, deliverAll(f.Pairs[0].A.LMTP, account, mail.NewSource(1, 1<<10), 40))
	commands := "SELECT INBOX;" + strings.Repeat("COPY 1:* INBOX;", 7) + `STORE 1:50 +FLAGS (\Seen);CREATE Other;MOVE 30:90 Other`
	must.Get(askAs(f.Pairs[0].A, account, strings.Split(commands, ";")...))(t)
	shown := func(s *pair.Server) (all string) {
		for _, folder := range []string{"INBOX", "Other"} {
			all += fmt.Sprint(must.Get(askAs(s, account, "EXAMINE "+folder, "FETCH 1:* (UID FLAGS MODSEQ RFC822.SIZE)"))(t).Messages())
		}
		return all
	}
	before := shown(f.Pairs[0].A)
	must.Get(f.Run(t.Context(), "", "account", "move", account, fleet.PairName(1)))(t)
	for _, side := range f.Pairs[1].Servers() {
		if shown(side) != before {
			t.Errorf("side %v of the new pair shows other mail", side.Side)
		}
	}
}
