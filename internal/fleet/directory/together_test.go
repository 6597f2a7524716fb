package directory_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestADomainsAccountsArePlacedTogetherWhileThereIsRoom(t *testing.T) {
	d := start(t)
	pairOf := func(name string) string { return must.Get(d.Account(t.Context(), name))(t).Pair }
	add := func(name, pair string) string {
		return must.Get(d.Add(t.Context(), auth.Record{Account: auth.Account{Name: name}}, pair))(t)
	}
	lines := func(n int, domains ...string) string {
		var text strings.Builder
		for i := range n {
			for _, domain := range domains {
				fmt.Fprintf(&text, "u%d@%s:\n", i, domain)
			}
		}
		return text.String()
	}
	importText(t, d, lines(4, "one.test", "two.test"))
	one, two := pairOf("u0@one.test"), pairOf("u0@two.test")
	if one == two || pairOf("u3@one.test") != one || pairOf("u1@two.test") != two {
		t.Errorf("an import has put one.test on %s and two.test on %s, or has split one", one, two)
	}
	add("first@three.test", one)
	for _, name := range []string{"late@one.test", "later@one.test", "second@three.test"} {
		if got := add(name, ""); got != one {
			t.Errorf("%s has gone to %s", name, got)
		}
	}

	importText(t, d, lines(4000, "large.test")+"last@one.test:\nlast@two.test:\n")
	counts := must.Get(d.Counts(t.Context(), must.Get(d.Pairs(t.Context()))(t)))(t)
	if slices.Min(counts) < 1000 || pairOf("last@one.test") != one || pairOf("last@two.test") != two {
		t.Errorf("a large domain has made the counts %v, or has split a small one", counts)
	}

	must.Succeed(t, d.DrainPair(t.Context(), one))
	if got := add("new@one.test", ""); got != two {
		t.Errorf("an account has gone to %s, which is draining", got)
	}
}
