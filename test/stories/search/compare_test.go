package search_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/message"
)

var seeds = flag.Int("seeds", 4, "how many seeded stories compare searches with a scan")

// A key is a search key, and the same as a test of one message by the matcher alone.
type key struct {
	text    string
	matches func(*message.Message) bool
}

func randomKey(babel *awkward.Babel) key {
	pattern := babel.Pattern()
	p, literal := message.NewPattern(pattern), fmt.Sprintf(" {%d+}\r\n%s", len(pattern), pattern)
	switch babel.IntN(9) {
	case 0:
		k := randomKey(babel)
		return key{"NOT " + k.text, func(m *message.Message) bool { return !k.matches(m) }}
	case 1:
		k, l := randomKey(babel), randomKey(babel)
		return key{"OR " + k.text + " " + l.text, func(m *message.Message) bool { return k.matches(m) || l.matches(m) }}
	case 2:
		k, l := randomKey(babel), randomKey(babel)
		return key{"(" + k.text + " LARGER 1 " + l.text + ")", func(m *message.Message) bool { return k.matches(m) && l.matches(m) }}
	case 3:
		name := []string{"SUBJECT", "FROM", "TO"}[babel.IntN(3)]
		return key{name + literal, func(m *message.Message) bool { return must.Value(m.EnvelopeContains(name, p)) }}
	case 4:
		name := []string{"Subject", "X-Note"}[babel.IntN(2)]
		return key{"HEADER " + name + literal, func(m *message.Message) bool { return must.Value(m.HeaderContains(name, p)) }}
	case 5, 6:
		return key{"BODY" + literal, func(m *message.Message) bool { return must.Value(m.BodyContains(p)) }}
	}
	return key{"TEXT" + literal, func(m *message.Message) bool { return must.Value(m.TextContains(p)) }}
}

// scan returns the response that a search should get.
func scan(r *rig.Rig, side int, folder string, k key) string {
	h, ctx := r.Sides[side].Open(ann), r.T.Context()
	defer h.Close()
	status, index, err := h.Select(ctx, folder)
	r.Must(err)
	response := "* SEARCH"
	for _, uid := range index.All.ToArray() {
		e := must.Get(h.Entries(ctx, status.Ref, []mailbox.UID{mailbox.UID(uid)}))(r.T)[0]
		body := must.Get(h.Read(ctx, e))(r.T)
		if k.matches(message.New(body, e.Size)) {
			response += fmt.Sprint(" ", uid)
		}
		r.Must(body.Close())
	}
	return response + "\r\n"
}

func compare(r *rig.Rig, side int, folder string, babel *awkward.Babel) {
	c := rig.RunCommands(r, side, ann, "SELECT "+folder)
	defer c.Close()
	for range 4 {
		k := randomKey(babel)
		got, want := c.Answer("UID SEARCH CHARSET UTF-8 "+k.text), scan(r, side, folder, k)
		if !strings.HasPrefix(got, want+"t OK") {
			r.T.Fatalf("on side %d, in %s, %q gets %q; a scan gives %q", side, folder, k.text, got, want)
		}
	}
}

func TestSearchesAgreeWithAScan(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				searchThroughTrouble(r, &awkward.Babel{Rand: rand.New(rand.NewPCG(uint64(seed), 0))})
			})
		})
	}
}

func searchThroughTrouble(r *rig.Rig, babel *awkward.Babel) {
	deliverSome := func(side int) {
		for range 1 + babel.IntN(4) {
			deliver(r, side, babel.Message(20))
		}
	}
	change := func(format string) func(int) {
		return func(side int) {
			deliverSome(side)
			n := 1 + babel.IntN(len(must.Get(r.List(side, ann))(r.T).Listed))
			rig.RunCommands(r, side, ann, fmt.Sprintf(format, n), "EXPUNGE").Close()
		}
	}
	var ruledOut int64
	restart := func(side int, disk *vfs.MemFS) {
		ruledOut += r.Sides[side].SearchStats().RuledOut
		r.Restart(side, disk)
		r.AwaitLink()
	}
	harms := slices.Sorted(maps.Keys(rig.Harms))
	steps := []func(side int){
		deliverSome, change("MOVE %d Trash"), change("COPY %d Trash"), change(`STORE %d +FLAGS \Deleted`), change(`STORE %d +FLAGS \Seen`),
		func(side int) { // a promotion, of mail that each side has indexed under its own UIDs
			r.Part()
			for _, side := range []int{a, b} {
				deliverSome(side)
				compare(r, side, "INBOX", babel)
			}
			time.Sleep(settling)
			compare(r, side, "INBOX", babel)
			r.Rejoin()
		},
		func(side int) { // a loss of power
			r.Unplug(side)
			restart(side, r.Image(side, 50+babel.IntN(51)))
		},
		func(side int) { restart(side, r.Sides[side].FS) },
		func(side int) {
			if files := indexFiles(r, side); len(files) > 0 {
				r.Spoil(r.Sides[side].FS, files[babel.IntN(len(files))], rig.Harms[harms[babel.IntN(len(harms))]])
			}
		},
	}
	r.Pair()
	deliverSome(a)
	for range 3 {
		for _, step := range babel.Perm(len(steps)) {
			steps[step](babel.IntN(2))
			r.Settle()
			for _, side := range []int{a, b} {
				compare(r, side, []string{"INBOX", "INBOX", "Trash"}[babel.IntN(3)], babel)
			}
			time.Sleep(time.Duration(babel.IntN(4000)) * time.Millisecond)
		}
	}
	if ruledOut < 500 {
		r.T.Errorf("the index ruled out only %d messages", ruledOut)
	}
}
