package sim

import (
	"fmt"
	"strings"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// said describes a message for a trace.
type said struct{ *protocol.Message }

func (m said) String() string {
	var b strings.Builder
	add := func(when bool, format string, args ...any) {
		if when {
			fmt.Fprintf(&b, format, args...)
		}
	}
	add(true, "#%d term=%d", m.Number, m.Term)
	add(m.Bid != nil, " bid=%+v", m.Bid)
	add(m.Holding != nil, " holding=%+v", m.Holding)
	add(m.Owes, " owes")
	add(m.Health == merge.Stale, " stale")
	add(m.Health == merge.Rebuilding, " rebuilding")
	add(m.More, " more")
	add(m.Ask != nil, " asks for a snapshot")
	add(m.Extract != nil, " extract")
	add(m.Closing != nil, " closing=%+v", m.Closing)
	add(m.Through > 0, " through=%d", m.Through)
	add(m.Ack > 0, " ack=%d", m.Ack)
	add(m.Report != nil, " report")
	add(m.Verdict != nil, " verdict=%d", m.Round)
	add(m.Draft != nil, " draft")
	add(len(m.Runs) > 0, " runs=%v", m.Runs)
	add(m.Audit, " audit")
	add(len(m.Broken) > 0, " broken=%x", m.Broken)
	add(len(m.Requests)+len(m.Results) > 0, " requests=%v results=%v", m.Requests, m.Results)
	for _, ch := range m.Changes {
		add(true, "\n\t\t%d:", ch.Seq)
		if f := ch.Message; f != nil {
			add(true, " %s in %x%s", judge.Short(f.ID), f.Folder, strings.Join(f.FlagsOn(), ""))
			add(f.Gone, " gone")
			add(f.Lost(), " lost")
			add(ch.Creates, " creates")
		}
		if f := ch.Folder; f != nil {
			add(true, " folder %x %q exists=%v", f.ID, f.Name, f.Exists)
		}
		if n := ch.Name; n != nil {
			add(true, " name %q highest=%x/%d subscribed=%v", n.Name, n.Highest.Folder, n.Highest.Validity, n.Subscribed)
		}
	}
	for _, views := range [...]*merge.Views{m.Report, m.Verdict} {
		if views != nil {
			add(true, "\n\t\tmark=%d absorbed=%d", views.Mark, views.Absorbed)
		}
		for i := 0; views != nil && i < len(views.Folders); i++ {
			f := views.Folders[i]
			add(true, "\n\t\tview %x %q validity=%d era=%d high=%v agreed=%v served=%d %s vanished=%v",
				f.ID, f.Name, f.Validity, f.Era, f.HighWater, f.Agreed, f.Served, judge.List(f.Entries), f.Vanished)
		}
	}
	return b.String()
}
