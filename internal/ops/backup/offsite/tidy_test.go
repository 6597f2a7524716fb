package offsite

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/backup/target"
)

// An outage spoils the reads and listings from one count up to another.
type outage struct {
	target.Target
	calls       atomic.Int64
	from, until int64
	read, list  error // with nil, a read gives zeros and a listing nothing
}

func (o *outage) strikes() bool {
	n := o.calls.Add(1)
	return n >= o.from && n < o.until
}

func (o *outage) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if o.strikes() {
		return o.read
	}
	return o.Target.ReadAt(ctx, name, p, offset)
}

func (o *outage) List(ctx context.Context, folder string) ([]target.Object, error) {
	if o.strikes() {
		return nil, o.list
	}
	return o.Target.List(ctx, folder)
}

// erasedMail is a follower whose history has an old pack that only its earlier point needs, and one that none does.
type erasedMail struct {
	*follower
	pack, catalog, dead string
}

func newErasedMail(t *testing.T) (e erasedMail) {
	dir := t.TempDir()
	e.follower = &follower{Options: Options{Target: must.Get(target.Open(dir))(t), Keep: time.Hour, Log: slog.New(slog.DiscardHandler)}, index: new(index), met: true}
	must.Succeed(t, must.Get(e.Target.Claim(t.Context(), 0))(t).Close())
	put := func(prefix string, data []byte) target.Object { return must.Get(e.put(t.Context(), prefix, data))(t) }
	e.pack, e.dead = put(packsDir+"/", []byte("erased")).Name, put(packsDir+"/", []byte("dead")).Name
	must.Succeed(t, e.addCatalog(t.Context(), []contents{{Pack: e.pack}}))
	e.catalog = e.catalogs[0].Name
	for _, name := range []string{e.pack, e.catalog, e.dead} {
		must.Succeed(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-3*e.Keep)))
	}
	for i, needs := range [][]string{{e.pack}, nil} {
		p := point{at: time.Now().Add(time.Duration(i-2) * time.Minute).UTC().Truncate(time.Millisecond)}
		p.Object = put(p.prefix(), encodePoint(header{Needs: needs}, nil))
		e.points[0] = append(e.points[0], p)
	}
	return e
}

func (e erasedMail) has(name string) bool {
	_, err := os.Stat(filepath.Join(e.Target.String(), name))
	return err == nil
}

// Bug PR1.
func TestNoOutageHasPruningTakeWhatTheHistoryNeeds(t *testing.T) {
	broken := errors.New("input/output error")
	for name, errs := range map[string][2]error{
		"a proxy says 404": {fs.ErrNotExist, fs.ErrNotExist}, "unmounted": {fs.ErrNotExist, nil}, "failing": {broken, broken}, "garbled": {nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const calls = 8 // of one tidying
			for from := int64(1); from <= calls; from++ {
				for _, length := range []int64{1, calls} {
					e := newErasedMail(t)
					sound := e.Target
					e.Target = wary{&outage{Target: sound, from: from, until: from + length, read: errs[0], list: errs[1]}}
					_ = e.tidy(t.Context()) // it may fail
					e.Target = sound
					must.Succeed(t, e.tidy(t.Context()))
					if !e.has(e.pack) || !e.has(e.catalog) || e.has(e.dead) {
						t.Errorf("%d calls from call %d: pack %v, catalog %v, dead pack %v", length, from, e.has(e.pack), e.has(e.catalog), e.has(e.dead))
					}
				}
			}
		})
	}
}

// Bug BK4.
func TestADamagedPackKeepsItsCatalogWhileTheHistoryNeedsIt(t *testing.T) {
	e := newErasedMail(t)
	must.Succeed(t, e.Target.Put(t.Context(), damageNoteFor(e.pack), nil))
	must.Succeed(t, e.tidy(t.Context()))
	if !e.has(e.pack) || !e.has(e.catalog) {
		t.Errorf("pack %v, catalog %v; want both kept", e.has(e.pack), e.has(e.catalog))
	}
	must.Succeed(t, e.Target.Remove(t.Context(), e.points[0][0].Name))
	e.points[0] = e.points[0][1:]
	must.Succeed(t, e.tidy(t.Context()))
	if e.has(e.pack) || e.has(e.catalog) {
		t.Errorf("pack %v, catalog %v; want both pruned with their point", e.has(e.pack), e.has(e.catalog))
	}
}

type forgetful struct{ target.Target }

func (forgetful) Put(context.Context, string, []byte) error { return nil }

// Bug PR12.
func TestATargetThatKeepsNothingFailsTheUpkeep(t *testing.T) {
	e := newErasedMail(t)
	e.Target = forgetful{e.Target}
	must.Succeed(t, e.announce(t.Context(), listing{}))
	if _, err := e.readNotes(t.Context()); err == nil {
		t.Error("the follower has noticed nothing")
	}
}

func TestPruningSparesWhatPointsNeedThatWereHiddenAtTheStart(t *testing.T) {
	e := newErasedMail(t)
	e.points[0] = e.points[0][1:]
	must.Succeed(t, e.tidy(t.Context()))
	if !e.has(e.pack) || e.has(e.dead) {
		t.Errorf("pack %v, dead pack %v", e.has(e.pack), e.has(e.dead))
	}
}
