package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/aged"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// screenful is how many messages a client reads when it opens a folder, and deletes at a time.
const screenful = 20

type oldStore struct {
	Messages  int           `default:"20000000" help:"Small messages in the old store. Building takes some 700 bytes for each, and a run as much again for each side."`
	Large     int           `default:"1000000" help:"How many of them one account has."`
	Mailboxes int           `default:"5000" help:"Accounts. The new store has as many, with 40 messages each."`
	Uneven    bool          `help:"Give a few of the old store's other accounts much of its mail."`
	Deep      int           `placeholder:"N" help:"Give N of them --depth messages each, and no traffic. A rebuild opens each once on the new side."`
	Depth     int           `default:"10000" help:"See --deep."`
	OldMean   int           `placeholder:"BYTES" help:"Mean size of the old store's messages. By default each is a header and one line."`
	Months    int           `default:"36" help:"Of deliveries and deletions."`
	Keep      string        `type:"existingdir" placeholder:"DIR" help:"Keep the stores here, for later runs with the same sizes and --seed. It must be on the file system of --dir."`
	Share     bool          `help:"Link the sides' files to the built store, and don't copy them. That takes a third of the disk, but each side then warms the other's cache."`
	Stores    []string      `enum:"new,old" default:"new,old" help:"Which to measure, in order."`
	Rows      []string      `enum:"start,deliver,open,large,listing,catchup,rebuild,restored,backup,offsite,scrub,verify,collect" default:"start,deliver,open,large,catchup,scrub,collect" help:"What to measure."`
	Duration  time.Duration `default:"30s" help:"Of each row."`
	Live      float64       `default:"500" help:"Deliveries a second."`
	Opens     float64       `default:"50" help:"Mailboxes opened a second."`
	Backlog   int           `default:"20000" help:"Messages in the catch-up."`
}

func (o *oldStore) accounts() int { return o.Mailboxes }

func (o *oldStore) run(ctx context.Context, r *rig) error {
	if r.pair == nil || r.RivalOnly {
		return errNotOurs
	}
	histories := map[string]aged.History{
		"new": {Seed: r.Seed, Months: 1, Accounts: o.Mailboxes, Messages: 2 * screenful * o.Mailboxes},
		"old": {Seed: r.Seed, Months: o.Months, Accounts: o.Mailboxes, Messages: o.Messages, Large: o.Large, Mean: o.OldMean, Uneven: o.Uneven, Deep: o.Deep, Depth: o.Depth},
	}
	old, busy := histories["old"], o.Mailboxes-o.Deep
	if o.Deep < 0 || busy < 2 || o.Months < 1 || min(old.Holds(0), old.Holds(busy-1), o.Depth) < 2*screenful {
		return fmt.Errorf("that takes a month, two mailboxes besides the deep ones, and %d messages for each", 2*screenful)
	}
	for _, name := range o.Stores {
		t := &trialOfStore{oldStore: o, rig: r, name: name, history: histories[name], deleted: make([]int, o.Mailboxes)}
		t.source, r.tally = t.history.Source(), tally.New(r.Seed, r.Mean, o.Mailboxes)
		if err := t.run(ctx); err != nil {
			return fmt.Errorf("the %s store: %w", name, err)
		}
	}
	return nil
}

// trialOfStore is the rows on one store. Its old mail is in history, and the rest in the rig's tally.
type trialOfStore struct {
	*oldStore
	*rig
	name    string
	history aged.History
	source  *mail.Source
	deleted []int // by account, of its oldest messages
}

