package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// manyPairs is `twinlab bench fleet`. Every pair gets a rig, and traffic, of its own.
type manyPairs struct {
	Pairs     int           `default:"3" help:"How many pairs to start on this machine."`
	Mailboxes int           `default:"5000" help:"Accounts on each pair."`
	Rate      float64       `default:"41.7" help:"Deliveries a second for each pair (25,000 for 600). With 0, flat out."`
	Senders   int           `default:"64" help:"The most deliveries under way to one pair."`
	Logins    float64       `default:"2" help:"IMAP sessions a second for each pair, which each read and flag a message."`
	OneZipf   bool          `help:"Rank the recipients over the whole fleet, which makes a few pairs hot, and not within each pair."`
	Duration  time.Duration `default:"10s" help:"How long to deliver."`
	Rest      time.Duration `default:"5s" help:"How long to measure the idle servers first, if they are on this machine."`

	Servers      string        `type:"existingfile" placeholder:"FILE" group:"A running fleet" help:"The output of \"twinbox pair list --json\". The mailboxes must be empty."`
	ListAccounts bool          `group:"A running fleet" help:"Only print the accounts that it needs, for \"twinbox account import\"."`
	Part         int           `group:"A running fleet" help:"Which share of the pairs this machine loads, from 0."`
	Parts        int           `default:"1" group:"A running fleet" help:"How many machines share the load."`
	StartAt      int64         `placeholder:"TIME" group:"A running fleet" help:"When they all begin, in seconds since 1970."`
	CheckAfter   time.Duration `group:"A running fleet" help:"Wait this long before the check: time to part the sides, so that each is checked alone."`
	Save         string        `placeholder:"FILE" group:"A running fleet" help:"Write this machine's results, for --merge."`
	Merge        []string      `placeholder:"FILE" group:"A running fleet" help:"Only sum up saved results."`
}

// A listedPair is a line of `twinbox pair list --json`.
type listedPair struct {
	Name  string
	Sides [2]struct{ IMAP, LMTP string }
}

// Validate is called by kong.
func (m *manyPairs) Validate() error {
	if m.Pairs < 1 || m.Senders < 1 || m.Mailboxes <= probeAccounts || m.Part < 0 || m.Part >= m.Parts {
		return fmt.Errorf("want at least 1 pair, 1 sender and %d mailboxes, and --part below --parts", probeAccounts+1)
	}
	if m.ListAccounts && m.Servers == "" {
		return errors.New("--list-accounts needs --servers")
	}
	return nil
}

func (m *manyPairs) run(ctx context.Context, o Options, out, progress io.Writer) error {
	if len(m.Merge) > 0 {
		total, err := mergeOutcomes(m.Merge)
		if err != nil {
			return err
		}
		return total.print(out, progress)
	}
	var local *fleet.Fleet
	pairs, err := readPairs(m.Servers)
	switch {
	case err != nil:
		return err
	case m.ListAccounts:
		var names []string
		for _, p := range pairs {
			names = append(names, p.Name)
		}
		return fleet.WriteAccounts(out, names, m.Mailboxes)
	case m.Servers == "":
		fmt.Fprintf(progress, "starting %d pairs with %d accounts each\n", m.Pairs, m.Mailboxes)
		if local, pairs, err = m.start(ctx, o); err != nil {
			return err
		}
		defer local.Close()
	}
	t := newTrial(m, o, pairs, local, progress)
	defer t.close()
	result := t.run(ctx)
	if m.Save != "" {
		text, _ := json.Marshal(result) // numbers and strings
		err = os.WriteFile(m.Save, text, 0o644)
	}
	return errors.Join(result.print(out, progress), err)
}

func (m *manyPairs) start(ctx context.Context, o Options) (*fleet.Fleet, []listedPair, error) {
	program := o.Server
	var err error
	if program == "" {
		if program, err = pair.FindProgram(ctx, o.Dir); err != nil {
			return nil, nil, err
		}
	}
	f, err := fleet.New(ctx, fleet.Options{Pairs: m.Pairs, Options: pair.Options{Dir: o.Dir, Program: program, Users: m.Mailboxes, Config: o.Config}})
	if err != nil {
		return nil, nil, err
	}
	if err := f.Start(ctx); err != nil {
		f.Close()
		return nil, nil, err
	}
	pairs := make([]listedPair, len(f.Pairs))
	for i, p := range f.Pairs {
		pairs[i].Name = fleet.PairName(i)
		for side, s := range p.Servers() {
			pairs[i].Sides[side].IMAP, pairs[i].Sides[side].LMTP = s.IMAP, s.LMTP
		}
	}
	return f, pairs, nil
}

func readPairs(path string) (pairs []listedPair, err error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); lines.More(); {
		var p listedPair
		if err := lines.Decode(&p); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		pairs = append(pairs, p)
	}
	if len(pairs) == 0 {
		return nil, fmt.Errorf("%s lists no pairs", path)
	}
	return pairs, nil
}

// meter returns a function that says what the local servers have used since.
func meter(f *fleet.Fleet) func() *usage {
	if f == nil {
		return func() *usage { return nil }
	}
	read := func() (cpu time.Duration, rss, most int64) {
		for _, p := range f.Pairs {
			for _, s := range p.Servers() {
				u := s.Usage()
				cpu, rss, most = cpu+u.CPU, rss+u.RSS, max(most, u.RSS)
			}
		}
		return cpu, rss, most
	}
	began, servers := time.Now(), float64(2*len(f.Pairs))
	before, _, _ := read()
	return func() *usage {
		cpu, rss, most := read()
		return &usage{100 * (cpu - before).Seconds() / time.Since(began).Seconds() / servers,
			float64(rss) / servers / mebibyte, float64(most) / mebibyte}
	}
}

// rest measures idle servers, once they have got over their start.
func (m *manyPairs) rest(ctx context.Context, f *fleet.Fleet) (*usage, error) {
	if f == nil || m.Rest == 0 {
		return nil, nil
	}
	settled := load.Sleep(ctx, m.Rest/2)
	used := meter(f)
	err := cmp.Or(settled, load.Sleep(ctx, m.Rest))
	return used(), err
}
