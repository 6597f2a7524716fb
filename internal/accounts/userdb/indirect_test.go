package userdb

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Bug CN1. Bug CN2. Bug CN3. Bug CN10. Bug CN11. Bug DA9.
func TestAListingFollowsAliasesToTheirEnds(t *testing.T) {
	for _, c := range []struct{ story, before, answer, leads, after string }{
		{"an alias of an alias", "", "bob aliases=rob database", "jobs>rob cv>jobs", "bob aliases=rob indirect_aliases=cv,jobs database"},
		{"turned to a shared mailbox", "ann aliases=sales database; help", "ann database", "sales>help", "ann database; help indirect_aliases=sales"},
		{"and back", "ann database; help indirect_aliases=sales", "ann aliases=sales database", "", "ann aliases=sales database; help"},
		{"lost", "help aliases=own indirect_aliases=sales", "ann database", "", "ann database; help aliases=own indirect_aliases=sales*100"},
		{"by way of the operator's own", "help aliases=own", "ann database", "sales>own", "ann database; help aliases=own indirect_aliases=sales"},
		{"a name leads no further", "help", "ann aliases=help,a database", "sales>help help>a", "ann aliases=a database; help indirect_aliases=sales"},
		{"a list of an account and an alias", "", "ann aliases=team database; bob aliases=rob database", "team>rob", "ann database; bob aliases=rob database"},
		{"a list whose member is missing", "cat database", "ann aliases=team database", "team>cat", "ann database; cat database held=not-in-database last_password=none"},
		{"a list whose member waits for a command", "", "ann aliases=team database; gone aliases=team database", "", "ann database"},
		{"a list, a loop and a forward", "help", "ann aliases=a database", "all>a all>help ping>pong pong>ping away>far", "ann aliases=a database; help"},
	} {
		known := Known{Accounts: map[string]auth.Record{}, HadOwner: func(name string) bool { return name == "gone" }}
		for _, r := range records(c.before) {
			known.Accounts[r.Name] = r
		}
		var leads []Lead
		for lead := range strings.FieldsSeq(c.leads) {
			alias, target, _ := strings.Cut(lead, ">")
			leads = append(leads, Lead{alias, target})
		}
		round := func() []auth.Record {
			plan := Reconcile(known, records(c.answer), time.Unix(100, 0), leads...)
			return append(plan.Put, plan.Aliased...)
		}
		for _, r := range round() {
			known.Accounts[r.Name] = r
		}
		var got, want string
		for _, name := range slices.Sorted(maps.Keys(known.Accounts)) {
			got += known.Accounts[name].Line()
		}
		for _, r := range records(c.after) {
			want += r.Line()
		}
		if again := round(); got != want || len(again) > 0 {
			t.Errorf("%s: got\n%swant\n%sand a second round changes %v", c.story, got, want, again)
		}
	}
}