func (t *trialOfStore) run(ctx context.Context) error {
	if err := t.install(ctx); err != nil {
		return err
	}
	rows := map[string]func(context.Context, *figures) error{
		"start": t.idle, "deliver": t.deliveries, "open": t.opens, "large": t.largeOpens, "listing": t.listings, "catchup": t.catchUp, "collect": t.collection, "scrub": t.scrub, "verify": t.verify, "rebuild": t.rebuild, "restored": t.restored, "backup": t.backups, "offsite": t.offsite,
	}
	// Collection comes last: a start after it could cut the tail off a segment that is shared with the built store.
	for _, row := range slices.SortedStableFunc(slices.Values(t.Rows), func(x, y string) int { return strings.Count(x, "collect") - strings.Count(y, "collect") }) {
		t.say("the %s store: %s", t.name, row)
		var found figures
		err := rows[row](ctx, &found)
		t.say("%v", found)
		t.figures.addUnder(t.name+"."+row, found)
		if err != nil {
			return err
		}
	}
	defer t.halt()
	for _, s := range t.servers() {
		if line := troubles.FindString(s.Log()); line != "" {
			return fmt.Errorf("%w: side %v says: %s", errWrong, s.Side, line)
		}
	}
	return t.apart(ctx, mark{}, func() error { return t.checkAccounts(ctx) })
}

func (t *trialOfStore) halt() {
	for _, s := range t.servers() {
		s.Kill()
	}
	t.sender.HangUp()
}

// install builds the store unless it has been kept, and makes a pair of it.
func (t *trialOfStore) install(ctx context.Context) error {
	h := t.history
	built := filepath.Join(cmp.Or(t.Keep, t.Dir), fmt.Sprintf("store-%d-%d-%d-%d-%d-%d-%t-%dx%d", h.Seed, h.Messages, h.Large, h.Accounts, h.Months, h.Mean, h.Uneven, h.Deep, h.Depth))
	if _, err := os.Stat(built); err != nil {
		unfinished := built + ".part"
		if err := errors.Join(os.RemoveAll(unfinished), aged.Build(ctx, unfinished, h, func(month int) {
			t.say("building the %s store: month %d of %d", t.name, month, h.Months)
		})); err != nil {
			return err
		}
		if err := os.Rename(unfinished, built); err != nil {
			return err
		}
	}
	use, err := measureDisk(built)
	t.figures.add(t.name+".disk_mib", float64(use.total)/mebibyte)
	t.figures.add(t.name+".metadata_mib", float64(use.metadata)/mebibyte)
	var linked []string
	if t.Share {
		linked = []string{".sst", ".seg"}
	}
	for _, s := range t.servers() {
		err = errors.Join(err, s.Wipe(), os.RemoveAll(s.Witness), aged.Install(built, s.Data, linked...))
	}
	if err := cmp.Or(err, t.rejoin(ctx)); err != nil {
		return err
	}
	for _, s := range t.servers() {
		err = errors.Join(err, s.Stop(), aged.Backdate(s.Data))
	}
	return cmp.Or(err, t.rejoin(ctx))
}

// rejoin ends any outage, and waits until the pair is safe.
func (t *trialOfStore) rejoin(ctx context.Context) error {
	if err := t.repair(ctx); err != nil {
		return err
	}
	return t.awaitSafe(ctx, mark{})
}

// cost is what both servers have used.
type cost struct {
	at        time.Time
	cpu       time.Duration
	read, rss int64
}

func (t *trialOfStore) cost() cost {
	c := cost{at: time.Now()}
	for _, s := range t.servers() {
		use := s.Usage()
		c.cpu, c.read, c.rss = c.cpu+use.CPU, c.read+use.Read, max(c.rss, use.RSS)
	}
	return c
}

func (t *trialOfStore) addCost(found *figures, since cost) {
	now := t.cost()
	found.add("cpu_s", (now.cpu - since.cpu).Seconds())
	found.add("read_mib", float64(now.read-since.read)/mebibyte)
	found.add("rss_mib", float64(now.rss)/mebibyte)
}

// coldStart kills both sides, and starts them with nothing in the page cache. It returns from when it is counted, and how long it took until both had greeted.
func (t *trialOfStore) coldStart(ctx context.Context, config string) (since cost, greeted time.Duration, err error) {
	t.halt()
	for _, s := range t.servers() {
		err = errors.Join(err, s.Configure(config+"\n"+t.Config))
	}
	if err := errors.Join(err, t.dropCache()); err != nil {
		return since, 0, err
	}
	since = t.cost()
	err = t.start(ctx)
	return since, time.Since(since.at), cmp.Or(err, t.awaitSafe(ctx, mark{}))
}

