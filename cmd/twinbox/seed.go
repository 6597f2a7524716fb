package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/seed"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/support/amount"
)

type seedCommand struct {
	configFlag
	From     string          `placeholder:"HOST:PORT" help:"Where the other side listens for its peer, if that is not peer.address."`
	Follow   bool            `xor:"end" help:"Keep the seed about a minute behind, until this is stopped."`
	Seat     bool            `xor:"end" help:"Index the mail at the end, which the server's first start does otherwise. No further pass can follow."`
	Patience config.Duration `default:"10m" placeholder:"DURATION" help:"How long to keep trying while the other side doesn't answer (${default})."`
	// Rate spares a line that is paid for by its peak; the gain was not measured. It is off because all mail may be on one disk
	// meanwhile, and a seed keeps the network's queue short by itself. Use it for a planned move on such a line. See journal/seeds.md.
	Rate config.Size `placeholder:"SIZE" help:"Copy no more than this in a second, such as 200MB."`
	JSON bool        `help:"Print the progress as a line of JSON each second."`

	Connections int `hidden:"" help:"Copy so many files at once, whatever the round trip. It is for tests that stop a seed half-way."`
}

func (c seedCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	o, err := seedOptions(ctx, settings)
	if err != nil {
		return err
	}
	o.From, o.Follow, o.Patience, o.MaxRate, o.Connections, o.Report = cmp.Or(c.From, o.From), c.Follow, c.Patience.Duration, int64(c.Rate), c.Connections, c.reporter()
	end, err := seed.Take(ctx, o)
	switch stopped := errors.Is(err, context.Canceled); {
	case stopped && c.Follow && end.Ready:
	case stopped:
		return errors.New("stopped before the seed was ready: run this again to go on")
	case err != nil:
		return err
	case c.Seat:
		if err := seed.Seat(ctx, o.Volumes, slog.New(slog.DiscardHandler)); err != nil {
			return err
		}
	}
	if end.Damaged > 0 {
		fmt.Fprintf(os.Stderr, "%s failed their checksums, and will be asked for again. Run `twinbox verify` on side %s.\n", amount.Count(end.Damaged, "stored message"), settings.Side().Peer())
	}
	if end.Gone > 0 {
		fmt.Fprintf(os.Stderr, "Side %s lacks %s of mail: see `twinbox status` there.\n", settings.Side().Peer(), amount.Count(end.Gone, "file"))
	}
	switch peer := settings.Side().Peer(); {
	case end.LastCopies:
		return fmt.Errorf("side %s can't give some mail that the seed has from an earlier pass, so the seed stays as of %s, and may be the last copy: "+
			"keep it, and see `twinbox status` there; starting this machine brings that mail to the pair", peer, end.AsOf.Format(time.RFC3339))
	case end.Lacking > 0:
		return fmt.Errorf("the seed lacks %s that side %s can't give, so give up no disk that may have that mail: see `twinbox status` there, "+
			"and run this again; it may be started as it is", amount.Count(end.Lacking, "message"), peer)
	}
	if !c.JSON {
		fmt.Printf("The seed has side %s's mail as of %s: %s, of which %s is new. Once no other machine is side %s, start this one.\n",
			settings.Side().Peer(), end.AsOf.Format(time.RFC3339), amount.Size(end.Total), amount.Size(end.Copied), settings.Side())
	}
	return nil
}

// seedOptions has those that follow from a configuration.
func seedOptions(ctx context.Context, settings *config.Config) (seed.Options, error) {
	keys, err := settings.Peer.Keys()
	if err != nil {
		return seed.Options{}, err
	}
	volumes, err := server.SurveyVolumes(settings)
	if err != nil {
		return seed.Options{}, err
	}
	latestKeys := func() []string { // a seed may outlast a rotation
		if now, err := settings.Peer.Keys(); err == nil {
			return now
		}
		return keys
	}
	peer, _ := locatePeer(ctx, settings)
	return seed.Options{Side: settings.Side(), Volumes: volumes, Keys: latestKeys, From: peer}, nil
}

// reporter tells a person of each new trouble, and of the rest now and then.
func (c seedCommand) reporter() func(seed.Progress) {
	if c.JSON {
		return func(p seed.Progress) { _ = printJSON(p) } // the seed matters more than its reader
	}
	const every = 10 * time.Second
	told, trouble := time.Now(), ""
	return func(p seed.Progress) {
		switch {
		case p.Phase == seed.Retrying && p.Error != trouble:
			fmt.Fprintln(os.Stderr, "The pass broke off:", p.Error)
		case (p.Phase == seed.Records || p.Phase == seed.Mail) && time.Since(told) >= every:
			fmt.Fprintf(os.Stderr, "Pass %d: %s of %s left, at %s a second.\n", p.Pass, amount.Size(p.Left), amount.Size(p.Total), amount.Size(p.PerSecond))
			told = time.Now()
		}
		trouble = p.Error
	}
}

// restoreSeed is `twinbox restore server` for a seed.
func restoreSeed(root string, to backup.Destination) error {
	r, err := seed.Restore(context.Background(), root, to)
	if err != nil {
		return err
	}
	sayRestored(root, to.Volumes.Data)
	switch lacking := amount.Count(r.Lacking, "message"); {
	case len(r.Unfound) > 0:
		return fmt.Errorf("the seed lacks %s, so some mail is missing. Part of it was in %s: if that is not lost, don't start the server, "+
			"but mount it, move all but the seed out of the data folder and the volumes, and restore again", lacking, strings.Join(r.Unfound, " and "))
	case r.AsOf.IsZero():
		return errors.New("the seed had not got to its end, so some mail is missing: once the server runs, `twinbox loss` lists it")
	case r.Lacking > 0:
		return fmt.Errorf("the seed lacks %s, so some mail is missing: check that its volumes are mounted; once the server runs, `twinbox loss` lists it", lacking)
	}
	fmt.Printf("It has the mail as of %s.\n", r.AsOf.Format(time.RFC3339))
	return nil
}
