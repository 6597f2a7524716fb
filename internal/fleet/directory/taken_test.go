package directory_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugF2OnlyTheLineThatWasRestoredHasARemovedAccountsKeyByRight(t *testing.T) {
	d, at := start(t), time.Now()
	add(t, d, "fleets", "p")
	line := func(name string) string { return name + ":{PLAIN}pw::::::pair=p\n" }
	importText(t, d, auth.Restored(auth.Restored(line("same"), at.Add(-time.Hour)), at)+auth.Restored(line("other"), at.Add(1))+line("plain")+auth.Restored(line("fleets"), at))
	for name, want := range map[string]int{"same": 0, "other": 1, "plain": 1, "fleets": 1} {
		if taken := must.Get(d.TakenKeys(t.Context(), "p", []auth.Removed{{Name: name, Key: name, At: at}}))(t); len(taken) != want {
			t.Errorf("%s: the keys that are taken are %v", name, taken)
		}
	}
}
