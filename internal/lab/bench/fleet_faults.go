package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
)

type faultKind string

const (
	cutOff   faultKind = "cut"     // from the other servers, but not from clients
	slowDisk faultKind = "slow"    // too slow to keep up, but not hung
	powerCut faultKind = "power"   // loses what was not synced
	replaced faultKind = "replace" // by an empty machine, witness and all
)

// A fault lasts from before it is caused until its servers are listening, or can talk, again.
type fault struct {
	span
	Kind faultKind
	At   []string // hosts, or the admin addresses of single servers
}

func (f fault) hits(s *sideStory) bool {
	host, _, _ := net.SplitHostPort(s.Admin)
	return slices.Contains(f.At, host) || slices.Contains(f.At, s.Admin)
}

// readFaults adds lines such as "cut host0,host1 1799055954.1 1799056054", unless the path is "".
func (o *outcome) readFaults(path string) error {
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		var f fault
		var at string
		var start, end float64
		_, err := fmt.Sscan(line, &f.Kind, &at, &start, &end)
		if err != nil || !slices.ContainsFunc(faultPlan, func(p plannedFault) bool { return p.kind == f.Kind }) {
			return fmt.Errorf("%s: %q should be cut, slow, power or replace, then hosts, a start and an end", path, line)
		}
		f.At, f.Start, f.End = strings.Split(at, ","), time.UnixMilli(int64(start*1000)), time.UnixMilli(int64(end*1000))
		o.Faults = append(o.Faults, f)
	}
	return err
}

// A plannedFault hits side b of some of 600 pairs, or as large a share of fewer.
type plannedFault struct {
	kind          faultKind
	of600         float64
	after, until  float64 // as shares of the run
	cause, repair func(*pair.Pair) error
}

const (
	slowIOPS    = 40
	repairAfter = 0.65
)

var faultPlan = []plannedFault{
	{slowDisk, 10, 0.15, repairAfter, func(p *pair.Pair) error { return p.B.Volume.Limit(slowIOPS) }, func(p *pair.Pair) error { return p.B.Volume.Limit(0) }},
	{powerCut, 20, 0.25, repairAfter, func(p *pair.Pair) error { return p.B.Volume.CutPower() }, func(p *pair.Pair) error { return p.B.Start() }},
	{replaced, 20, 0.3, repairAfter, destroy, func(p *pair.Pair) error { return p.B.Start() }},
	{cutOff, 80, 0.2, repairAfter, silenceLink, healLink},
}

func silenceLink(p *pair.Pair) error { p.Wire.Silence(); return nil }
func healLink(p *pair.Pair) error    { p.Wire.Heal(); return nil }

// plan returns the faults to play on this machine, if any.
func (m *manyPairs) plan() []plannedFault {
	switch {
	case m.PlayFaults:
		return faultsFor(m.Pairs)
	case m.Crowd > 0:
		return slices.Repeat([]plannedFault{{kind: cutOff, after: 0.03, until: 0.83, cause: silenceLink, repair: healLink}}, m.Pairs)
	}
	return nil
}

// crowd gives every side b the same few cores, and the rest to the other sides and to this program.
func crowd(f *fleet.Fleet, few int) error {
	cores := pair.Cores()
	for _, p := range f.Pairs {
		p.A.Cores, p.B.Cores = cores[few:], cores[:few]
	}
	return pair.Confine(cores[few:])
}

func destroy(p *pair.Pair) error {
	p.B.Kill()
	witnessAndCopies, err := filepath.Glob(p.B.Witness + "*")
	for _, path := range witnessAndCopies {
		err = errors.Join(err, os.Remove(path))
	}
	return errors.Join(err, p.B.Wipe())
}

// faultsFor returns the fault of each of the first pairs.
func faultsFor(pairs int) (faults []plannedFault) {
	for _, planned := range faultPlan {
		faults = append(faults, slices.Repeat([]plannedFault{planned}, int(math.Ceil(planned.of600*float64(pairs)/600)))...)
	}
	return faults
}

func mountVolumes(f *fleet.Fleet) error {
	for i, planned := range faultsFor(len(f.Pairs)) {
		if b := f.Pairs[i].B; planned.kind == slowDisk || planned.kind == powerCut {
			if err := cmp.Or(b.MountVolume(), b.Configure(f.Config(i))); err != nil {
				return err
			}
		}
	}
	return nil
}

// playFaults returns when it has repaired them all.
func playFaults(ctx context.Context, f *fleet.Fleet, plan []plannedFault, run time.Duration) ([]fault, error) {
	start := time.Now()
	await := func(fraction float64) error {
		return load.Sleep(ctx, time.Until(start.Add(time.Duration(fraction*float64(run)))))
	}
	played := make([]fault, len(plan))
	var all errgroup.Group
	for i, planned := range plan {
		all.Go(func() error {
			p := f.Pairs[i]
			if err := await(planned.after); err != nil {
				return err
			}
			caused := time.Now()
			err := cmp.Or(planned.cause(p), await(planned.until), planned.repair(p), p.B.WaitReady(ctx))
			played[i] = fault{since(caused), planned.kind, []string{p.B.Admin}}
			return err
		})
	}
	err := all.Wait()
	return played, err
}
