// Package bench is `twinlab bench`: the benchmarks, each of which checks every
// answer. journal/benchmark-clock.md says how they know when a pair has caught up.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/alecthomas/kong"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/sites"
)

// Command is the command line of `twinlab bench`.
type Command struct {
	Options

	Steady   steady    `cmd:"" help:"Deliver to a linked pair, flat out or at a fixed rate."`
	Catchup  catchup   `cmd:"" help:"Time the catch-up after an outage, under live load."`
	Hot      hot       `cmd:"" help:"Deliver to one folder on both sides, and count what is renumbered."`
	Churn    churn     `cmd:"" help:"Run 90 compressed days of deliveries and deletions, and watch the disk."`
	Old      oldStore  `cmd:"" help:"Build a store with years of mail, and compare it with a new one, with cold caches."`
	Disks    disks     `cmd:"" help:"Keep the bodies on modelled spinning disks, and time background work and the clients beside it. As root."`
	Dense    dense     `cmd:"" help:"Load a pair of many accounts and sessions for an hour, with faults, and watch its memory and open files."`
	Fleet    manyPairs `cmd:"" help:"Deliver to many pairs, here or on other machines, with IMAP clients."`
	Heal     heal      `cmd:"" help:"Destroy one of many hosts under load, and time the fleet's way back to two copies. It needs root."`
	Bully    bully     `cmd:"" help:"Attack a pair as one user or one stranger, and check that the others don't notice."`
	Bulk     bulk      `cmd:"" help:"Time STORE, COPY, MOVE and EXPUNGE of a large folder, and the account's other clients meanwhile."`
	Search   search    `cmd:"" help:"Index one large account of real prose, time searches, and compare their answers with a scan's."`
	Pipeline pipeline  `cmd:"" help:"Time many APPENDs and STOREs that are sent at once. Give it a --round-trip."`
	Flags    flagging  `cmd:"" help:"Time single flag changes, in many sessions at once."`
	Sessions sessions  `cmd:"" help:"Measure the memory of an idle TLS session."`
	Herd     herd      `cmd:"" help:"Take a side away from many TLS sessions, and time their return to the other."`
	Failover failover  `cmd:"" help:"Time one side's users while its peer, or the link, fails and comes back."`
}

// Options are the flags that all benchmarks share.
type Options struct {
	Server           string        `placeholder:"PATH" help:"The twinbox program. By default the one beside twinlab, or else one built from this source tree."`
	Rival            string        `enum:",dovecot,cyrus" default:"" placeholder:"dovecot|cyrus" help:"Run the same again on a Dovecot 2.3 or a Cyrus 3.6 pair. Its wrong answers are reported, and don't fail the run."`
	RivalOnly        bool          `help:"Run on the rival instead of Twinbox. By default that is Dovecot."`
	Dir              string        `type:"existingdir" help:"Where to put the servers' data, which is deleted afterwards. By default the temporary folder."`
	Config           string        `placeholder:"TOML" help:"More configuration for both Twinbox servers."`
	StandIn          bool          `help:"Give Twinbox a stand-in, as a third process."`
	Seed             uint64        `help:"Repeat an earlier run's mail. By default it is new each run."`
	Mean             int           `default:"32768" help:"Mean message size, in bytes."`
	Connections      int           `default:"256" help:"Deliveries, or mailboxes being checked, at once."`
	RivalConnections int           `default:"32" help:"The same for a rival, which gets slower with more."`
	RoundTrip        time.Duration `help:"Delay to add to the link, there and back."`
	SlowSyncs        time.Duration `help:"Delay to add to each sync of either side."`
	SlowVolume       time.Duration `help:"The same, for only the syncs of Twinbox's bodies."`
	LinkMbit         float64       `help:"Cap on each direction of the link, in Mbit/s."`
	Quiet            time.Duration `default:"200ms" help:"Silence on the link that counts as caught up. It is on the clock; if too short, the run fails."`
	Patience         time.Duration `default:"60s" help:"How long a server may take to answer, or a linked pair to converge."`

	Running Running `embed:"" group:"Servers that are already running (lists are A,B)"`

	oneMaster bool        // side a takes every delivery
	line      *sites.Line // in place of the wire
}

// The rivals.
const dovecot, cyrus = "dovecot", "cyrus"

// Running names a pair that someone else has started, perhaps on other machines.
type Running struct {
	IMAP         []string `name:"imap" placeholder:"ADDR" help:"Their IMAP addresses."`
	TLS          bool     `name:"tls" help:"Those are implicit TLS ports. The certificate is not checked: the accounts are the lab's own."`
	LMTP         []string `name:"lmtp" placeholder:"ADDR" help:"Their LMTP addresses."`
	Peer         []string `placeholder:"ADDR" help:"Where each listens for its peer."`
	Wire         []string `placeholder:"ADDR" help:"Where twinlab listens, to carry the link: each side's peer.address."`
	Admin        string   `placeholder:"ADDR" help:"Either side's admin address, whose status says when a catch-up is current."`
	FirstAccount int      `placeholder:"N" help:"Use accounts from uN@example.test up. They must be empty, with the password \"secret\"."`
}

