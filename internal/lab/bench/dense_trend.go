package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// trendSamples is how often a run looks at the servers: every 15 s of an hour.
const trendSamples = 240

// waits counts how long things took, in constant memory. It is safe for concurrent use.
type waits struct {
	mu          sync.Mutex
	all, recent load.Histogram
	long        int
}

func (w *waits) add(began time.Time) {
	took := time.Since(began)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all.Add(took)
	w.recent.Add(took)
	if took > longWait {
		w.long++
	}
}

// lately returns those since the last call.
func (w *waits) lately() (recent load.Histogram) {
	w.mu.Lock()
	defer w.mu.Unlock()
	recent, w.recent = w.recent, nil
	return recent
}

func (w *waits) addFigures(f *figures, name string) {
	f.addLatencies(name, w.all)
	f.add(name+"_long_waits", w.long)
}

// A trend is what each side has held, sample by sample.
type trend [2][]figures

// follow samples the servers, and prints a line each time.
func (t *trend) follow(stop context.Context, d *denseRun) {
	for load.Sleep(stop, max(d.Duration/trendSamples, watch.Every)) == nil {
		var line figures
		line.addLatencies("command", d.commands.lately())
		line.addLatencies("ack", d.acks.lately())
		for side, s := range d.rig.servers() {
			m, err := watch.MetricsOf(context.WithoutCancel(stop), s.Admin)
			if err != nil {
				continue // it is down
			}
			sessions := d.sessions[side].Load()
			held := figures{{"rss_mib", m.RSS / mebibyte}, {"heap_mib", m.Heap / mebibyte},
				{"other_goroutines", m.Goroutines - float64(sessions)}, {"other_files", m.OpenFiles - float64(sessions)}}
			t[side] = append(t[side], held)
			line.addUnder(s.Side.String(), append(figures{{"sessions", sessions}, {"cpu_s", m.CPUSeconds}}, held...))
		}
		d.rig.say("sample %v", line)
	}
}

// addFigures gives the medians of each quarter of the run. Faults make peaks, but only a leak keeps raising those.
func (t *trend) addFigures(f *figures) {
	for side, samples := range t {
		for q, quarter := range []string{"q1", "q2", "q3", "q4"} {
			part := samples[q*len(samples)/4 : (q+1)*len(samples)/4]
			if len(part) == 0 {
				continue
			}
			for i, held := range part[0] {
				slices.SortFunc(part, func(x, y figures) int { return cmp.Compare(x[i].value.(float64), y[i].value.(float64)) })
				f.add(wire.Side(side).String()+"."+quarter+"."+held.key, part[len(part)/2][i].value)
			}
		}
	}
}
