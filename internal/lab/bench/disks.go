package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/platter"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// liveAccounts follow those that have the old mail, and get the deliveries beside each row.
const liveAccounts = 20

// disks keeps each side's bodies on a spinning disk, and its metadata on the machine's own. See journal/slow-disks.md.
type disks struct {
	Rows      []string      `enum:"listing,flags,delivery,fetch,mbsync,verify,seed,rebuild,refill,collect" default:"listing,flags,delivery,fetch,mbsync,verify,seed,rebuild,refill,collect" help:"What to measure, in this order. Each begins with nothing cached."`
	Messages  int           `default:"16000" help:"Old messages, which go to the mailboxes at random."`
	Mailboxes int           `default:"40" help:"Mailboxes that have old mail."`
	Size      int           `default:"180000" help:"Mean message size, in bytes, in place of --mean."`
	Cold      bool          `help:"Keep new mail in the data folder, and time the move of the old mail to the spinning disk first."`
	Live      float64       `default:"10" help:"Deliveries a second beside background work."`
	Fetches   float64       `default:"5" help:"Old messages read a second beside it."`
	Shared    bool          `help:"Put both sides' volumes on one disk, as a host's servers may be. Its figures are then given for both."`
	Duration  time.Duration `default:"5s" help:"Of the rows that have no end of their own."`
}

func (d *disks) accounts() int { return d.Mailboxes + liveAccounts + probeAccounts }

// A trialOfDisks is one run.
type trialOfDisks struct {
	*disks
	*rig
	platters [2]*platter.Disk
	volumes  [2]string // on those
}

func (d *disks) run(ctx context.Context, r *rig) (err error) {
	if r.pair == nil || r.RivalOnly {
		return errNotOurs
	}
	t := &trialOfDisks{disks: d, rig: r}
	r.tally = tally.New(r.Seed, d.Size, d.accounts())
	defer func() { err = cmp.Or(err, t.unmount()) }()
	if err := t.stock(ctx); err != nil {
		return err
	}
	if d.Cold {
		if err := t.row(ctx, "move", t.move); err != nil {
			return err
		}
	}
	rows := map[string]func(context.Context, *figures) error{
		"listing": t.listing, "flags": t.flags, "delivery": t.delivery, "fetch": t.fetchAlone, "mbsync": t.mbsync,
		"verify": t.verify, "seed": t.seed, "rebuild": t.rebuild, "refill": t.refill, "collect": t.collect,
	}
	for _, name := range d.Rows {
		if err := t.row(ctx, name, rows[name]); err != nil {
			return err
		}
	}
	return t.quickly(func() error { return r.checkApart(ctx, mark{}) })
}

func (t *trialOfDisks) row(ctx context.Context, name string, measure func(context.Context, *figures) error) error {
	var found figures
	if err := t.chill(ctx); err != nil {
		return err
	}
	err := measure(ctx, &found)
	t.say("%s: %v", name, found)
	if t.figures.addUnder(name, found); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// configure holds from each side's next start.
func (t *trialOfDisks) configure(coldAfter string) (err error) {
	for side, s := range t.servers() {
		volumes := fmt.Sprintf("volumes = [%q]", t.volumes[side])
		if t.Cold {
			volumes = fmt.Sprintf("cold_%s\ncold_after = %q", volumes, coldAfter)
		}
		err = errors.Join(err, s.Configure(fmt.Sprintf("%s\nkeep_deleted = \"0s\"\n%s", volumes, t.Config)))
	}
	return err
}

// stock starts the pair, and gives it its old mail.
func (t *trialOfDisks) stock(ctx context.Context) (err error) {
	for side, s := range t.servers() {
		if t.Shared && s.Side == wire.B {
			t.platters[side] = t.platters[wire.A]
		} else if t.platters[side], err = platter.Mount(filepath.Join(s.Dir, "disk")); err != nil {
			return err
		}
		t.volumes[side] = filepath.Join(t.platters[side].Path, s.Side.String())
		if err := os.Mkdir(t.volumes[side], 0o700); err != nil {
			return err
		}
		t.platters[side].SetSlow(true) // as the server starts, which is when it looks
	}
	if err := t.configure("30d"); err != nil {
		return err
	}
	if err := t.start(ctx); err != nil {
		return err
	}
	recipients := make([]int, t.Messages)
	for i := range recipients {
		recipients[i] = t.intN(t.Mailboxes)
	}
	defer t.slow(t.wire)
	return t.quickly(func() error {
		if err := t.fill(ctx, "delivering old mail", recipients, usualSide, tally.Normal); err != nil {
			return err
		}
		return cmp.Or(t.awaitSafe(ctx, mark{}), t.checkAll(ctx, t.Patience))
	})
}

func (t *trialOfDisks) unmount() (err error) {
	for _, s := range t.servers() {
		s.Kill()
	}
	for _, d := range t.platters {
		if d != nil {
			err = errors.Join(err, d.Close())
		}
	}
	return err
}

// quickly does what is on no clock.
func (t *trialOfDisks) quickly(work func() error) error {
	for _, d := range t.platters {
		d.SetSlow(false)
		defer d.SetSlow(true)
	}
	return work()
}

// chill restarts both sides, and waits until their disks rest, with nothing cached.
func (t *trialOfDisks) chill(ctx context.Context) error {
	t.sender.HangUp()
	if err := t.quickly(func() error { return errors.Join(t.pair.B.Stop(), t.pair.A.Stop()) }); err != nil {
		return err
	}
	if err := cmp.Or(t.repair(ctx), t.awaitSafe(ctx, mark{})); err != nil {
		return err
	}
	return t.quickly(func() error { return cmp.Or(t.awaitRest(ctx, time.Second), t.dropAllCaches()) })
}

func (t *trialOfDisks) dropAllCaches() error {
	return errors.Join(t.dropCache(), dropCacheOf(t.volumes[wire.A]), dropCacheOf(t.volumes[wire.B]))
}

func (t *trialOfDisks) uses() [2]platter.Use {
	return [2]platter.Use{t.platters[wire.A].Use(), t.platters[wire.B].Use()}
}

// awaitRest returns once neither disk has had a request for so long.
func (t *trialOfDisks) awaitRest(ctx context.Context, lull time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, t.Patience)
	defer cancel()
	for {
		before := t.uses()
		if err := load.Sleep(ctx, lull); err != nil {
			return fmt.Errorf("the disks don't come to rest: %w", err)
		}
		if t.uses() == before {
			return nil
		}
	}
}

