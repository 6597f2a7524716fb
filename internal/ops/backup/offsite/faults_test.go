package offsite

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/backup/target"
)

var faultSeed = flag.Uint64("fault-seed", 1, "chooses the bits and the objects that a faulty target spoils")

type fault string

const (
	fails   fault = "fails"   // a write may have been done all the same
	hides   fault = "hides"   // a listing is empty, an object is not found, and a write is only said to be done
	damages fault = "damages" // a listing lacks one object, and a read or a write has one wrong bit
)

var errFault = errors.New("input/output error")

// A faulty target spoils one of its calls.
type faulty struct {
	target.Target
	fault fault
	at    int64
	dice  *rand.Rand
	calls atomic.Int64

	struck string // which call that was
	lied   bool   // it has called a write done that was not
}

func (f *faulty) next(call string) fault {
	if f.calls.Add(1) != f.at {
		return ""
	}
	f.struck = call
	return f.fault
}

func (f *faulty) flip(data []byte) []byte {
	if len(data) > 0 {
		data[f.dice.IntN(len(data))] ^= 1 << f.dice.IntN(8)
	}
	return data
}

func (f *faulty) List(ctx context.Context, folder string) ([]target.Object, error) {
	all, err := f.Target.List(ctx, folder)
	switch fault := f.next("listing " + folder); {
	case fault == fails:
		return nil, errFault
	case fault == hides:
		return nil, nil
	case fault == damages && len(all) > 0:
		slices.SortFunc(all, func(a, b target.Object) int { return a.Written.Compare(b.Written) })
		i := f.dice.IntN(len(all))
		all = slices.Delete(all, i, i+1)
	}
	return all, err
}

func (f *faulty) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	err := f.Target.ReadAt(ctx, name, p, offset)
	switch f.next("reading " + name) {
	case fails:
		return errFault
	case hides:
		return fs.ErrNotExist
	case damages:
		f.flip(p)
	}
	return err
}

func (f *faulty) Put(ctx context.Context, name string, data []byte) error {
	fault := f.next("writing " + name)
	if fault == hides || fault == damages {
		f.lied, data = true, f.flip(bytes.Clone(data))
	}
	return f.write(fault, func() error { return f.Target.Put(ctx, name, data) })
}

func (f *faulty) Remove(ctx context.Context, name string) error {
	return f.write(f.next("removing "+name), func() error { return f.Target.Remove(ctx, name) })
}

func (f *faulty) write(fault fault, do func() error) error {
	switch {
	case fault == hides:
		return nil
	case fault != fails:
		return do()
	case f.dice.IntN(2) == 0:
		return errFault
	}
	return errors.Join(do(), errFault)
}

// A promise is a time that a side's status has vouched for.
type promise struct {
	side  int
	at    time.Time
	inbox []string
}

// Only a write that the target has lied about may cost such a time, and then status must say so. Calls that are made at once may change places from run to run.
func TestEachCallOfTheTargetIsSpoiltInTurn(t *testing.T) {
	sound := &faulty{Target: new(inMemory)}
	outlast(t, sound)
	step := int64(1)
	if fakeclock.Racing() || testing.Short() {
		step = 17
	}
	for i, fault := range []fault{fails, hides, damages} {
		for at := 1 + (int64(*faultSeed)+int64(i))%step; at <= sound.calls.Load(); at += step {
			t.Run(fmt.Sprint(fault, " ", at), func(t *testing.T) {
				t.Parallel()
				outlast(t, &faulty{Target: new(inMemory), fault: fault, at: at, dice: rand.New(rand.NewPCG(*faultSeed, uint64(at)))})
			})
		}
	}
}

// outlast copies, checks, restarts and prunes, and then restores all that should be left.
func outlast(t *testing.T, to *faulty) {
	s, ctx := newSite(t, to), t.Context()
	var promises []promise
	var damagedUntil time.Time
	start := func() {
		if s.start() != nil { // its unit would start it again
			must.Succeed(t, s.start())
		}
	}
	copyBoth := func() {
		for side, n := range s.nodes {
			before := n.CopiedUntil()
			_ = s.takeRound(side)            // status will tell
			time.Sleep(3 * time.Millisecond) // a point's time is rounded up
			if n.CopiedUntil() != before {
				promises = append(promises, promise{side, s.follower.points[side].last().at, s.inbox})
			}
			if said := n.CopyTrouble().DamagedUntil; said.After(damagedUntil) {
				damagedUntil = said
			}
		}
	}
	checkAndTidy := func() {
		if c, err := Open(ctx, to, time.Time{}, nil); err == nil {
			_, _ = c.Check(ctx) // it leaves notes
		}
		_, _ = s.follower.readNotes(ctx)
		_ = s.follower.tidy(ctx)
	}
	keeping := func(keep time.Duration, do func()) {
		s.follower.Keep = keep
		do()
		s.follower.Keep = s.options.Keep
	}

	s.deliver(100)
	start()
	copyBoth()
	first := must.Get(to.Target.List(ctx, packsDir))(t)
	s.deliver(100)
	s.deleteOldest()
	keeping(0, copyBoth) // which makes new bases
	s.deliver(100)
	cutoff := time.Now()
	copyBoth()
	checkAndTidy()
	copyBoth()

	start()
	s.deleteOldest()
	keeping(0, copyBoth)
	keeping(newestOf(s.follower.points).at.Sub(cutoff), checkAndTidy)
	if left := must.Get(to.Target.List(ctx, packsDir))(t); to.struck == "" && slices.Contains(left, first[0]) {
		t.Error("the first message was not pruned")
	}
	s.follower.Target = wary{to.Target}
	copyBoth()

	for i, p := range promises {
		isLatest := i >= len(promises)-len(s.nodes)
		if isLatest && !slices.Equal(p.inbox, s.inbox) {
			t.Errorf("after %s, the follower has not gone on", to.struck)
		}
		if p.at.Before(cutoff) || to.lied && !isLatest && !p.at.After(damagedUntil) {
			continue
		}
		got, err := s.restore(to.Target, p.side, p.at)
		if err != nil || !slices.EqualFunc(got, p.inbox, strings.HasSuffix) {
			t.Errorf("after %s, side %d at %s (time %d of %d) gives %.20q, %v; want %.20q", to.struck, p.side, TimeText(p.at), i+1, len(promises), got, err, p.inbox)
		}
	}
}

func TestASideKnowsOfAFirstCopyThatNeverEnds(t *testing.T) {
	to := &faulty{Target: new(inMemory), fault: fails, dice: rand.New(rand.NewPCG(*faultSeed, 0))}
	s := newSite(t, to)
	s.deliver(100)
	expect := func(when string, want bool) {
		if s.nodes[0].AwaitsFirstCopy() != want {
			t.Errorf("%s: want %v", when, want)
		}
	}
	expect("with no follower", false)
	must.Succeed(t, s.start())
	to.at = to.calls.Load() + 1
	_ = s.takeRound(0)
	expect("after a round that has failed", true)
	must.Succeed(t, Retire(t.Context(), s.options.Servers[0]))
	expect("after the follower has been retired", false)
	must.Succeed(t, s.takeRound(0))
	expect("after a whole round", false)
}
