package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/ops/seed"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A seed is taken by the process that will be the side, as the side's user. It and the agent speak through two files, so either may restart.

const (
	progressFile = "progress.json"
	// staleAfter is several times the pause between a seed's reports.
	staleAfter = 10 * time.Second
	markEvery  = 10 * time.Millisecond
)

// progress is the file's content.
type progress struct {
	seed.Progress
	Version string `json:"version"`
}

func (h Home) progressPath() string { return filepath.Join(h.path(ownDir), progressFile) }

// WhileSeed calls take again and again until the copy is to become a side. Its context ends then.
func (h Home) WhileSeed(ctx context.Context, version string, take func(ctx context.Context, report func(seed.Progress)) error) {
	if !h.isSeed() {
		return
	}
	defer os.Remove(h.progressPath())
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for sleep.For(ctx, markEvery) && h.isSeed() {
		}
	}()
	var last seed.Progress
	report := func(p seed.Progress) {
		if p.Error == "" && p.Copied == 0 && !p.Ready { // another try has got no further yet
			p.Error = last.Error
		}
		last = p
		text, _ := json.Marshal(progress{p, version})                     // it holds nothing that could be refused
		if os.WriteFile(h.progressPath()+".draft", text, secret) == nil { // else the agent finds it stale
			_ = os.Rename(h.progressPath()+".draft", h.progressPath())
		}
	}
	for pause := lookEvery; ctx.Err() == nil; pause = min(2*pause, staleAfter/2) { // each try may cost the survivor a checkpoint
		if err := take(ctx, report); err != nil && ctx.Err() == nil {
			last.Phase, last.Ready, last.Error = seed.Retrying, false, err.Error()
			report(last)
			sleep.For(ctx, pause)
		}
	}
}

// readSidesFile trusts nothing about a file that a side's user can replace. It returns nil for any but a small and plain one.
func readSidesFile(path string) (text []byte, written time.Time) {
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, written
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, written
	}
	if text, err = io.ReadAll(io.LimitReader(f, maxAnswer)); err != nil {
		return nil, written
	}
	return text, info.ModTime()
}

// seedsBorn returns healing.Copy's Born for a whole seed that lies there, or 0.
func (p place) seedsBorn(pair string) uint32 {
	state, _ := readSidesFile(seed.StatePath(p.folders(pair)[0]))
	return seed.Born(state)
}

func (h Home) progress() (p progress, fresh bool) {
	text, written := readSidesFile(h.progressPath())
	if json.Unmarshal(text, &p) != nil {
		return progress{}, false
	}
	return p, time.Since(written).Abs() < staleAfter
}

func (h Home) seedsState() healing.Copy {
	p, fresh := h.progress()
	c := healing.Copy{State: healing.Seeding, Bytes: p.Total - p.Left, Trouble: p.Error}
	if !fresh {
		c.Trouble = "the seed is not running: see the log of twinbox@" + h.pair()
	} else if c.Version = cmp.Or(p.Version, "1.3.0"); p.Ready {
		c.State = healing.Seeded
	}
	return c
}
