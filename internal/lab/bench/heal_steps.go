package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// HealSteps is the command line of `twinlab heal`: the parts of `twinlab bench heal`, for a fleet that runs on other machines.
// Each leaves its results in a folder, and the report sums up all that you have gathered.
type HealSteps struct {
	Dir    string `required:"" help:"Where this machine keeps its ledgers and results."`
	Server string `default:"twinbox" placeholder:"PATH" help:"The twinbox program."`
	Part   int    `help:"Which share of the pairs this machine fills, loads and checks, from 0."`
	Parts  int    `default:"1" help:"How many machines share that."`

	Patience      time.Duration `default:"5m" help:"How long the pairs may take to be safe."`
	Directory     []string      `placeholder:"URL" env:"TWINBOX_DIRECTORY" help:"The etcd members."`
	DirectoryCA   string        `name:"directory-ca" placeholder:"FILE" env:"TWINBOX_DIRECTORY_CA" help:"The authority that signed their certificates."`
	DirectoryCert string        `placeholder:"FILE" env:"TWINBOX_DIRECTORY_CERT" help:"The operator's certificate."`
	DirectoryKey  string        `placeholder:"FILE" env:"TWINBOX_DIRECTORY_KEY" help:"Its key."`

	Fill healFill `cmd:"" help:"Wait until the pairs are safe, give them accounts and mail, and begin their ledgers. Again, it adds mail."`
	Load struct {
		healTraffic
		For time.Duration `default:"1h" help:"When to stop, if no signal comes first."`
	} `cmd:"" help:"Deliver, and run IMAP sessions, through a router of its own."`
	Watch struct {
		For         time.Duration `default:"1h" help:"When to stop, if no signal comes first."`
		UntilHealed bool          `help:"Stop once some sides have moved, and every pair is safe."`
	} `cmd:"" help:"Record each pair's phases, and print the ways that sides have moved, for the plain copy."`
	Sample healSample `cmd:"" help:"On each host: record what its cores, link and disks do, until a signal."`
	Copy   healCopy   `cmd:"" help:"On each host: time a plain copy."`
	Check  struct{}   `cmd:"" help:"Hold both sides of each pair to its ledger. Part the sites first, so that each answers from its own disk."`
	Report healReport `cmd:"" help:"Print the tables, from the results in the folder and below it."`
}

// Run runs the chosen step.
func (c *HealSteps) Run(ctx context.Context, cli *kong.Context) error {
	step := cli.Selected().Name
	switch step {
	case "sample":
		return c.Sample.run(ctx, c.Dir)
	case "copy":
		return c.Copy.run(ctx, c.Dir)
	case "report":
		return c.Report.print(c.Dir, cli.Stdout, cli.Stderr)
	}
	if c.Part < 0 || c.Part >= c.Parts {
		return errors.New("--part must be below --parts")
	}
	board, stop, err := hosts.Follow(config.Directory{Endpoints: c.Directory, CAFile: c.DirectoryCA, CertFile: c.DirectoryCert, KeyFile: c.DirectoryKey})
	if err != nil {
		return err
	}
	defer stop()
	s := &healSite{dir: c.Dir, board: board, twinbox: c.twinbox, part: c.Part, parts: c.Parts, patience: c.Patience}
	if err := s.await(ctx, hosts.AllAlive(1)); err != nil {
		return err
	}
	switch step {
	case "check":
		return s.check(ctx)
	case "watch":
		ctx, cancel := context.WithTimeout(ctx, c.Watch.For)
		defer cancel()
		if err := s.watch(ctx, c.Watch.UntilHealed); err != nil {
			return err
		}
		found, err := readResults(c.Dir)
		fmt.Fprintln(cli.Stdout, found.ways())
		return err
	}
	router, err := front.StartRouter(ctx, c.twinbox(context.Background(), "route"))
	if err != nil {
		return err
	}
	defer router.Close()
	if s.route = router; step == "fill" {
		return s.fill(ctx, c.Fill)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Load.For)
	defer cancel()
	return s.load(ctx, c.Load.healTraffic)
}

func (c *HealSteps) twinbox(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.Server, args...)
	cmd.Env = append(os.Environ(), "TWINBOX_DIRECTORY="+strings.Join(c.Directory, ","), "TWINBOX_DIRECTORY_CA="+c.DirectoryCA,
		"TWINBOX_DIRECTORY_CERT="+c.DirectoryCert, "TWINBOX_DIRECTORY_KEY="+c.DirectoryKey)
	return cmd
}

// A healSite is a machine that has clients of the fleet.
type healSite struct {
	dir         string
	board       *directory.Board
	route       audit.Route
	twinbox     func(context.Context, ...string) *exec.Cmd
	part, parts int
	patience    time.Duration
}

func (s *healSite) await(ctx context.Context, condition func(healing.Fleet) error) error {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	return hosts.Await(ctx, s.board, condition)
}

