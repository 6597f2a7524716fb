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
	Rest      time.Duration `default:"5s" help:"How long to measure the idle servers first."`
	Roaming   float64       `help:"How much of a pair's mail a second goes to either side, for accounts that are then read on both."`

	Route      bool    `group:"Routing" help:"Start \"twinbox route\", and ask it where each delivery and session goes."`
	RouteCache string  `placeholder:"DIR" group:"Routing" help:"Its --cache."`
	Proxied    float64 `placeholder:"PERCENT" group:"Routing" help:"Send this share through a real Postfix and nginx, set up from ./deploy. It needs root."`
	Moves      float64 `group:"Routing" help:"Accounts to move each second, between the pairs that this machine loads."`

	PlayFaults bool   `group:"Faults" help:"On this machine, cut off 2 pairs in 15, and give others a slow disk, a power cut or a new machine. It needs root."`
	Crowd      int    `placeholder:"CORES" group:"Faults" help:"Or put every side b on so many cores, as on one host, and cut them all off for four fifths of the run."`
	Faults     string `placeholder:"FILE" group:"Faults" help:"What was done to a running fleet; see docs/fleet.md. It is read at the end."`

	Servers      string        `type:"existingfile" placeholder:"FILE" group:"A running fleet" help:"The output of \"twinbox pair list --json\". The mailboxes must be empty."`
	ListAccounts bool          `group:"A running fleet" help:"Only print the accounts that it needs, for \"twinbox account import\"."`
	Use          int           `placeholder:"N" group:"A running fleet" help:"Load only so many of each pair's accounts, from --first-account up, and leave the rest for other runs."`
	Part         int           `group:"A running fleet" help:"Which share of the pairs this machine loads, from 0."`
	Parts        int           `default:"1" group:"A running fleet" help:"How many machines share the load."`
	StartAt      int64         `placeholder:"TIME" group:"A running fleet" help:"When they all begin, in seconds since 1970."`
	CheckAfter   time.Duration `group:"A running fleet" help:"Wait this long before the check: time to part the sides, so that each is checked alone."`
	CheckApart   bool          `group:"A running fleet" help:"Or ask for the sides to be parted once all mail is on both disks, and wait for that."`
	Save         string        `placeholder:"FILE" group:"A running fleet" help:"Write this machine's results, for --merge."`
	Merge        []string      `placeholder:"FILE" group:"A running fleet" help:"Only sum up saved results."`
}

// A listedPair is a line of `twinbox pair list --json`.
type listedPair struct {
	Name  string
	Sides [2]listedSide
}

type listedSide struct{ IMAP, LMTP, Admin string }

// Validate is called by kong.
func (m *manyPairs) Validate() error {
	const fewest = probeAccounts + roamingAccounts + 1
	switch m.Use = cmp.Or(m.Use, m.Mailboxes); {
	case m.Pairs < 1 || m.Senders < 1 || m.Use < fewest || m.Part < 0 || m.Part >= m.Parts:
		return fmt.Errorf("want at least 1 pair, 1 sender and %d mailboxes, and --part below --parts", fewest)
	case m.ListAccounts && m.Servers == "":
		return errors.New("--list-accounts needs --servers")
	case !m.Route && m.Proxied+m.Moves > 0:
		return errors.New("--proxied and --moves need --route")
	case m.PlayFaults && (m.Servers != "" || m.Pairs < len(faultPlan)):
		return fmt.Errorf("--play-faults needs %d pairs or more, on this machine", len(faultPlan))
	case m.Crowd > 0 && (m.Servers != "" || m.PlayFaults || m.Crowd >= len(pair.Cores())):
		return errors.New("--crowd must leave a core for the other sides, and goes with neither --servers nor --play-faults")
	}
	return nil
}

func (m *manyPairs) run(ctx context.Context, o Options, out, progress io.Writer) error {
	if len(m.Merge) > 0 {
		total, err := mergeOutcomes(m.Merge)
		if err != nil {
			return err
		}
		return errors.Join(total.readFaults(m.Faults), total.print(out, progress))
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
	case o.Server == "" && (m.Servers == "" || m.Route):
		if o.Server, err = pair.FindProgram(ctx, o.Dir); err != nil {
			return err
		}
	}
	if m.Servers == "" {
		fmt.Fprintf(progress, "starting %d pairs with %d accounts each\n", m.Pairs, m.Mailboxes)
		if local, pairs, err = m.start(ctx, o); err != nil {
			return err
		}
		defer local.Close()
	}
	if o.Running.FirstAccount+m.Use > m.Mailboxes {
		return errors.New("--first-account and --use go beyond --mailboxes")
	}
	t := newTrial(m, o, pairs, local, progress)
	defer t.close()
	result := t.run(ctx)
	if m.Save != "" {
		text, _ := json.Marshal(result) // numbers and strings
		err = os.WriteFile(m.Save, text, 0o644)
	}
	return errors.Join(err, result.readFaults(m.Faults), result.print(out, progress))
}

func (m *manyPairs) start(ctx context.Context, o Options) (*fleet.Fleet, []listedPair, error) {
	f, err := fleet.New(ctx, fleet.Options{Pairs: m.Pairs, Options: pair.Options{Dir: o.Dir, Program: o.Server, Users: m.Mailboxes, Config: o.Config}})
	if err != nil {
		return nil, nil, err
	}
	if m.PlayFaults {
		err = mountVolumes(f)
	} else if m.Crowd > 0 {
		err = crowd(f, m.Crowd)
	}
	if err == nil {
		err = f.Start(ctx)
	}
	if err != nil {
		f.Close()
		return nil, nil, err
	}
	pairs := make([]listedPair, len(f.Pairs))
	for i, p := range f.Pairs {
		pairs[i].Name = fleet.PairName(i)
		for side, s := range p.Servers() {
			pairs[i].Sides[side] = listedSide{s.IMAP, s.LMTP, s.Admin}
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
