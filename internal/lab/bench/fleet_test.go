package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
)

func TestAFleetsLoadIsSplitAndMerged(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 30}})
	dir := t.TempDir()
	list, err := f.Run(t.Context(), "", "pair", "list", "--json")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "pairs"), []byte(list), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	part := func(i int) string {
		return fmt.Sprintf("--mean 2000 fleet --servers %s/pairs --mailboxes 30 --one-zipf --logins 10 --duration 1s --parts 2 --part %d --save %[1]s/%[2]d", dir, i)
	}
	together(t, map[string]func(*testing.T){"0": passes(part(0), "checked"), "1": passes(part(1), "checked")})

	both := fmt.Sprintf("fleet --merge %s/0,%[1]s/1", dir)
	if figures, err := twinlab(t, both); err != nil || figures["pairs"] != "2" || figures["checked"] != figures["ack_samples"] {
		t.Errorf("merging both parts: %v", err)
	}
	if figures, _ := twinlab(t, "fleet --merge "+dir+"/0"); figures["result"] != "failed" {
		t.Error("a missing part went unnoticed")
	}
	// The mailboxes now hold mail that a second run knows nothing of.
	_, _ = twinlab(t, part(1)+" --logins 0")
	if figures, _ := twinlab(t, both); figures["result"] != "wrong" {
		t.Error("foreign mail went unnoticed")
	}
}

func TestAFleetIsRoutedWhileAccountsMove(t *testing.T) {
	t.Parallel()
	passes("--mean 2000 fleet --pairs 2 --mailboxes 30 --route --moves 2 --roaming 5 --logins 10 --rest 0 --duration 2s", "move_samples")(t)
}

func TestAFleetsStoriesAreJudged(t *testing.T) {
	at := func(from, to int64) span { return span{time.Unix(from, 0), time.Unix(to, 0)} }
	refusal := func(from, to int64) []incident { return []incident{{span: at(from, to), User: "ann"}} }
	// Side b's host has the fault from 10 s to 20 s, and the pair is current again at 25 s.
	for name, c := range map[string]struct {
		fault  faultKind
		tale   func(o *outcome, p *pairStory, a, b *sideStory)
		misses int
	}{
		"a cut ends a link":        {cutOff, func(_ *outcome, _ *pairStory, a, _ *sideStory) { a.LinkEnds = []span{at(11, 12)} }, 0},
		"the new link ends too":    {cutOff, func(_ *outcome, _ *pairStory, a, _ *sideStory) { a.LinkEnds = []span{at(11, 12), at(20, 21)} }, 1},
		"a slow disk ends a link":  {slowDisk, func(_ *outcome, _ *pairStory, a, _ *sideStory) { a.LinkEnds = []span{at(11, 12)} }, 1},
		"a side that is cut off":   {cutOff, func(_ *outcome, _ *pairStory, _, b *sideStory) { b.Refusals = refusal(15, 15) }, 1},
		"a side that catches up":   {powerCut, func(_ *outcome, _ *pairStory, _, b *sideStory) { b.Refusals = refusal(24, 24) }, 0},
		"one that has caught up":   {powerCut, func(_ *outcome, _ *pairStory, _, b *sideStory) { b.Refusals = refusal(26, 26) }, 1},
		"the peer of a dead side":  {powerCut, func(_ *outcome, _ *pairStory, a, _ *sideStory) { a.Refusals = refusal(15, 15) }, 1},
		"a wait for a slow peer":   {slowDisk, func(_ *outcome, _ *pairStory, a, _ *sideStory) { a.Waits = refusal(15, 19) }, 1},
		"a stale look while apart": {cutOff, func(_ *outcome, p *pairStory, _, _ *sideStory) { p.Stale = refusal(15, 15) }, 0},
		"a stale look on a link":   {slowDisk, func(_ *outcome, p *pairStory, _, _ *sideStory) { p.Stale = refusal(15, 15) }, 1},
		"two UIDs for one break":   {cutOff, func(_ *outcome, p *pairStory, _, _ *sideStory) { p.MostUIDs = make([]string, 2) }, 0},
		"three UIDs for one break": {cutOff, func(_ *outcome, p *pairStory, _, _ *sideStory) { p.MostUIDs = make([]string, 3) }, 1},
		"a move ends a session": {cutOff, func(o *outcome, _ *pairStory, a, _ *sideStory) {
			o.Moves, a.Refusals = []move{{span: at(1, 3), User: "ann"}}, append(refusal(2, 2), refusal(4, 4)...)
		}, 1},
	} {
		side := func(admin string) sideStory {
			return sideStory{Admin: admin, Watched: true, Behind: []span{at(11, 25)}}
		}
		p := &pairStory{Sides: [2]sideStory{side("one:1"), side("other:1")}}
		o := &outcome{Pairs: []*pairStory{p}, Faults: []fault{{at(10, 20), c.fault, []string{"other"}}}}
		c.tale(o, p, &p.Sides[0], &p.Sides[1])
		if misses := o.judge().misses; len(misses) != c.misses {
			t.Errorf("%s: got %q, want %d misses", name, misses, c.misses)
		}
	}
}

func TestEveryLinkEndIsCounted(t *testing.T) {
	w := sideWatcher{story: new(sideStory)}
	for i, look := range []struct {
		link    watch.Link
		started float64
		ends    int
	}{
		{watch.Link{Up: true, Count: 3}, 1, 0},
		{watch.Link{Up: true, Count: 5}, 1, 2}, // between two looks
		{watch.Link{Up: false, Count: 5}, 1, 3},
		{watch.Link{Up: true, Count: 6}, 1, 3},
		{watch.Link{Up: true, Count: 2}, 2, 5}, // one with the process, and one since
	} {
		if w.see(watch.Metrics{Link: look.link, Started: look.started}, span{}); len(w.story.LinkEnds) != look.ends {
			t.Fatalf("after look %d: %d link ends, want %d", i, len(w.story.LinkEnds), look.ends)
		}
	}
}