// Validate is called by kong.
func (c *Command) Validate() error {
	r := c.Running
	lengths := [...]int{len(r.IMAP), len(r.LMTP), len(r.Peer), len(r.Wire)}
	if lengths != [...]int{0, 0, 0, 0} && lengths != [...]int{2, 2, 2, 2} {
		return errors.New("for running servers, give two addresses each to --imap, --lmtp, --peer and --wire")
	}
	if min(c.Connections, c.RivalConnections) < 1 || c.Mean < 1 {
		return errors.New("connections and sizes must be above zero")
	}
	return nil
}

// A benchmark is one subcommand.
type benchmark interface {
	// accounts says how many it uses.
	accounts() int
	// run adds its figures to the rig's. The servers have not been started yet.
	run(ctx context.Context, r *rig) error
}

// A fleetBenchmark starts its own servers, and prints its own figures.
type fleetBenchmark interface {
	run(ctx context.Context, o Options, out, progress io.Writer) error
}

// Run runs the chosen benchmark. Progress goes to stderr, and one line of
// figures to stdout, even if an answer was wrong.
func (c *Command) Run(ctx context.Context, cli *kong.Context) error {
	// The lab's heap is small and its garbage is mail, so by default it would
	// collect all the time, on the servers' cores.
	debug.SetGCPercent(800)
	chosen := cli.Selected().Target.Addr().Interface()
	if chosen == &c.Heal {
		if err := sites.Enclose(); err != nil {
			return err
		}
	}
	o := c.Options
	if o.RivalOnly {
		o.Rival = cmp.Or(o.Rival, dovecot)
	}
	if o.Seed == 0 {
		o.Seed = rand.Uint64N(1 << 48)
	}
	// Not private: a rival keeps mail as another user.
	dir, err := os.MkdirTemp(o.Dir, "twinlab")
	if err == nil {
		defer os.RemoveAll(dir)
		err = os.Chmod(dir, 0o755)
	}
	if many, ok := chosen.(fleetBenchmark); ok && err == nil {
		o.Dir = dir
		return many.run(ctx, o, cli.Stdout, cli.Stderr)
	}
	if err == nil && o.Server == "" && !o.RivalOnly && o.Running.IMAP == nil {
		o.Server, err = pair.FindProgram(ctx, dir)
	}
	if err != nil {
		return err
	}
	o.Dir = filepath.Join(dir, "pair")

	b, named := chosen.(benchmark)
	if !named {
		return errors.New("name a benchmark; `twinlab bench --help` lists them")
	}
	ours, err := measure(ctx, b, o, cli.Stderr)
	if err == nil && o.Rival != "" && !o.RivalOnly {
		o.RivalOnly, o.Running = true, Running{}
		theirs, err := measure(ctx, b, o, cli.Stderr)
		if err != nil && !errors.Is(err, errWrong) {
			fmt.Fprintln(cli.Stdout, ours)
			return fmt.Errorf("the rival: %w", err)
		}
		ours.compare(o.Rival, theirs)
	}
	fmt.Fprintf(cli.Stdout, "bench=%s seed=%d %v\n", cli.Selected().Name, o.Seed, ours)
	return err
}

// fitsOneMaster reports whether a benchmark can do without writing on side b. That is how Cyrus is meant to be run.
func fitsOneMaster(b benchmark) bool {
	switch b := b.(type) {
	case *steady:
		return !b.Kill
	case *catchup:
		return b.Shape == "wide" || b.Shape == "deep"
	}
	return false
}

// measure runs a benchmark on a new pair.
func measure(ctx context.Context, b benchmark, o Options, progress io.Writer) (figures, error) {
	o.oneMaster = o.RivalOnly && o.Rival == cyrus && fitsOneMaster(b)
	if f, ok := b.(*failover); ok && f.Packets {
		o.line = &sites.Line{RoundTrip: o.RoundTrip, Mbit: cmp.Or(o.LinkMbit, 1000), Queue: 50 * time.Millisecond}
	}
	r, err := newRig(o, b.accounts(), progress)
	if err != nil {
		return nil, err
	}
	defer r.close()
	err = b.run(ctx, r)
	if err = errors.Join(err, r.crashes()); err == nil {
		err = r.wrong
	}
	r.figures.addResult(err)
	return r.figures, err
}