// idle is a start, and whatever the servers then do by themselves.
func (t *trialOfStore) idle(ctx context.Context, found *figures) error {
	since, greeted, err := t.coldStart(ctx, "")
	if err := cmp.Or(err, t.open(wire.A, 1), t.open(wire.B, 1)); err != nil {
		return err
	}
	found.add("greeted_s", greeted.Seconds())
	found.add("served_s", time.Since(since.at).Seconds())
	err = load.Sleep(ctx, t.Duration)
	t.addCost(found, since)
	return err
}

func (t *trialOfStore) deliveries(ctx context.Context, found *figures) error {
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return err
	}
	return t.traffic(ctx, found, t.Live, 0)
}

func (t *trialOfStore) opens(ctx context.Context, found *figures) error {
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return err
	}
	return t.traffic(ctx, found, 0, t.Opens)
}

// largeOpens opens the large account, cold and then warm.
func (t *trialOfStore) largeOpens(ctx context.Context, found *figures) error {
	_, _, err := t.coldStart(ctx, "")
	since := t.cost()
	for _, key := range []string{"cold_ms", "warm_ms"} {
		began := time.Now()
		err = cmp.Or(err, t.open(wire.A, 0))
		found.add(key, milliseconds(time.Since(began)))
	}
	t.addCost(found, since)
	return err
}

func (t *trialOfStore) catchUp(ctx context.Context, found *figures) error {
	t.takeDown()
	if err := t.fill(ctx, "delivering while side b is down", t.recipients(t.Backlog), func(int) wire.Side { return wire.A }, tally.Normal); err != nil {
		return err
	}
	since, _, err := t.coldStart(ctx, "")
	found.add("safe_s", time.Since(since.at).Seconds())
	t.addCost(found, since)
	return err
}

// collection has a fifth of the accounts delete their oldest mail, and counts what follows.
func (t *trialOfStore) collection(ctx context.Context, found *figures) error {
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return err
	}
	if err := t.each(ctx, "deleting", (t.Mailboxes+4)/5, func(_ context.Context, i int) error {
		account := 5 * i
		t.deleted[account] += screenful
		return t.session(usualSide(account), account, func(c *client.IMAP) error {
			_, err := do(c, "SELECT INBOX", fmt.Sprintf(`STORE 1:%d +FLAGS.SILENT (\Deleted)`, screenful), "EXPUNGE")
			return err
		})
	}); err != nil {
		return err
	}
	return t.traffic(ctx, found, t.Live, t.Opens)
}

// scrub counts the start of one: the metadata, the accounts, and perhaps some bodies.
func (t *trialOfStore) scrub(ctx context.Context, found *figures) error {
	const interval = time.Second
	if _, _, err := t.coldStart(ctx, fmt.Sprintf("scrub_interval = %q", interval)); err != nil {
		return err
	}
	return t.traffic(ctx, found, t.Live, t.Opens)
}

// troubles are what a server logs when it finds damage, which it would repair unseen.
var troubles = regexp.MustCompile(`.*(is damaged|missing or cut short|of a folder differ|scrub found trouble).*`)

// verify is a whole scrub of both sides, flat out, beside a fifth of the usual traffic.
func (t *trialOfStore) verify(ctx context.Context, found *figures) error {
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return err
	}
	var took time.Duration
	err := t.trafficDuring(ctx, found, t.Live/5, t.Opens/5, func(ctx context.Context) error {
		began := time.Now()
		out, err := t.pair.A.Command(ctx, "verify", "--json")
		took = time.Since(began)
		if err != nil {
			return fmt.Errorf("twinbox verify: %w: %s", err, out)
		}
		return checkVerified(out, t.Mailboxes)
	})
	if err != nil {
		return err
	}
	found.add("took_s", took.Seconds())
	return t.addLocalPass(found, took, localRead, t.pair.A.Data, t.pair.B.Data)
}
