package status

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/amount"
)

// Headline is the one line that a monitor shows.
func (p Pair) Headline() string {
	text := "linked and caught up"
	if len(p.Problems) > 0 {
		text = p.Problems[0].Text
	}
	return fmt.Sprintf("%s: %s", strings.TrimSpace(p.Health.String()+" "+p.Name), text)
}

// Print writes the headline, any other problems, and the sides next to each other.
func (p Pair) Print(out io.Writer) {
	fmt.Fprintln(out, p.Headline())
	for _, problem := range p.Problems[min(1, len(p.Problems)):] {
		fmt.Fprintf(out, "%v: %s\n", problem.Health, problem.Text)
	}
	for _, n := range p.Notes {
		fmt.Fprintf(out, "NOTE: %v\n", n)
	}
	for _, s := range p.Sides {
		for _, warning := range s.Warnings {
			fmt.Fprintf(out, "warning for side %s: %s\n", s.Side, warning)
		}
	}
	if p.State == Down {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 4, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\n\tside a\tside b")
	rowBySide := func(name string, cell func(mailbox.Side) string) {
		for i, s := range p.Sides {
			name += "\t" + either(s.Error != "", "?", cell(mailbox.Side(i)))
		}
		fmt.Fprintln(table, name)
	}
	row := func(name string, cell func(Side) string) {
		rowBySide(name, func(side mailbox.Side) string { return cell(p.Sides[side]) })
	}
	var late Backlog // what has fallen behind since the catch-up
	for _, s := range p.Sides {
		if s.outruns() {
			late.Changes, late.Messages = late.Changes+s.Backlog.Changes, late.Messages+s.Backlog.Messages
		}
	}
	row("link", func(s Side) string { return fmt.Sprint(either(s.Linked, "linked", "apart"), " for ", max(1, s.For)) })
	row("IMAP", Side.service)
	row("mailboxes current", func(s Side) string { return clock(s, s.Current, s.CurrentAfter, late.Changes) })
	row("backlog on both disks", func(s Side) string { return clock(s, s.CaughtUp, s.SafeAfter, late.Changes+late.Messages) })
	row("its peer", func(s Side) string {
		return either(s.Linked, either(s.PeerKeepsUp, either(s.PeerLags, "was lagging", "keeps up"), s.PeerBehind.String()+" behind"), "away")
	})
	row("deliveries", func(s Side) string { return fmt.Sprintf("%.1f/s", s.Rate) + either(s.DiskFull, " (deferred)", "") })
	row("duplicates dropped", func(s Side) string { return fmt.Sprint(s.Duplicates) })
	row("lag", func(s Side) string { return either(s.Lag == 0, "none", s.Lag.String()) })
	rowBySide("not on the peer yet", func(side mailbox.Side) string {
		b := p.Sides[side].Backlog
		if b.Changes == 0 && p.Counts(side) {
			return either(b.Messages == 0, "nothing", "only bodies")
		}
		return tally(b.Changes, "change", p.Counts(side)) + either(b.Changes == 0, "", " in "+amount.Count(b.Accounts, "account"))
	})
	rowBySide("on this disk only", func(side mailbox.Side) string {
		b := p.Sides[side].Backlog
		peer := p.Sides[side.Peer()]
		if deleted := p.deletedOnlyOn(side); deleted != "" && b.Messages == 0 {
			return peer.besideRefill(0, deleted)
		}
		messages := b.Messages + peer.DamagedBodies
		return peer.besideRefill(messages, tally(messages, "message", p.Counts(side))+
			either(b.Messages == 0, "", ", "+amount.Size(b.Bytes)+either(b.Oldest < 1, "", ", for up to "+b.Oldest.String())))
	})
	rowBySide("on the peer's disk only", func(side mailbox.Side) string { // a side awaits only the mail that it has heard of
		live := max(0, p.Sides[side].Awaited-p.Sides[side].RefillMessages, p.Sides[side.Peer()].Backlog.Messages)
		if deleted := p.deletedOnlyOn(side.Peer()); deleted != "" && live == 0 {
			return p.Sides[side].besideRefill(0, deleted)
		}
		return p.Sides[side].besideRefill(live, tally(live, "message", p.Counts(side.Peer())))
	})
	row("second copy when alone", Side.secondCopy)
	row("stored", func(s Side) string { return amount.Size(s.Stored) + either(s.DiskFull && !s.noVolume(), " (full)", "") })
	row("disk", Side.diskUse)
	for _, path := range volumePaths(p.Sides[:]) {
		row("  "+path, func(s Side) string { return s.volumeUse(path) })
	}
	row("deleted mail", func(s Side) string { return s.Deleted.String() })
	row("scrub", func(s Side) string { return s.Scrub.String() })
	if p.followed() {
		row("off-site copy", Side.offsite)
	}
	rowBySide("a new disk here", func(side mailbox.Side) string {
		own, peer := p.Sides[side], p.Sides[side.Peer()]
		isRebuilding := peer.Refilling || own.Rebuilding && (peer.Awaited > 0 || own.Backlog.Messages > 0)
		if peer.DamagedBodies > 0 || peer.lacksVolume() || isRebuilding {
			return "would lose mail"
		}
		return either(own.WitnessClear, "keeps every UID", "may change recent UIDs")
	})
	row("key", func(s Side) string { return strings.Join(s.Keys, ", replacing ") })
	row("release", func(s Side) string { return fmt.Sprint(s.Version, ", up ", max(1, s.Uptime)) })
}

// service says what IMAP clients get.
func (s Side) service() string {
	switch {
	case s.Replaced:
		return "none: replaced"
	case s.StandingBy:
		return "none: standing by"
	case !s.Serves():
		return "waits for the peer"
	case s.Unready != "":
		return "waits for its accounts"
	case s.DiskStalls():
		return "waits for the disk"
	case s.Refilling:
		return "as accounts are refilled"
	case s.NeedsPeer() || s.Aside > 0:
		return "only some accounts"
	case s.noVolume():
		return "no new mail: no volume"
	case s.DiskFull:
		return "no new mail: disk full"
	}
	return "serving"
}

func (s Side) diskUse() string {
	if s.DiskUsed == nil {
		return "unknown"
	}
	return fmt.Sprintf("%d%% used", int(*s.DiskUsed*100))
}

// tally never lets a count that may be too low pass for the whole.
func tally(n int64, noun string, whole bool) string {
	if n == 0 {
		return either(whole, "no mail", "unknown")
	}
	return either(whole, "", "at least ") + amount.Count(n, noun)
}

// clock is one of a catch-up's two. What it has reached no longer holds if something has been late since.
func clock(s Side, reached bool, after Seconds, late int64) string {
	if reached && late > 0 {
		return "no longer"
	}
	return either(reached, after.String()+" after linking", either(s.Linked, "not yet", "no"))
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
