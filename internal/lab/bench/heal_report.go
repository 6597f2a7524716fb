package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/load"
)

const (
	// unnoticed is how long a dead host takes to be noticed. What began in that time is not judged.
	unnoticed = 3 * time.Second
	// widestSyncedGap is the most that Horde's IMAP library is known to get over. It lists every UID that it has not seen: see journal/small-jumps.md.
	widestSyncedGap = 1 << 20
)

// healReport is what the results don't say of themselves.
type healReport struct {
	healEvent
	Host     []string `placeholder:"NAME" help:"The hosts that were destroyed, drained or silent."`
	At       float64  `required:"" placeholder:"TIME" help:"When that began, in seconds since 1970."`
	Until    float64  `placeholder:"TIME" help:"When it was over. By default, when the last pair was safe."`
	LinkMbit float64  `required:"" help:"The width of each host's link, in Mbit/s."`
}

// A healSheet is a report in the making.
type healSheet struct {
	healReport
	healResults
	began, ended time.Time
	replaced     []replacement

	figures figures
	rows    strings.Builder
	missed  []string
}

func fromSeconds(seconds float64) time.Time { return time.UnixMicro(int64(seconds * 1e6)) }

// print writes tables to progress, and one line of figures to out.
func (r healReport) print(dir string, out, progress io.Writer) error {
	found, err := readResults(dir)
	if err != nil {
		return err
	}
	if len(found.Turns) == 0 || len(found.Clients) == 0 {
		return fmt.Errorf("%s lacks the results of watch, or of load", dir)
	}
	s := &healSheet{healReport: r, healResults: found, began: fromSeconds(r.At), ended: fromSeconds(r.Until), replaced: found.replacements()}
	if r.Until == 0 {
		s.ended = s.lastSafe()
	}
	s.figures = figures{{"bench", "heal"}, {"event", r.Event}, {"hosts", len(found.Addresses)}, {"pairs", len(found.Turns)}, {"replaced", len(s.replaced)}}
	s.judgeTime()
	s.judgeLedger()
	s.judgeClients()
	fmt.Fprintf(progress, "\n| %d pairs on %d hosts: %s | measured | must | aim |\n| --- | --- | --- | --- |\n%s\n", len(s.Turns), len(s.Addresses), r.Event, &s.rows)
	if len(s.replaced) > 0 {
		s.printPhases(progress)
	}
	if err = found.Verdict.Err(); err != nil {
		err = fmt.Errorf("%w: %w", errWrong, err)
	} else if found.Checked != len(found.Turns) {
		err = fmt.Errorf("only %d of %d pairs were checked", found.Checked, len(found.Turns))
	} else if len(s.missed) > 0 {
		err = fmt.Errorf("%w: %s", errMissed, strings.Join(s.missed, "; "))
	}
	s.figures.addResult(err)
	_, unprinted := fmt.Fprintln(out, s.figures)
	return errors.Join(err, unprinted)
}

// lastSafe returns when the last pair became safe, or for one that never did, its last change.
func (s *healSheet) lastSafe() time.Time {
	last := s.began
	for _, turns := range s.Turns {
		i := len(turns) - 1
		for i > 0 && turns[i].Safe() && turns[i-1].Safe() {
			i--
		}
		if turns[i].At.After(last) {
			last = turns[i].At
		}
	}
	return last
}

func (s *healSheet) row(what, must, aim string, met bool, format string, args ...any) {
	measured := fmt.Sprintf(format, args...)
	if !met {
		s.missed, measured = append(s.missed, what), "**"+measured+"**"
	}
	fmt.Fprintf(&s.rows, "| %s | %s | %s | %s |\n", what, measured, must, aim)
}

// waited is the part of the time that is the grace.
func (s *healSheet) waited() time.Duration {
	if s.Event == destroyEvent {
		return s.Grace
	}
	return 0
}

func (s *healSheet) judgeTime() {
	took := s.ended.Sub(s.began)
	s.figures.add("took_s", took.Seconds())
	left := 0
	for _, turns := range s.Turns {
		last := turns[len(turns)-1]
		if !last.Safe() || s.Event != siteEvent && slices.ContainsFunc(s.Host, last.Order.Entrusts) {
			left++
		}
	}
	pages := slices.Sorted(maps.Keys(s.Pages))
	s.figures.add("pages", len(pages))
	if s.Event == siteEvent {
		s.row("Sides replaced; pages", "0; 1", "", len(s.replaced) == 0 && len(pages) == 1, "%d; %d %q", len(s.replaced), len(pages), pages)
	} else {
		s.row("Pages", "0", "0", len(pages) == 0, "%d %q", len(pages), pages)
	}
	s.row("Pairs left for a person's commands", "0", "0", left == 0, "%d", left)
	if len(s.Copies) == 0 {
		return
	}
	copied := slices.Max(s.Copies)
	ratio := (took - s.waited()).Seconds() / copied.Seconds()
	s.figures = append(s.figures, figures{{"copy_s", copied.Seconds()}, {"safe_vs_copy", ratio}}...)
	s.row("Until two copies, less the grace, over a plain copy", "1.5", "1.15", ratio <= 1.5 || s.Event != destroyEvent,
		"%.2f (%.1f s over %.1f s)", ratio, (took - s.waited()).Seconds(), copied.Seconds())
}

