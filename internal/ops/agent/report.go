package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// A report in which only bytes have changed waits for a fifth of the grace, but no longer than this.
	bytesEvery = 30 * time.Second
	// hangPatience is how long a volume or a tender may hang before the report gives it up.
	hangPatience = 45 * time.Second
	vouchFor     = 3 * lookEvery
	// unshownPatience is how long the directory may show another's report, or none, before the agent begins again.
	unshownPatience = 10 * time.Second
)

// A reporter tells the directory what the host has, and that it is there.
type reporter struct {
	*machine
	standIn  *standIn
	examiner *examiner
	id       string // of this run
}

// A survey is one look at a volume.
type survey struct {
	healing.Volume
	strays []string // the pairs that have a folder there, and no Home
	at     time.Time
}

// volume returns the last survey of one of the host's disks.
func (m *machine) volume(i int) survey {
	s := *m.surveys[i].Load()
	s.Dead = s.Dead || time.Since(s.at) > hangPatience
	return s
}

func (m *machine) beginSurveys(ctx context.Context) {
	m.surveys = make([]atomic.Pointer[survey], len(m.host.disks()))
	for i, path := range m.host.disks() {
		m.surveys[i].Store(&survey{Volume: healing.Volume{Path: path}, at: time.Now()})
		go m.keepSurveying(ctx, i, path) // nobody waits for a disk that hangs
	}
}

func (r *reporter) run(ctx context.Context) {
	var (
		again   atomic.Bool
		sent    healing.Report
		sentAt  time.Time
		shownAt = time.Now()
		quiet   = rate.Sometimes{Interval: time.Minute}
	)
	failed := func(err error) { quiet.Do(func() { r.Log.Warn("can't report to the directory", "error", err) }) }
	heart := heart{beat: func(ctx context.Context, grace time.Duration) {
		r.post.Pulse(ctx, grace, func() { again.Store(true); r.changed.ring() }, failed)
	}}
	defer heart.stop()
	for r.changed.wait(ctx, lookEvery) {
		view, current := r.current() // so it is the fleet's own directory, and its grace
		report, whole := r.gather(ctx, view)
		if !current || !whole {
			continue
		}
		// Leases can outlast their keys, as beside a clone, and their report, as in a restore. So what counts is what the directory shows.
		grace, shown := r.grace(), view.Hosts[r.host.Name]
		if sentAt.IsZero() || shown.Pulse == healing.Alive && shown.Report.Run == r.id {
			shownAt = time.Now()
		} else if time.Since(shownAt) > min(grace/2, unshownPatience) {
			if shown.Pulse == healing.Alive {
				failed(errors.New("another agent reports under this host's name: switch off any copy of this machine"))
			}
			heart.stop()
			again.Store(true)
			shownAt = time.Now()
		}
		due := time.Since(sentAt) > min(bytesEvery, grace/5) && !reflect.DeepEqual(report, sent)
		if again.Swap(false) || due || !reflect.DeepEqual(withoutBytes(report), withoutBytes(sent)) {
			if err := r.post.Report(ctx, report); err != nil {
				if again.Store(true); ctx.Err() == nil {
					failed(err)
				}
				continue
			}
			sent, sentAt = report, time.Now()
		}
		heart.vouch(ctx, grace)
	}
}

// A heart beats only while the stored report is vouched for. So whatever keeps that from being current makes the host count as away.
type heart struct {
	beat func(context.Context, time.Duration)

	grace   time.Duration
	lapse   *time.Timer // nil unless it has begun
	end     context.CancelFunc
	beating sync.WaitGroup
}

// vouch counts for vouchFor.
func (h *heart) vouch(ctx context.Context, grace time.Duration) {
	if h.lapse != nil && h.grace == grace && h.lapse.Reset(vouchFor) {
		return
	}
	h.stop()
	ctx, h.end = context.WithCancel(ctx)
	h.grace, h.lapse = grace, time.AfterFunc(vouchFor, h.end)
	h.beating.Go(func() { h.beat(ctx, grace) })
}

