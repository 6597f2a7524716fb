package status

import (
	"fmt"
	"strings"
	"testing"
)

func TestJudge(t *testing.T) {
	apart := func(a, b *Side) { a.Linked, a.CaughtUp, b.Linked, b.CaughtUp = false, false, false, false }
	for _, c := range []struct {
		want   string
		change func(a, b *Side)
	}{
		{"OK: linked", func(a, _ *Side) { a.Backlog = Backlog{Changes: 9, Messages: 9, Oldest: 0.2} }},
		{"WARNING: apart for 1h0m0s: refused", func(a, b *Side) { apart(a, b); a.Trouble = "refused" }},
		{"CRITICAL: side b has the only copy of 7 messages, for up to 1m1s", func(a, b *Side) {
			apart(a, b)
			b.Backlog = Backlog{Messages: 7, Oldest: 61}
		}},
		{"CRITICAL: side a has the only copy of 7 messages", func(a, _ *Side) { a.Backlog = Backlog{Messages: 7, Oldest: 61} }},
		{"CRITICAL: side a has the only copy of 7 messages", func(a, _ *Side) { a.CaughtUp, a.Backlog = false, Backlog{Messages: 7, Oldest: 61} }},
		{"WARNING: catching up: 99% done; every mailbox is current", func(a, _ *Side) { a.CaughtUp, a.Current = false, true }},
		{"OK: linked", func(a, b *Side) { a.For, a.OffsiteBehind, b.OffsiteBehind = 99, new(Seconds(90)), new(Seconds(9)) }},
		{"WARNING: the off-site copy is 1m30s behind", func(a, b *Side) { // Bug RB11.
			a.For, a.SafeAfter, b.For, a.OffsiteBehind, b.OffsiteBehind = 20, 15, 5, new(Seconds(90)), new(Seconds(9))
		}},
		{"WARNING: side a is not in the off-site copy", func(a, _ *Side) { a.OffsiteUnfinished = true }},
		{"WARNING: the off-site copy is 1m1s behind", func(a, b *Side) { a.For, a.OffsiteBehind, b.OffsiteBehind = 99, new(Seconds(90)), new(Seconds(61)) }},
		{"WARNING: side b is not in the off-site copy", func(a, _ *Side) { a.OffsiteBehind = new(Seconds(9)) }}, // Bug K73.
		{"WARNING: side a's peer is lagging", func(a, _ *Side) { a.PeerLags = true }},
		{"OK: linked", func(a, _ *Side) { a.PeerBehind, a.Awaited = 0.7, 3 }},
		{"CRITICAL: side b can't show 3 messages", func(a, b *Side) { apart(a, b); b.Awaited = 3 }},
		{"CRITICAL: side b can't show 3 messages, whose bodies only its peer has: they are still crossing; repair the network", func(a, b *Side) { // Bug R23.
			apart(a, b)
			b.Awaited, a.CopyOnly, b.CopyOnly = 3, true, true
		}},
		{"CRITICAL: set aside, and refusing IMAP until a retry succeeds: ann and 1 more account", func(_, b *Side) { b.Aside, b.AsideNames = 2, []string{"ann"} }},
		{"WARNING: catching up: 50% done, about 10s to go", func(a, b *Side) {
			a.CaughtUp, a.CatchUp, a.Backlog.Oldest = false, &CatchUp{Done: 0.1, ETA: 90}, 9999
			b.CaughtUp, b.CatchUp, b.Backlog.Bytes = false, &CatchUp{Done: 0.5, ETA: 10}, 1<<30
		}},
		{"CRITICAL: stuck: nothing of side a's", func(a, _ *Side) { a.CaughtUp, a.CatchUp = false, &CatchUp{Idle: 61} }},
		{"CRITICAL: stuck: a change to ann", func(a, _ *Side) { a.Backlog = Backlog{Account: "ann", Oldest: 61} }},
		{"WARNING: an old or empty disk is being rebuilt from its peer: 40% done, about 6s", func(a, b *Side) {
			a.Rebuilding, a.Stored, b.Refilling, b.Stored, b.Growth = true, 1000, true, 400, 100
		}},
		{"CRITICAL: side b answers no IMAP", func(a, b *Side) { apart(a, b); b.Refilling = true }},
		{"CRITICAL: " + fmt.Sprintf(replaced, "b") + "leave it running", func(_, b *Side) { b.Replaced = true }},
		{"CRITICAL: " + fmt.Sprintf(replaced, "b") + "keep its disk", func(_, b *Side) { b.Replaced, b.HandedOver, b.RecordsLost = true, true, true }},
		{"CRITICAL: " + fmt.Sprintf(replaced, "b") + "it has handed over all", func(_, b *Side) { b.Replaced, b.HandedOver = true, true }},
		{"CRITICAL: side a is out of disk", func(a, _ *Side) { a.DiskFull = true }},
		{"CRITICAL: side a has been waiting for its disk", func(a, _ *Side) { a.Stalled = 6 }},
		{"CRITICAL: side b has 2 damaged", func(_, b *Side) { b.LostBodies = 2 }},
		{"WARNING: side b could not be asked", func(_, b *Side) { *b = Side{Side: "b", Error: "late"} }},
		{"CRITICAL: neither side answers", func(a, b *Side) { a.Error, b.Error = "gone", "gone" }},
	} {
		a := Side{Side: "a", Linked: true, CaughtUp: true, Ready: true, For: 3600}
		b := a
		b.Side = "b"
		c.change(&a, &b)
		if got := Judge("", [2]Side{a, b}).Headline(); !strings.HasPrefix(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

// Bug Q31.
func TestStatusGivesSideBsReasonForBeingApart(t *testing.T) {
	sides := [2]Side{{Side: "a", Ready: true, For: 9, Trouble: "the peer closed the link"}, {Side: "b", Ready: true, Trouble: "a link would mix two people's mail"}}
	const want = "WARNING: apart for 9s: the peer closed the link; side b says: a link would mix two people's mail"
	if got := Judge("", sides).Headline(); !strings.HasPrefix(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