func (s *healSheet) judgeLedger() {
	v := s.Verdict
	s.figures = append(s.figures, figures{{"messages", v.Messages}, {"changes", v.Changes}, {"lost", v.Lost}, {"doubled", v.Doubled}, {"wrong", v.Wrong},
		{"forks", v.Forks}, {"renumbered", v.Renumbered}, {"new_uidvalidities", v.NewValidities}, {"widest_uid_gap", v.WidestGap}}...)
	s.row("Changes lost; doubled; forks; wrong messages", "0", "0", v.Err() == nil,
		"%d; %d; %d; %d, of %d deliveries and %d other changes", v.Lost, v.Doubled, v.Forks, v.Wrong, v.Messages, v.Changes)
	s.row("The widest gap in UIDs, which a client must sync over", fmt.Sprint(widestSyncedGap), "", v.WidestGap <= widestSyncedGap, "%d", v.WidestGap)
	planned, must := s.Event == drainEvent || s.Event == upgradeEvent, ""
	if planned {
		must = "0; 0"
	}
	s.row("Renumbered messages; new UIDVALIDITYs", must, must, !planned || v.Renumbered+v.NewValidities == 0, "%d; %d", v.Renumbered, v.NewValidities)
}

// clientTimes is what the clients of some pairs met meanwhile.
type clientTimes struct {
	acks, commands       load.Histogram
	late, failed, cutOff int // IMAP commands
	refused, deferred    int // deliveries
	examples             []string
}

// clientsOf sums up what began in a period.
func (s *healSheet) clientsOf(from, until time.Time, chosen func(pair string) bool) (c clientTimes) {
	meanwhile := func(one audit.Sample) bool { return one.Began >= from.UnixMicro() && one.Began <= until.UnixMicro() }
	for pair, r := range s.Clients {
		if !chosen(pair) {
			continue
		}
		for _, ack := range r.Acks {
			if meanwhile(ack) {
				c.acks.Add(ack.Took)
			}
		}
		for _, command := range r.Commands {
			if meanwhile(command) {
				if c.commands.Add(command.Took); command.Took > longWait {
					c.late++
					c.examples = append(c.examples, fmt.Sprintf("at %.1f s, %s: a command took %v", s.secondsTo(command), pair, command.Took))
				}
			}
		}
		for _, i := range r.Incidents {
			if meanwhile(i.Sample) {
				s.count(&c, i, from)
			}
		}
	}
	return c
}

func (s *healSheet) secondsTo(one audit.Sample) float64 {
	return time.UnixMicro(one.Began).Sub(s.began).Seconds()
}

func (s *healSheet) count(c *clientTimes, i audit.Incident, noticed time.Time) {
	server, _, _ := net.SplitHostPort(i.Server)
	wasThere := slices.ContainsFunc(s.Host, func(host string) bool { return slices.Contains(s.Addresses[host], server) })
	switch {
	case i.Kind == audit.Refused:
		c.refused++
	case i.Kind == audit.Deferred:
		c.deferred++
	case wasThere && i.Connected.Before(noticed) && noticed.After(s.began): // its connection died with the host
		c.cutOff++
		return
	default:
		if c.failed++; i.Took > longWait {
			c.late++
		}
	}
	c.examples = append(c.examples, fmt.Sprintf("at %.1f s, %s after %v at %s: %s", s.secondsTo(i.Sample), i.Kind, i.Took.Round(time.Millisecond), i.Server, i.What))
}

// judgeClients holds the pairs that were hit to the limits by themselves, or a large fleet's others would hide them.
func (s *healSheet) judgeClients() {
	from, every := s.began, func(string) bool { return true }
	if s.Event == destroyEvent || s.Event == siteEvent {
		from = from.Add(unnoticed)
	}
	all := s.clientsOf(from, s.ended, every)
	hit := s.clientsOf(from, s.ended, func(pair string) bool {
		return len(s.Host) == 0 || len(s.Turns[pair]) > 0 && slices.ContainsFunc(s.Host, s.Turns[pair][0].Order.Entrusts)
	})
	before := s.clientsOf(time.Time{}, s.began.Add(-time.Second), every).acks
	s.row("Before it: ack p99", "", "", true, "%.0f ms (p50 %.0f, of %d)", milliseconds(before.Quantile(0.99)), milliseconds(before.Quantile(0.5)), before.Len())
	s.figures.addLatencies("before.ack", before)
	s.figures.addLatencies("ack", all.acks)
	s.figures.addLatencies("hit.ack", hit.acks)
	s.figures.addLatencies("command", all.commands)
	s.figures = append(s.figures, figures{{"late_commands", all.late}, {"failed_commands", all.failed}, {"sessions_cut_off", all.cutOff},
		{"refused_by_one_side", all.refused}, {"deferred", all.deferred}}...)
	for _, of := range []struct {
		who string
		clientTimes
	}{{"all pairs", all}, {"the pairs that were hit", hit}} {
		p99, late := of.acks.Quantile(0.99), 100*float64(of.late)/float64(cmp.Or(of.commands.Len()+of.failed, 1))
		s.row("Meanwhile, for "+of.who+": ack p99; commands over 3 s", "100 ms; 0.01%", "30 ms; none", p99 <= 100*time.Millisecond && late <= 0.01,
			"%.0f ms (p50 %.0f, of %d); %.3f%% (%d of %d)", milliseconds(p99), milliseconds(of.acks.Quantile(0.5)), of.acks.Len(), late, of.late, of.commands.Len())
	}
	s.row("Deliveries that neither side took at once", "0", "0", all.deferred == 0, "%d (one side refused %d)", all.deferred, all.refused)
	s.rows.WriteString("\n")
	for _, example := range all.examples[:min(len(all.examples), 12)] {
		fmt.Fprintln(&s.rows, "   ", example)
	}
}
