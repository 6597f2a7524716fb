package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// quantileOf returns the value that a share q of some replacements did not exceed.
func quantileOf(all []replacement, q float64, value func(replacement) float64) float64 {
	var values []float64
	for _, r := range all {
		values = append(values, value(r))
	}
	slices.Sort(values)
	return values[int(math.Ceil(q*float64(len(values))))-1]
}

// end returns when a phase ended, in seconds from the event, or infinity.
func (s *healSheet) end(r replacement, phase int) float64 {
	if phase < 0 {
		return 0
	} else if r.ends[phase].IsZero() {
		return math.Inf(1)
	}
	return r.ends[phase].Sub(s.began).Seconds()
}

func (s *healSheet) length(r replacement, phase int) float64 {
	return s.end(r, phase) - s.end(r, phase-1)
}

// printPhases says where the time went.
func (s *healSheet) printPhases(out io.Writer) {
	s.printLimit(out)
	fmt.Fprintln(out, "| phase | half had ended it, s | 90% | the last | its median length |\n| --- | --- | --- | --- | --- |")
	for phase, name := range phaseNames {
		ended := func(q float64) float64 {
			return quantileOf(s.replaced, q, func(r replacement) float64 { return s.end(r, phase) })
		}
		fmt.Fprintf(out, "| %s | %.1f | %.1f | %.1f | %.1f |\n", name, ended(0.5), ended(0.9), ended(1), s.usual(phase))
		s.figures.add(name+"_median_s", min(s.usual(phase), math.MaxInt32))
	}
	s.printUsage(out)
	s.printLast(out)
}

func (s *healSheet) usual(phase int) float64 {
	return quantileOf(s.replaced, 0.5, func(r replacement) float64 { return s.length(r, phase) })
}

func (s *healSheet) onTheLink(bytes int64) float64 { return float64(bytes) * 8 / 1e6 / s.LinkMbit }

// printLimit counts what each survivor's host must send, as no healer can choose those.
func (s *healSheet) printLimit(out io.Writer) {
	sent, received := map[string]int64{}, map[string]int64{}
	var total int64
	for _, r := range s.replaced {
		sent[r.from], received[r.to], total = sent[r.from]+r.bytes, received[r.to]+r.bytes, total+r.bytes
	}
	most := slices.Max(slices.Collect(maps.Values(sent)))
	spare := max(1, len(s.Addresses)/2-len(s.Host))
	limit, took := s.onTheLink(max(most, total/int64(spare))), (s.ended.Sub(s.began) - s.waited()).Seconds()
	s.figures = append(s.figures, figures{{"moved_mib", float64(total) / mebibyte}, {"limit_s", limit}, {"safe_vs_limit", took / limit}}...)
	fmt.Fprintf(out, "It took %.1f s beside the grace, which is %.2f times the limit of %.1f s. That is the longer of two, at %.0f Mbit/s: the busiest of %d survivors' hosts sends %.0f MiB,"+
		" and %d hosts of the site could share the %.0f MiB. The busiest of the %d that did got %.0f MiB.\n\n",
		took, took/limit, limit, s.LinkMbit, len(sent), float64(most)/mebibyte, spare, float64(total)/mebibyte, len(received), float64(slices.Max(slices.Collect(maps.Values(received))))/mebibyte)
}

// printUsage splits the time from the end of the grace until 90% of the pairs were safe. A host waits in so far as none of its cores, link and disk is busy.
func (s *healSheet) printUsage(out io.Writer) {
	from := s.began.Add(s.waited())
	until := min(quantileOf(s.replaced, 0.9, func(r replacement) float64 { return s.end(r, safePhase) }), s.ended.Sub(s.began).Seconds())
	fmt.Fprintln(out, "\n| after the grace, until 90% were safe | computing | sending | on disk | waiting | which was for |\n| --- | --- | --- | --- | --- | --- |")
	for _, role := range []struct {
		name string
		host func(replacement) string
	}{{"the survivors' hosts", func(r replacement) string { return r.from }}, {"the new hosts", func(r replacement) string { return r.to }}} {
		var cores, link, disk, idle, samples float64
		var waits [phases + 1]float64
		for host, usage := range s.Usage {
			own := slices.DeleteFunc(slices.Clone(s.replaced), func(r replacement) bool { return role.host(r) != host })
			for _, u := range usage {
				if len(own) == 0 || u.At.Before(from) || u.At.Sub(s.began).Seconds() > until {
					continue
				}
				busy := [3]float64{min(1, u.Cores), min(1, u.Mbit/s.LinkMbit)}
				if u.Disk {
					busy[2] = 1
				}
				waiting := 1 - slices.Max(busy[:])
				cores, link, disk, idle, samples = cores+busy[0], link+busy[1], disk+busy[2], idle+waiting, samples+1
				waits[slowestPhase(own, u.At)] += waiting
			}
		}
		if samples == 0 {
			continue
		}
		var reasons []string
		for phase, name := range append(phaseNames[:], "other hosts") {
			if share := 100 * waits[phase] / samples; share >= 0.5 {
				reasons = append(reasons, fmt.Sprintf("%s %.0f%%", name, share))
			}
		}
		fmt.Fprintf(out, "| %s | %.0f%% | %.0f%% | %.0f%% | %.0f%% | %s |\n", role.name, 100*cores/samples, 100*link/samples, 100*disk/samples, 100*idle/samples, strings.Join(reasons, ", "))
	}
}

// slowestPhase returns the earliest that one of these was in, or phases if all were safe.
func slowestPhase(own []replacement, at time.Time) int {
	for phase := range phases {
		if slices.ContainsFunc(own, func(r replacement) bool { return r.ends[phase].IsZero() || r.ends[phase].After(at) }) {
			return phase
		}
	}
	return phases
}

func (s *healSheet) printLast(out io.Writer) {
	last := slices.SortedFunc(slices.Values(s.replaced), func(x, y replacement) int { return y.ends[safePhase].Compare(x.ends[safePhase]) })
	usualBytes := quantileOf(last, 0.5, func(r replacement) float64 { return float64(r.bytes) })
	fmt.Fprintln(out, "\n| the last | safe, s | its MiB, over the median | s alone on a link | others from its source; to its host | each phase, s | most over the median |\n| --- | --- | --- | --- | --- | --- | --- |")
	for _, r := range last[:min(len(last), max(4, len(last)/10))] {
		var from, to, worst int
		for _, other := range last {
			if other.pair != r.pair && other.from == r.from {
				from++
			}
			if other.pair != r.pair && other.to == r.to {
				to++
			}
		}
		var lengths []string
		for phase := range phases {
			if lengths = append(lengths, fmt.Sprintf("%.1f", s.length(r, phase))); s.length(r, phase)-s.usual(phase) > s.length(r, worst)-s.usual(worst) {
				worst = phase
			}
		}
		fmt.Fprintf(out, "| %s, %s to %s | %.1f | %.0f, %.1f | %.1f | %d; %d | %s | %s |\n", r.pair, r.from, r.to, s.end(r, safePhase),
			float64(r.bytes)/mebibyte, float64(r.bytes)/usualBytes, s.onTheLink(r.bytes), from, to, strings.Join(lengths, " + "), phaseNames[worst])
	}
	fmt.Fprintln(out)
}
