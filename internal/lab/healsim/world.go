// Package healsim runs the real healer, agents' tasks and seating rules over modelled hosts and mail. Package sim has the rules
// between disks, which this takes on trust. Storm is for safety, Illness for hosts that don't die, and Year for pages and hours. See journal/healer.md.
package healsim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/seating"
)

// The model's figures. journal/seeds.md has the rates.
const (
	grace       = 15 * time.Minute
	aliveFor    = 10 * time.Second
	rebuildTime = 6 * time.Minute // after a seed; from nothing it takes a seed's time too
	seedRate    = 700e6           // bytes a second
	lineRate    = 1100e6          // of a host, each way
	terabyte    = 1e12
)

// Promise is one that a run can break.
type Promise string

// The promises.
const (
	LastCopy    Promise = "a last copy was wiped"
	SpareWiped  Promise = "a seed was wiped before its pair was safe"
	Forked      Promise = "two pairs have linked"
	Abandoned   Promise = "a seat was vacated beside no whole copy"
	Unseeded    Promise = "a seat was given before its seed was ready"
	Hasty       Promise = "a side was given up that had not been silent"
	BothGone    Promise = "each side has declared the other gone"
	Needless    Promise = "a side was declared gone for no reason"
	Unhealed    Promise = "a pair lacks two copies, and nobody was paged"
	Leftover    Promise = "a copy that nobody needs was kept"
	OnlySide    Promise = "a pair's only working side was taken, or could be"
	MissingMail Promise = "a pair lacks mail that a disk has"
)

// Failure is a broken promise.
type Failure struct {
	Promise Promise
	Detail  string
}

func (f *Failure) Error() string { return fmt.Sprintf("%s: %s", f.Promise, f.Detail) }

type world struct {
	rand  *rand.Rand
	trace io.Writer
	now   time.Time
	// lag is the chance that an actor sits a round out, and so acts on old news.
	lag      float64
	hosts    []*host
	byName   map[string]*host
	pairs    []*pair
	healers  [2]healer
	machines uint64
	capacity int64 // of a host
	changed  bool  // in this round
	failure  *Failure
	counts   map[string]int
	plan     healing.Plan // the last
	watch    func()       // is called after each round, if set
}

func newWorld(seed uint64, trace io.Writer, hosts, pairs int, bytes int64) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, now: time.Unix(1_800_000_000, 0), byName: map[string]*host{},
		capacity: bytes * int64(3*pairs/hosts+4), counts: map[string]int{}}
	for i := range hosts {
		w.join([]string{"east", "west"}[i%2])
	}
	for i := range pairs {
		step, err := w.view().Found(fmt.Sprintf("p%03d", i), w.now)
		if err != nil {
			panic(err)
		}
		p := &pair{name: step.Pair, bytes: bytes, entry: entry{Entry: seating.Entry{Record: step.Record}}}
		w.order(p, step.Order)
		w.pairs = append(w.pairs, p)
	}
	w.settle()
	clear(w.counts)
	return w
}

func (w *world) log(format string, args ...any) {
	if w.changed = true; w.trace != nil {
		fmt.Fprintf(w.trace, w.now.UTC().Format("Jan _2 15:04:05 ")+format+"\n", args...)
	}
}

func (w *world) fail(p Promise, format string, args ...any) {
	if w.failure == nil {
		w.failure = &Failure{p, fmt.Sprintf(format, args...)}
		w.log("FAILED: %v", w.failure)
	}
}

func (w *world) acts() bool { return w.lag == 0 || w.rand.Float64() >= w.lag }

// round lets some time pass, and gives everybody one turn.
func (w *world) round(d time.Duration) {
	w.now, w.changed = w.now.Add(d), false
	w.copySeeds(d)
	for _, p := range w.pairs {
		w.runPair(p, d)
	}
	for _, h := range w.hosts {
		w.runAgent(h)
	}
	for i := range w.healers {
		if w.acts() {
			w.runHealer(&w.healers[i])
		}
		if w.lag == 0 { // the second would find nothing to do
			break
		}
	}
	if w.watch != nil {
		w.watch()
	}
}

// settle has everybody act, a second apart, until nobody has anything to do.
func (w *world) settle() {
	for i, quiet := 0, 0; quiet < 2 && w.failure == nil; i++ { // an agent may wait for another to read its order
		if w.round(time.Second); w.changed {
			quiet = 0
		} else {
			quiet++
		}
		if i == 500 {
			w.fail(Unhealed, "the fleet never comes to rest")
		}
	}
}

// pass is for a time with no new fault.
func (w *world) pass(d time.Duration) {
	w.settle()
	for end := w.now.Add(d); w.now.Before(end) && w.failure == nil; {
		w.round(w.stride(end))
		if w.changed {
			w.settle()
		}
	}
}

// stride is how long nothing but copying can happen.
func (w *world) stride(end time.Time) time.Duration {
	d := end.Sub(w.now)
	until := func(t time.Time) {
		if t.After(w.now) {
			d = min(d, t.Sub(w.now))
		}
	}
	for _, h := range w.hosts {
		if !h.speaks() {
			until(h.beat.Add(aliveFor))
			until(h.beat.Add(grace))
		}
		until(h.renewed.Add(grace))
		until(h.backUntil)
		until(h.wish.StopUntil)
	}
	for _, p := range w.pairs {
		for _, m := range p.copies {
			until(m.ailsAt.Add(grace))
			until(m.refusedAt.Add(grace))
			switch {
			case m.isSeed && m.following && m.bytes < p.bytes:
				until(w.now.Add(max(time.Minute, time.Duration(float64(p.bytes-m.bytes)/seedRate*float64(time.Second)))))
			case m.link != nil && !m.sound:
				until(w.now.Add(m.rebuild))
			case m.link == nil:
				until(m.parted.Add(grace))
				until(m.parted.Add(2 * grace))
				until(m.brokeAt.Add(grace))
			}
		}
	}
	return d
}

func pick[T any](w *world, among []T) T { return among[w.rand.IntN(len(among))] }

func (w *world) standing() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.destroyed })
}