// stored returns the length of a side's files of mail, without the room that was made ahead.
func (t *trialOfDisks) stored(side wire.Side) (bytes int64, _ error) {
	err := eachFile(t.volumes[side], func(path string) error {
		if filepath.Ext(path) != ".seg" {
			return nil
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		written, _ := file.Seek(0, unix.SEEK_HOLE) // an empty file has no such place
		bytes += written
		return file.Close()
	})
	return bytes, err
}

// perMessage does some work on so many messages, and counts both disks' requests.
func (t *trialOfDisks) perMessage(found *figures, work func() (messages int, _ error)) error {
	before, began := t.uses(), time.Now()
	messages, err := work()
	if err != nil {
		return err
	}
	found.add("messages", messages)
	found.add("took_s", time.Since(began).Seconds())
	for side, now := range t.uses() {
		used, name := now.Since(before[side]), wire.Side(side).String()
		found.add(name+".reads_each", float64(used.Reads)/float64(messages))
		found.add(name+".writes_each", float64(used.Writes)/float64(messages))
		found.add(name+".seeks_each", float64(used.Seeks)/float64(messages))
	}
	return nil
}

// inBackground times work that moves so many bytes, and side a's clients beside it.
func (t *trialOfDisks) inBackground(ctx context.Context, found *figures, bytes int64, work func(context.Context) error) error {
	var fetch, ack load.Latencies
	var took time.Duration
	recipients, before, began := mail.NewZipf(liveAccounts), t.uses(), time.Now()
	deliveries := func(ctx, stop context.Context) error {
		return load.Pace(stop, t.Live, func(due time.Time) error {
			_, _, err := t.deliver(ctx, wire.A, t.Mailboxes+t.roll(recipients.Pick), tally.Normal)
			ack.Add(due, time.Since(due))
			return err
		})
	}
	fetches := func(_, stop context.Context) error {
		return load.Pace(stop, t.Fetches, func(time.Time) error { return t.fetchAny(&fetch) })
	}
	err := beside(ctx, deliveries, func(ctx context.Context) error {
		return beside(ctx, fetches, func(ctx context.Context) error {
			defer func() { took = time.Since(began) }()
			return work(ctx)
		})
	})
	if bytes > 0 {
		found.add("mb_s", float64(bytes)/1e6/took.Seconds())
	}
	found.add("took_s", took.Seconds())
	found.addLatencies("fetch", &fetch)
	found.addLatencies("ack", &ack)
	for side, now := range t.uses() {
		used, name := now.Since(before[side]), wire.Side(side).String()
		found.add(name+".moved_mb", float64(used.Read+used.Written)/1e6)
		found.add(name+".seeks_s", float64(used.Seeks)/took.Seconds())
		found.add(name+".busy_percent", 100*used.Busy.Seconds()/took.Seconds())
	}
	return err
}

// fetchAny reads one old message on side a. The first half of the mailboxes keep all theirs.
func (t *trialOfDisks) fetchAny(took *load.Latencies) error {
	account := t.intN((t.Mailboxes + 1) / 2)
	entries := t.tally.Entries(account)
	if len(entries) == 0 {
		return nil
	}
	e := entries[t.intN(len(entries))]
	return t.session(wire.A, account, func(c *client.IMAP) error {
		if _, err := c.Do("EXAMINE INBOX"); err != nil {
			return err
		}
		began := time.Now()
		got, err := c.Do("UID FETCH %d BODY.PEEK[]", e.UID)
		if took.Add(began, time.Since(began)); err != nil {
			return err
		}
		want := func(m client.Message) bool {
			token, err := t.tally.Source(e.Token).Check(m.Body)
			return err == nil && token == e.Token
		}
		if !slices.ContainsFunc(got.Messages(), want) {
			return fmt.Errorf("%w: UID %d is not message %d", errWrong, e.UID, e.Token)
		}
		return nil
	})
}
