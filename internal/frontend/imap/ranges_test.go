package imap_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/node/nodetest"
)

func TestSearchesByBitmapFindWhatEntriesSay(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	sides := serve(t, testLimits(), a, b).sides
	changer := sides[0].selected(t, "ann")
	changer.fill("", "x", 9)
	searcher := sides[1].selected(t, "ann")
	for _, change := range []string{`STORE 1:400 +FLAGS (\Seen)`, `STORE 100:300 -FLAGS.SILENT (\Seen)`, `STORE 250:350,7 +FLAGS.SILENT (\Deleted $Todo)`,
		`STORE 1:120 FLAGS (\Deleted)`, "UID EXPUNGE 5:20,110:260", `STORE 3 +FLAGS (\Seen)`} {
		changer.do(change, "OK")
		searcher.do("NOOP", "OK")
		for _, keys := range []string{"UNSEEN", "SEEN", "UNSEEN UNDELETED", "SEEN UNSEEN", "SEEN 90:310", "UNSEEN KEYWORD $Todo", "UNSEEN DELETED", "UID 3:200 UNDELETED"} {
			found := func(keys string) string {
				line, _, _ := strings.Cut(searcher.do("UID SEARCH "+keys, "OK"), "\n")
				return line
			}
			if got, want := found(keys), found("NOT NOT ("+keys+")"); got != want || !strings.HasPrefix(got, "* SEARCH") {
				t.Errorf("after %s, SEARCH %s gives %.200s, and not %.200s", change, keys, got, want)
			}
		}
	}
}

func TestALargeSilentStoreHidesOnlyItsOwnChange(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	sides := serve(t, testLimits(), a, b).sides
	other := sides[0].selected(t, "ann")
	other.fill("", "x", 12)
	storer := sides[1].selected(t, "ann")
	other.do(`STORE 3900:4000 +FLAGS.SILENT (\Flagged)`, "OK")
	got := storer.do(`STORE 1:* +FLAGS.SILENT (\Seen)`, "OK")
	if n := strings.Count(got, `FLAGS (\Flagged \Seen)`); n != 101 || strings.Count(got, " FETCH ") != n {
		t.Errorf("the answer has %d of the other session's 101 changes: %.300s", n, got)
	}
	if n := strings.Count(other.do("NOOP", "OK"), `\Seen`); n != 4096 {
		t.Errorf("the other session hears of %d changes", n)
	}
}
