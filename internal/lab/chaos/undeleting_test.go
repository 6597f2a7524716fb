package chaos

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/history"
)

func TestTheCheckOfDeletedMailKnowsWhatMayReturn(t *testing.T) {
	at := func(start history.Time) history.Span { return history.Span{Start: start, End: start + 1} }
	acked := func(start history.Time) []attempt { return []attempt{{at(start), history.A, true}} }
	inbox := func(copies int) history.Survey {
		return history.Survey{Inbox: {Entries: slices.Repeat([]history.Entry{{Message: "m"}}, copies)}}
	}
	lost := []history.Event{{Fault: history.LoseDisk, Side: history.A, Span: at(60)}, {Fault: history.LoseDisk, Side: history.B, Span: at(70)}}
	bad := func(hung bool) []history.Event {
		return []history.Event{{Fault: history.BadDisk, Side: history.A, Span: at(60), Hung: hung}, {Fault: history.BadDisk, Side: history.B, Span: at(70), Hung: hung}}
	}
	for name, c := range map[string]struct {
		before, after int
		returns       []attempt
		faults        []history.Event
		want          string
	}{
		"back in the end":             {0, 1, nil, nil, "<nil>"},
		"asked for":                   {1, 1, acked(50), nil, "<nil>"},
		"not asked for":               {1, 1, nil, lost, "unasked"},
		"asked for before it went":    {1, 1, acked(15), nil, "unasked"},
		"doubled":                     {0, 2, nil, lost, "twice"},
		"gone from two full disks":    {0, 0, nil, bad(false), "<nil>"},
		"gone from two hung disks":    {0, 0, nil, bad(true), "can't be brought back"},
		"gone with one disk":          {0, 0, nil, lost[:1], "can't be brought back"},
		"gone with each disk in turn": {0, 0, nil, lost, "<nil>"},
	} {
		u := NewUndeleting()
		u.attempts["m"], u.deletions["m"], u.returns["m"], u.safe = acked(10), acked(30), c.returns, []history.Span{at(20), at(40)}
		u.before, u.found[history.A] = inbox(c.before), inbox(c.after)
		if got := fmt.Sprint(u.check(c.faults)); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
