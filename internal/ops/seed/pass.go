package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/seeding"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// Linux lets one connection have about 2 MB under way, so 10 Gbit/s takes another for each roundTripEach. The least keep a disk busy.
	minConnections, maxConnections = 12, 48
	roundTripEach                  = 1600 * time.Microsecond
	// A disk that seeks gets so many files at once. Each takes long stretches, and those take memory at both ends.
	// A long round trip adds its share of the further connections: so many such disks would fill the line that those are for.
	filesPerDisk, disksPerLine = 4, 8
	// pingEvery keeps the survivor's checkpoint.
	pingEvery = 30 * time.Second
	// nameFile, among the records, tells one checkpoint from another.
	nameFile = "checkpoint-name"
)

// A pass brings the seed up to one checkpoint.
type pass struct {
	*taking
	listing *seeding.Listing
	draft   *backup.Draft
	lines   []line
	window  *seeding.Window
	// overtaken says that a file has gone since the checkpoint. Its mail may be in one that only the next knows of.
	overtaken atomic.Bool
}

// A line is a connection that is dialled when it is first used.
type line func() (seeding.Client, error)

// errOvertaken calls for another pass at once. It is no failure.
var errOvertaken = errors.New("the survivor has collected some files meanwhile")

// pass returns how much mail it had to copy.
func (t *taking) pass(ctx context.Context) (mail int64, err error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	p, began := &pass{taking: t, window: seeding.NewWindow(t.MaxRate)}, time.Now()
	holding, release := context.WithCancel(ctx)
	defer release()
	if err := p.begin(ctx, holding, hangUp); err != nil {
		return 0, err
	}
	if p.draft, err = backup.NewDraft(filepath.Join(t.root, recordsDir)); err != nil {
		return 0, err
	}
	defer p.draft.Close()
	if err := p.copyRecords(ctx, hangUp); err != nil {
		return 0, err
	}
	release()
	// Until a pass has got to its end, any records are better than none. After that the old ones stay until the new have their mail.
	early := t.state.Whole.IsZero()
	if early {
		if err := p.draft.Replace(); err != nil {
			return 0, err
		}
	}
	used, mail, err := p.copyMail(ctx, hangUp)
	if err = cmp.Or(err, t.shelf.sweep()); err == nil && p.overtaken.Load() {
		err = errOvertaken
	}
	if err != nil {
		return mail, err
	}
	lastCopies, err := p.compare(ctx, early)
	if err != nil || lastCopies { // the old records and files stay
		return mail, err
	}
	if !early {
		if err := p.draft.Replace(); err != nil {
			return mail, err
		}
	}
	t.state.Whole = began.UTC().Truncate(time.Second)
	return mail, cmp.Or(t.state.write(t.root), t.shelf.keepOnly(used))
}

// compare finds what the new records lack, and reports whether the old ones have any of that. It calls for another pass if it can't yet tell what is only late.
func (p *pass) compare(ctx context.Context, replaced bool) (lastCopies bool, _ error) {
	var now lack
	err := withIndex(p.draft.Dir(), func(index body.Index) (err error) {
		if now, err = p.shelf.lackOf(ctx, index, nil); err != nil || replaced || !now.any {
			return err
		}
		old, err := records(p.root)
		if err != nil {
			return err
		}
		return withIndex(old.Dir, func(earlier body.Index) (err error) {
			now, err = p.shelf.lackOf(ctx, index, &earlier)
			return err
		})
	})
	if err != nil {
		return false, err
	}
	before := p.lack
	if p.lack = &now; before == nil && now.count > 0 {
		return false, errOvertaken
	}
	p.meter.update(func(progress *Progress) {
		progress.Lacking, progress.LastCopies = now.lasting(*cmp.Or(before, &now)), now.lastCopies
	})
	return now.lastCopies, nil
}

func (p *pass) dial(ctx context.Context) (seeding.Client, error) {
	pipe, err := peer.DialSeed(ctx, peer.Options{Side: p.Side, Keys: p.Keys, Address: p.From, Dial: p.Dial})
	return seeding.Client{Conn: pipe, Window: p.window}, err
}

// begin gets a checkpoint, which the survivor keeps until holding ends.
func (p *pass) begin(ctx, holding context.Context, hangUp func()) error {
	c, err := p.dial(holding)
	if err != nil {
		return fmt.Errorf("%w; is the other side running there, with release 1.3 or later?", err)
	}
	asked := time.Now()
	if err := c.Ping(); err != nil {
		return err
	}
	for range min(cmp.Or(max(p.Connections, 0), minConnections+int(time.Since(asked)/roundTripEach)), maxConnections) {
		p.lines = append(p.lines, sync.OnceValues(func() (seeding.Client, error) { return p.dial(ctx) }))
	}
	for _, l := range p.lines {
		go l() // beside the checkpoint; it ends with ctx
	}
	go func() {
		defer hangUp() // the window would stand still
		if pings, err := p.dial(ctx); err == nil {
			_ = p.window.Watch(ctx, pings.Conn) // the others fail too
		}
	}()
	if p.listing, err = c.Checkpoint(); err != nil {
		return err
	}
	go func() {
		for sleep.For(holding, pingEvery) && c.Ping() == nil { // a failure shows when the next file is gone
		}
	}()
	if runs := p.listing.Epochs; len(runs) > 0 && cmp.Or(p.state.Source, p.listing.Source) == p.listing.Source && p.state.isWithin(runs) {
		p.state.Source, p.state.Reached = p.listing.Source, runs[len(runs)-1]
		return p.state.write(p.root)
	}
	return fmt.Errorf("%w: if that one is lost, restore the seed; if no mail is missing there, delete %s", ErrOtherSource, strings.Join(p.state.Folders, " and "))
}

