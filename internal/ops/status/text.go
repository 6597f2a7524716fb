package status

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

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
	row := func(name string, cell func(Side) string) {
		for _, s := range p.Sides {
			if s.Error != "" {
				name += "\t?"
			} else {
				name += "\t" + cell(s)
			}
		}
		fmt.Fprintln(table, name)
	}
	row("link", func(s Side) string { return fmt.Sprint(either(s.Linked, "linked", "apart"), " for ", max(1, s.For)) })
	row("IMAP", func(s Side) string {
		return either(s.Ready, either(s.Refilling, "as accounts are refilled", "serving"), either(s.Replaced, "none: replaced", either(s.StandingBy, "none: standing by", "waits for the peer")))
	})
	row("mailboxes current", func(s Side) string { return clock(s, s.Current, s.CurrentAfter) })
	row("backlog on both disks", func(s Side) string { return clock(s, s.CaughtUp, s.SafeAfter) })
	row("its peer", func(s Side) string {
		return either(s.Linked, either(s.PeerKeepsUp, either(s.PeerLags, "was lagging", "keeps up"), s.PeerBehind.String()+" behind"), "away")
	})
	row("deliveries", func(s Side) string { return fmt.Sprintf("%.1f/s", s.Rate) })
	row("duplicates dropped", func(s Side) string { return fmt.Sprint(s.Duplicates) })
	row("lag", func(s Side) string { return either(s.Lag == 0, "none", s.Lag.String()) })
	row("not on the peer yet", func(s Side) string {
		b := s.Backlog
		return either(b.Changes == 0, either(b.Messages == 0, "nothing", "only bodies"), amount.Count(b.Changes, "change")+" in "+amount.Count(b.Accounts, "account"))
	})
	row("on this disk only", func(s Side) string {
		b := s.Backlog
		return either(b.Messages == 0, "no mail",
			amount.Count(b.Messages, "message")+", "+amount.Size(b.Bytes)+either(b.Oldest < 1, "", ", for up to "+b.Oldest.String()))
	})
	row("on the peer's disk only", func(s Side) string { return either(s.Awaited == 0, "no mail", amount.Count(s.Awaited, "message")) })
	row("stored", func(s Side) string { return amount.Size(s.Stored) + either(s.DiskFull, " (full)", "") })
	row("deleted mail", func(s Side) string { return s.Deleted.String() })
	row("a new disk here", func(s Side) string { return either(s.WitnessClear, "keeps every UID", "may change recent UIDs") })
	row("key", func(s Side) string { return strings.Join(s.Keys, ", replacing ") })
	row("release", func(s Side) string { return fmt.Sprint(s.Version, ", up ", max(1, s.Uptime)) })
}

// clock is one of a catch-up's two.
func clock(s Side, reached bool, after Seconds) string {
	return either(reached, after.String()+" after linking", either(s.Linked, "not yet", "no"))
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
