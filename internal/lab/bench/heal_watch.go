package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/load"
)

// healResults is what one step has found, or all of them.
type healResults struct {
	Clients   map[string]*audit.Record // by pair
	Turns     map[string][]turn        // by pair
	Addresses map[string][]string      // by host: its name in the network, and what that stands for
	Pages     map[string]time.Time     // when each was first due
	Usage     map[string][]hostUsage   // by host
	Copies    []time.Duration          // each host's time to receive its part of a plain copy
	Verdict   audit.Verdict
	Checked   int // pairs
}

const resultsSuffix = ".results"

func (r healResults) save(dir, name string) error {
	return writeGob(filepath.Join(dir, name+resultsSuffix), r)
}

func readResults(dir string) (all healResults, _ error) {
	all = healResults{Clients: map[string]*audit.Record{}, Usage: map[string][]hostUsage{}}
	err := eachFile(dir, func(path string) error {
		var r healResults
		if filepath.Ext(path) != resultsSuffix {
			return nil
		}
		if err := readGob(path, &r); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		maps.Copy(all.Clients, r.Clients)
		maps.Copy(all.Usage, r.Usage)
		if r.Turns != nil {
			all.Turns, all.Addresses, all.Pages = r.Turns, r.Addresses, r.Pages
		}
		all.Copies, all.Checked = append(all.Copies, r.Copies...), all.Checked+r.Checked
		all.Verdict.Add(r.Verdict)
		return nil
	})
	return all, err
}

// A turn is a change in how a pair stands, by the directory.
type turn struct {
	At time.Time
	hosts.Sides
}

// watch runs until ctx ends, or else until sides have moved and all is safe.
func (s *healSite) watch(ctx context.Context, untilHealed bool) error {
	r := healResults{Turns: map[string][]turn{}, Addresses: map[string][]string{}, Pages: map[string]time.Time{}}
	for name, h := range s.board.View().Hosts {
		host, _, _ := net.SplitHostPort(h.Report.Address)
		ips, _ := net.DefaultResolver.LookupHost(ctx, host) // without them, sessions that were on a dead host count against the fleet
		r.Addresses[name] = append(ips, host)
	}
	sizeless := func(s hosts.Sides) hosts.Sides {
		s.Copies[0].Bytes, s.Copies[1].Bytes, s.Seed.Bytes = 0, 0, 0
		return s
	}
	for healed := false; !healed && load.Sleep(ctx, 40*time.Millisecond) == nil; {
		f, now := s.board.View().Fleet, time.Now()
		moved, safe := false, true
		for name, p := range f.Pairs {
			sides, past := hosts.SidesOf(f, p), r.Turns[name]
			if len(past) == 0 || !reflect.DeepEqual(sizeless(past[len(past)-1].Sides), sizeless(sides)) {
				r.Turns[name] = append(past, turn{now, sides})
			}
			moved, safe = moved || r.Turns[name][0].Order.Hosts != p.Order.Hosts, safe && sides.Safe() && p.Order.Seed.Host == ""
		}
		for _, page := range f.Plan(now).Pages {
			r.Pages[page.String()] = cmp.Or(r.Pages[page.String()], now)
		}
		healed = untilHealed && moved && safe
	}
	return r.save(s.dir, "watch")
}

// The phases of a side's replacement. Each is named for what goes on until it ends.
const (
	gracePhase = iota
	placingPhase
	seedPhase
	seatingPhase
	rebuildPhase
	safePhase
	phases
)

var phaseNames = [phases]string{"grace", "placing", "seed", "seating", "rebuild", "safe"}

// A replacement is a side that has ended on another host than it began on.
type replacement struct {
	pair string
	way
	ends [phases]time.Time // zero for one that has not
}

func (r healResults) replacements() (all []replacement) {
	for _, name := range slices.Sorted(maps.Keys(r.Turns)) {
		turns := r.Turns[name]
		first, last := turns[0].Order.Hosts, turns[len(turns)-1].Order.Hosts
		for side := range first {
			if first[side] != last[side] {
				one := replacement{pair: name, way: way{from: last[1-side], to: last[side]}}
				if addresses := r.Addresses[one.to]; len(addresses) > 0 {
					one.address = addresses[len(addresses)-1]
				}
				one.follow(turns, side)
				all = append(all, one)
			}
		}
	}
	return all
}

// follow finds the ends of the phases. One that was too short to be seen ends with the next.
func (r *replacement) follow(turns []turn, side int) {
	next := 0
	for _, m := range turns {
		seeding, there := m.Order.Seed.Host == r.to, m.Order.Hosts[side] == r.to
		own, survivor := m.Copies[side], m.Copies[1-side]
		seated := there && m.Seated[side]
		over := [phases]bool{
			gracePhase:   survivor.Peer == healing.Unheard && m.Pulses[side] == healing.Silent,
			placingPhase: seeding && m.Seed.State != healing.None,
			seedPhase:    seeding && m.Seed.State == healing.Seeded || there,
			seatingPhase: seated,
			rebuildPhase: seated && own.Sound && own.Peer >= healing.Linked,
			safePhase:    seated && m.Safe(),
		}
		for phase := phases - 1; phase >= next; phase-- {
			for ; over[phase] && next <= phase; next++ {
				r.ends[next] = m.At
			}
		}
		if r.bytes == 0 && next > gracePhase { // all that came later is the price of being slower than a copy
			r.bytes = survivor.Bytes
		}
	}
}

// A way is so many bytes, to be copied from one host to another.
type way struct {
	from, to, address string
	bytes             int64
}

type ways []way

func (r healResults) ways() (all ways) {
	for _, one := range r.replacements() {
		all = append(all, one.way)
	}
	return all
}

const wayFormat = "%s %s %s %d"

func (all ways) String() string {
	var words []string
	for _, w := range all {
		words = append(words, strings.ReplaceAll(fmt.Sprintf(wayFormat, w.from, w.to, w.address, w.bytes), " ", "/"))
	}
	return strings.Join(words, ",")
}

// UnmarshalText undoes String.
func (all *ways) UnmarshalText(text []byte) error {
	for word := range strings.SplitSeq(string(text), ",") {
		var w way
		if _, err := fmt.Sscanf(strings.ReplaceAll(word, "/", " "), wayFormat, &w.from, &w.to, &w.address, &w.bytes); err != nil {
			return fmt.Errorf("%q is not FROM/TO/ADDRESS/BYTES: %w", word, err)
		}
		*all = append(*all, w)
	}
	return nil
}