// each has all lines work through some files, in order. The first failure calls hangUp, which ends the others' reads.
func each[F any](lines []line, files []F, hangUp func(), fetch func(seeding.Client, F) error) error {
	var next atomic.Int64
	workers, failed := errgroup.WithContext(context.Background())
	for _, l := range lines[:min(len(lines), len(files))] {
		workers.Go(func() error {
			c, err := l()
			for i := next.Add(1) - 1; err == nil && i < int64(len(files)); i = next.Add(1) - 1 {
				err = fetch(c, files[i])
			}
			return err
		})
	}
	context.AfterFunc(failed, func() {
		if context.Cause(failed) != context.Canceled {
			hangUp()
		}
	})
	return workers.Wait()
}

func (p *pass) copyRecords(ctx context.Context, hangUp func()) error {
	var wanted []seeding.File
	var total, left int64
	for _, f := range p.listing.Files {
		if total += f.Size; !p.draft.Reuse(f.Name, f.Size, f.Stamp) {
			wanted, left = append(wanted, f), left+f.Size
		}
	}
	here, _ := p.shelf.totals()
	mail := max(0, p.listing.MailBytes-here)
	if _, err := findRoom(p.Volumes, mail, left+total); err != nil {
		return err
	}
	p.meter.left.Store(left + mail)
	p.meter.update(func(now *Progress) {
		now.Phase, now.Error, now.Gone, now.Total = Records, "", 0, total+p.listing.MailBytes
	})
	slices.SortFunc(wanted, func(a, b seeding.File) int { return cmp.Compare(b.Size, a.Size) })
	err := each(p.lines, wanted, hangUp, func(c seeding.Client, f seeding.File) error {
		content, err := c.File(ctx, p.listing, f.Name)
		if err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
		return p.draft.Save(f.Name, f.Stamp, p.meter.watch(content, f.Size), func(path string) error { return checkTable(ctx, path) })
	})
	if err == nil {
		err = p.draft.Save(nameFile, 0, strings.NewReader(p.listing.Folder), nil)
	}
	if err != nil {
		return err
	}
	return p.draft.Gather()
}

func checkTable(ctx context.Context, path string) error {
	if !store.IsTable(path) {
		return nil
	}
	if err := meta.CheckTable(ctx, vfs.Default, path); err != nil {
		return fmt.Errorf("%s of its records is damaged, so run `twinbox verify` there: %w", filepath.Base(path), err)
	}
	return nil
}

// copyMail returns the files that the checkpoint uses, and how much of those was not here.
func (p *pass) copyMail(ctx context.Context, hangUp func()) (used map[segment.ID]int64, lacking int64, _ error) {
	records, err := store.OpenSoundBackup(vfs.Default, p.draft.Dir())
	if err != nil {
		return nil, 0, err
	}
	defer records.Close()
	against := checkpoint{name: p.listing.Folder, index: records.BodyIndex(), unsettled: p.listing.Unsettled}
	if used, err = body.Extents(against.index); err != nil {
		return nil, 0, err
	}
	var wanted []segment.ID
	for id, size := range used {
		if p.shelf.find(id) == nil {
			wanted, lacking = append(wanted, id), lacking+size
		}
	}
	volumes, err := findRoom(p.Volumes, lacking, 0)
	if err != nil {
		return nil, 0, err
	}
	p.meter.left.Store(lacking)
	p.meter.update(func(now *Progress) { now.Phase = Mail })
	slices.SortFunc(wanted, func(a, b segment.ID) int { return cmp.Compare(used[b], used[a]) }) // so that all lines end together
	lines := p.lines
	if seeking := max(p.listing.Seeking, p.shelf.openDisks()); seeking > 0 && p.Connections <= 0 {
		lines = lines[:min(len(lines), seeking*(filesPerDisk+(len(lines)-minConnections)/disksPerLine))]
	}
	defer p.shelf.closeDisks()
	settle := p.shelf.keepSettling(against, hangUp)
	err = each(lines, wanted, hangUp, func(c seeding.Client, id segment.ID) error {
		content, age, err := c.Segment(ctx, id)
		if errors.Is(err, seeding.ErrGone) {
			if _, before := p.gone.Swap(id, nil); !before { // one that a later checkpoint still names is lost
				p.overtaken.Store(true)
			}
			p.meter.left.Add(-used[id])
			p.meter.update(func(now *Progress) { now.Gone++ })
			return nil
		} else if err != nil {
			return err
		}
		return p.shelf.receive(ctx, against, id, volumes.folderFor(content.N, age >= p.Volumes.OldAt()), p.meter.watch(content, used[id]))
	})
	if err = cmp.Or(settle(), err); err != nil {
		return nil, lacking, err
	}
	return used, lacking, p.shelf.checkRest(ctx, against, slices.Collect(maps.Keys(used)))
}