// eachBook runs f on so many of this machine's pairs at once, and saves their ledgers. One that has no ledger yet gets an empty one.
func (s *healSite) eachBook(atOnce int, f func(healing.Pair, *audit.Book) error) error {
	pairs := s.board.View().Pairs
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i, name := range slices.Sorted(maps.Keys(pairs)) {
		if i%s.parts != s.part {
			continue
		}
		all.Go(func() error {
			path, b := filepath.Join(s.dir, name+".ledger"), new(audit.Book)
			if err := readGob(path, b); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if err := errors.Join(f(pairs[name], b), writeGob(path, b)); err != nil {
				return fmt.Errorf("pair %s: %w", name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

func readGob(path string, into any) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return gob.NewDecoder(f).Decode(into)
}

func writeGob(path string, value any) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(f).Encode(value), f.Close())
}

// weightOf makes pairs uneven, in mail and in load: it is log-normal with a mean of about 1, and from 0.25 to 2.5.
func weightOf(b *audit.Book) float64 {
	const sigma = 0.6
	name := fnv.New64()
	name.Write([]byte(b.Pair))
	return min(2.5, max(0.25, math.Exp(sigma*rand.New(rand.NewPCG(b.Seed, name.Sum64())).NormFloat64()-sigma*sigma/2)))
}

type healFill struct {
	Accounts int      `default:"20" help:"For each pair."`
	MiB      float64  `name:"mib" default:"8" help:"The mean of each pair's new mail."`
	Host     []string `placeholder:"NAME" help:"Only the pairs that have a side on these."`
	Mean     int      `default:"32768" help:"Mean message size, in bytes."`
	Seed     uint64   `help:"For the mail and the pairs' sizes. By default it is new each run."`
}

var errNoLedger = errors.New("it has no ledger in this folder: fill it first, with the same --part and --parts")

// fill ends by noting every UID, so that any renumbering shows later.
func (s *healSite) fill(ctx context.Context, f healFill) error {
	if f.Seed == 0 {
		f.Seed = rand.Uint64N(1 << 48)
	}
	if err := s.await(ctx, hosts.AllSafe()); err != nil {
		return err
	}
	return s.eachBook(8, func(p healing.Pair, b *audit.Book) error {
		if b.Pair == "" {
			var users []string
			var lines strings.Builder
			for i := range f.Accounts {
				users = append(users, fmt.Sprintf("u%d.%s@example.test", i, p.Name))
				fmt.Fprintf(&lines, "%s:{PLAIN}%s::::::pair=%s\n", users[i], pair.Password, p.Name)
			}
			enter := s.twinbox(ctx, "account", "import", "-")
			enter.Stdin = strings.NewReader(lines.String())
			if out, err := enter.CombinedOutput(); err != nil {
				return fmt.Errorf("adding its accounts: %w\n%s", err, out)
			}
			b.Begin(p.Name, users, f.Seed, f.Mean)
		}
		if len(f.Host) > 0 && !slices.ContainsFunc(f.Host, p.Order.Entrusts) {
			return nil
		}
		if err := b.Fill(ctx, s.route, int64(f.MiB*weightOf(b)*mebibyte)); err != nil {
			return err
		}
		_, err := b.Check(hosts.IMAPOf(p), false)
		return err
	})
}

type healTraffic struct {
	Rate     float64       `default:"4" help:"Deliveries a second, for a pair of the mean size."`
	Sessions int           `default:"4" help:"IMAP sessions for each pair."`
	Pause    time.Duration `default:"1s" help:"Their mean rest between actions, each of which is some four commands."`
}

// load runs until ctx ends.
func (s *healSite) load(ctx context.Context, t healTraffic) error {
	var mu sync.Mutex
	clients := map[string]*audit.Record{}
	err := s.eachBook(-1, func(p healing.Pair, b *audit.Book) error {
		if b.Pair == "" {
			return errNoLedger
		}
		r := new(audit.Record)
		b.Load(ctx, s.route, audit.Traffic{Rate: t.Rate * weightOf(b), Sessions: t.Sessions, Pause: t.Pause}, r)
		mu.Lock()
		defer mu.Unlock()
		clients[p.Name] = r
		return nil
	})
	return errors.Join(err, healResults{Clients: clients}.save(s.dir, fmt.Sprint("load", s.part)))
}

// check leaves its verdict for the report.
func (s *healSite) check(ctx context.Context) error {
	var mu sync.Mutex
	var found healResults
	err := s.eachBook(8, func(p healing.Pair, b *audit.Book) error {
		if b.Pair == "" {
			return errNoLedger
		}
		v, err := b.Check(hosts.IMAPOf(p), true)
		mu.Lock()
		defer mu.Unlock()
		if found.Verdict.Add(v); err == nil {
			found.Checked++
		}
		return errors.Join(err, ctx.Err())
	})
	return errors.Join(err, found.save(s.dir, fmt.Sprint("check", s.part)))
}