func (h *heart) stop() {
	if h.lapse != nil {
		h.lapse.Stop()
		h.end()
		h.beating.Wait()
		h.lapse = nil
	}
}

func withoutBytes(r healing.Report) healing.Report {
	r.Volumes, r.Copies = slices.Clone(r.Volumes), maps.Clone(r.Copies)
	for i := range r.Volumes {
		r.Volumes[i].Free = 0
	}
	for name, c := range r.Copies {
		c.Bytes = 0
		r.Copies[name] = c
	}
	return r
}

// gather is not whole until each copy that was found at the start, and each volume, has been looked at.
func (r *reporter) gather(ctx context.Context, view directory.View) (report healing.Report, whole bool) {
	report = healing.Report{Site: r.host.Site, Address: r.host.reach(0), Version: r.Version, Run: r.id, Installed: r.installed.version(ctx),
		Slots: r.host.Sides, Trouble: r.standIn.trouble(), Copies: map[string]healing.Copy{}}
	r.examiner.tell(&report)
	if lodging := r.standIn.lodging.Load(); lodging != nil {
		left := r.standIn.keeps.Load()
		report.Lodging, report.Keeps, report.Locked, whole = *lodging, left.keeps, left.locked, true
	}
	r.mu.Lock()
	for name, t := range r.tenders {
		if c := t.seen.Load(); c == nil {
			whole = false
		} else if c.State != healing.None || c.Trouble != "" {
			report.Copies[name] = c.now(r.grace())
		}
	}
	r.mu.Unlock()
	for i := range r.surveys {
		s := r.volume(i)
		if whole = whole && (s.Size > 0 || s.Dead); i < len(r.host.Volumes) {
			report.Volumes = append(report.Volumes, s.Volume)
		} else if s.Dead {
			report.Trouble = "the disk for metadata, " + s.Path + ", is not there"
		}
		for _, pair := range s.strays {
			report.Copies[pair] = r.stray(view.Pairs[pair], filepath.Join(s.Path, pair))
		}
	}
	return report, whole
}

// stray is mail whose Home is gone, as after a new system disk. It can give no receipt, so only a person deletes it.
func (r *reporter) stray(p healing.Pair, folder string) healing.Copy {
	c := healing.Copy{State: healing.Dead, Trouble: folder + " has mail, but its key and its witness are gone: delete it once its pair has two copies again"}
	if p.Order.Hosts[mailbox.B] == r.host.Name {
		c.Side = mailbox.B
	}
	return c
}

func (m *machine) keepSurveying(ctx context.Context, i int, path string) {
	// A Home is there for all the time that its mail is.
	isOwned := func(pair string) bool {
		return exists(string(m.state.Home(pair))) || !exists(filepath.Join(path, pair))
	}
	for first := true; first || sleep.For(ctx, lookEvery); first = false {
		s := &survey{Volume: healing.Volume{Path: path, Dead: true}}
		if checkMounted(path, m.host.Name) == nil {
			usage, err := vfs.Default.GetDiskUsage(path)
			pairs, listErr := pairsIn(path)
			s.Size, s.Free, s.strays, s.Dead = int64(usage.TotalBytes), int64(usage.AvailBytes), slices.DeleteFunc(pairs, isOwned), cmp.Or(err, listErr, unix.Access(path, unix.W_OK)) != nil // a write might hang for good
		}
		s.at = time.Now()
		if m.surveys[i].Store(s); first {
			m.changed.ring()
		}
	}
}

// installed knows the version of a program, which it asks again when the file is replaced.
type installed struct {
	program string

	mu    sync.Mutex
	file  os.FileInfo
	known string
}

func (p *installed) version(ctx context.Context) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	file, err := os.Stat(p.program)
	if err != nil {
		return ""
	}
	if p.file == nil || !os.SameFile(file, p.file) || !file.ModTime().Equal(p.file.ModTime()) {
		const patience = 10 * time.Second
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		out, err := exec.CommandContext(ctx, p.program, "version").Output()
		words := strings.Fields(string(out))
		if err != nil || len(words) < 2 {
			return ""
		}
		p.file, p.known = file, words[1]
	}
	return p.known
}
