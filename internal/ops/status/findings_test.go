package status

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

func soundPair(name string, change func(a, b *Side)) Pair {
	a := Side{Side: "a", Linked: true, CaughtUp: true, Ready: true, For: 3600}
	b := a
	b.Side = "b"
	change(&a, &b)
	return Judge(name, [2]Side{a, b})
}

// Bug HS1.
func TestAFleetsHeadlineCountsWhatItSaysAndNotesLeaveItsLevel(t *testing.T) {
	scripts := auth.Tally{}
	scripts.Note("a broken script", "ann")
	noted := soundPair("p1", func(a, b *Side) {
		a.Accounts, b.Accounts, b.Findings = scripts.Troubles(), scripts.Troubles(), []Finding{{Kind: "erasure", Health: OK, Text: "pending"}}
	})
	warned := soundPair("p2", func(a, _ *Side) { a.Accounts = []auth.Trouble{{What: "files differ"}} })
	apart := soundPair("p3", func(a, b *Side) {
		a.Linked, b.Linked, b.Findings = false, false, []Finding{{Kind: "x", Health: Critical, Text: "broken"}}
	})
	const notes = "NOTE p1: ann: a broken script\nNOTE p1: pending\n"
	for want, pairs := range map[string][]Pair{
		"OK: 1 of 1 pair linked and caught up\n" + notes: {noted},
		"CRITICAL: 2 of 3 pairs linked and caught up; 2 with problems\n" +
			"CRITICAL p3: side b: broken\nWARNING p2: side a: files differ\n" + notes: {noted, warned, apart},
	} {
		var got strings.Builder
		if JudgeFleet(pairs).Print(&got); got.String() != want {
			t.Errorf("got\n%swant\n%s", &got, want)
		}
	}
	if s := noted.Sides[0]; s.countReported(accountTrouble) != 0 || s.countReported(accountNote) != 1 {
		t.Errorf("the metrics would count a note as trouble: %v", s.reported())
	}
}
