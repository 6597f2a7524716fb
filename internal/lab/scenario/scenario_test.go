package scenario

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// The limits are about speed, which a test can't assert. This shows that a run comes to its end,
// on servers that somebody else runs, and that it asks for all that it needs.
func TestAnOperatorCausesTheFaults(t *testing.T) {
	p := pairtest.Start(t, pair.Options{Users: 5})
	deeds := map[string]func(){
		"cut the link":                  p.Wire.Cut,
		"heal the link":                 p.Wire.Heal,
		"narrow the link to 100 Mbit/s": func() { p.Wire.SetRate(100e6 / 8) },
		"widen the link again":          func() { p.Wire.SetRate(0) },
	}
	requests, out := io.Pipe()
	in, answers := io.Pipe()
	last := make(chan string)
	go func() {
		line := ""
		for lines := bufio.NewScanner(requests); lines.Scan(); {
			line = lines.Text()
			if request, ok := strings.CutPrefix(line, "please "); ok {
				deeds[strings.TrimSuffix(request, ", and then press Enter")]()
				io.WriteString(answers, "\n")
			}
		}
		last <- line
	}()
	o := Options{Dir: t.TempDir(), Seed: 1, Patience: time.Minute, Running: Running{
		IMAP: []string{p.A.IMAP, p.B.IMAP}, LMTP: []string{p.A.LMTP, p.B.LMTP}, Admin: []string{p.A.Admin, p.B.Admin},
	}}
	err := run(t.Context(), "backlog", &backlog{Mbit: 100, After: "partition", MiB: 1, Accounts: 4, Large: 10}, o, console{in, out, t.Output()})
	out.Close()
	figures := <-last
	if t.Log(figures); !strings.HasSuffix(figures, "result=ok") && !(errors.Is(err, ErrMissed) && strings.HasSuffix(figures, "result=missed")) {
		t.Fatal(err)
	}
}

func TestWhatCountsAsStale(t *testing.T) {
	deliver := func(name string, acked history.Time) history.Event {
		return history.Event{Op: history.Deliver, Side: a, Account: "u", Folder: chaos.Inbox, Message: name, Outcome: history.OK, Span: history.Span{Start: 1, End: acked}}
	}
	for name, c := range map[string]struct {
		exists int
		newest string
		stale  bool
	}{
		"all that was acknowledged":      {2, "second", false},
		"and mail that was under way":    {3, "later", false},
		"too little":                     {1, "first", true},
		"later mail in place of earlier": {2, "later", true},
	} {
		look := history.Event{Op: history.Look, Side: b, Account: "u", Folder: chaos.Inbox, Span: history.Span{Start: 10, End: 20},
			View: &history.View{Exists: c.exists, Entries: []history.Entry{{UID: 1, Message: c.newest}}}}
		j := newJudge([]history.Event{deliver("first", 2), deliver("second", 9), deliver("later", 15), look}, nil, nil)
		if j.fresh(j.all); len(j.misses) > 0 != c.stale {
			t.Errorf("%s: %v", name, j)
		}
	}
}

func TestLinksThatEndAreCounted(t *testing.T) {
	up, down := func(n int) watch.Link { return watch.Link{Up: true, Count: n} }, func(n int) watch.Link { return watch.Link{Count: n} }
	for name, c := range map[string]struct {
		seen  []watch.Link
		ended int
	}{
		"one begins and stays":      {[]watch.Link{down(1), up(2), up(2)}, 0},
		"one ends":                  {[]watch.Link{up(1), down(1), up(2)}, 1},
		"two end between two looks": {[]watch.Link{up(1), up(3)}, 2},
		"one comes and goes unseen": {[]watch.Link{down(0), down(1)}, 1},
	} {
		log := &linkLog{}
		for i, link := range c.seen {
			log.samples = append(log.samples, linkSample{link, a, history.Time(i)})
		}
		if got := log.ended(history.Span{End: 9}); got != c.ended {
			t.Errorf("%s: %d have ended, want %d", name, got, c.ended)
		}
	}
}
