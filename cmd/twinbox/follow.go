package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/offsite"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// withSides calls use with the two servers. For a pair of a fleet, they follow the directory.
func (c backupCommand) withSides(ctx context.Context, log *slog.Logger, use func(offsite.Options) error) error {
	if len(c.Admin) == 1 && config.IsPairName(c.Admin[0]) {
		return c.withPair(ctx, c.Admin[0], log, use)
	}
	all, err := c.sources()
	if err != nil {
		return err
	} else if len(all) != 2 || all[0].Address == all[1].Address {
		return errors.New("an off-site copy follows both sides: give --admin both their addresses, with a comma between")
	}
	return use(offsite.Options{Servers: [2]transfer.Client(all)})
}

func (c backupCommand) withPair(ctx context.Context, name string, log *slog.Logger, use func(offsite.Options) error) error {
	if len(c.Directory) == 0 || c.TokenFile == "" {
		return errors.New("an off-site copy follows both sides: give --admin both their addresses, with a comma between, or a pair's name with --directory and --token-file")
	}
	tokens, err := c.tokens(nil)
	if err != nil {
		return err
	}
	d, err := directory.Open(c.where())
	if err != nil {
		return err
	}
	defer d.Close()
	if _, err := d.Pair(ctx, name); err != nil {
		return err
	}
	keyring := d.Keyring("", caller{we: trust.OfToken(tokens...)}.ends().We, log)
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	following.Go(func() { keyring.Run(ctx) })
	soon, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for _, found := keyring.Pair(name); !found || len(keyring.OfPair(name)) == 0; _, found = keyring.Pair(name) {
		if !sleep.For(soon, 10*time.Millisecond) {
			return fmt.Errorf("no side of pair %s has told the directory of its key", name)
		}
	}
	names := [2]string{name + "/a", name + "/b"}
	return use(offsite.Options{Servers: [2]transfer.Client{{Address: names[0], Via: keyring.Channel(name)}, {Address: names[1], Via: keyring.Channel(name)}},
		Locate: func(side string) string {
			p, _ := keyring.Pair(name) // one that has been removed has no address, which the log then says
			return p.Admins()[slices.Index(names[:], side)]
		}})
}

func (c backupCommand) follow(ctx context.Context, to backup.Recipients) error {
	keep := cmp.Or(c.Keep, &config.Duration{Duration: 14 * 24 * time.Hour}).Duration
	every := cmp.Or(c.Every, &config.Duration{Duration: 10 * time.Second}).Duration
	_, noBackups := backup.Find(c.Dir)
	switch {
	case noBackups == nil:
		return fmt.Errorf("%s holds ordinary backups: give --follow a folder of its own", c.Dir)
	case every < 100*time.Millisecond || every > 30*time.Second:
		return errors.New("--every must be from 100ms to 30s, as status warns once the copy is a minute behind")
	case keep < every:
		return errors.New("--keep must be longer than --every")
	}
	log, flush := serviceLog()
	defer flush()
	return c.withSides(ctx, log, func(o offsite.Options) (err error) {
		if o.Target, err = target.Open(c.Dir); err != nil {
			return err
		}
		o.To, o.Every, o.Keep, o.Log = to, every, keep, log
		return offsite.Follow(ctx, o)
	})
}

func (c backupCommand) unfollow(ctx context.Context) error {
	return c.withSides(ctx, slog.New(slog.DiscardHandler), func(o offsite.Options) error {
		return errors.Join(offsite.Retire(ctx, o.Located(o.Servers[0])), offsite.Retire(ctx, o.Located(o.Servers[1])))
	})
}

// instant is the time that --at names.
type instant struct{ time.Time }

// UnmarshalText takes no time without a zone: in a restore, an hour's mistake can be on the wrong side of a disaster.
func (m *instant) UnmarshalText(text []byte) (err error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "20060102T150405Z"} {
		m.Time, err = time.Parse(layout, strings.Replace(string(text), " ", "T", 1))
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("%q is no time; write it with its zone, as 2027-01-04T10:29:00Z or 2027-01-04T11:29+01:00", text)
}

func (f readingFlags) openCopy(ctx context.Context, path string) (*offsite.Copy, error) {
	identities, err := backup.ReadIdentities(f.Identity)
	if err != nil {
		return nil, err
	}
	t, err := target.Open(path)
	if err != nil {
		return nil, err
	}
	return offsite.Open(ctx, t, f.At.Time, identities)
}

func (c backupCommand) checkCopy(ctx context.Context) error {
	copied, err := c.openCopy(ctx, c.Dir)
	if err != nil {
		return err
	}
	began := time.Now()
	sides, err := copied.Check(ctx)
	var locked, noAccounts bool
	for _, s := range sides {
		fmt.Printf("Side %v was copied at %s, %v ago\n", s.Side, offsite.TimeText(s.At), began.Sub(s.At).Round(time.Second))
		locked, noAccounts = locked || s.Locked, noAccounts || s.NoAccounts
	}
	if noAccounts {
		fmt.Fprintln(os.Stderr, "Warning:", offsite.NoAccounts)
	}
	if err == nil {
		sayChecked(c.Dir, locked)
	}
	return err
}

func (c restoreServerCommand) fromCopy(settings *config.Config, to backup.Destination) error {
	ctx, stop := untilSignal()
	defer stop()
	copied, err := c.openCopy(ctx, c.Backup)
	if err != nil {
		return err
	}
	if !c.BothSides {
		here, _ := adminFlags{configFlag: c.configFlag}.local() // without the secrets, the peer doesn't answer
		_, address := locatePeer(ctx, settings)
		peer := transfer.Client{Address: address, Via: here.Via}
		if err := copied.CheckHistory(ctx, to.Side, peer); err != nil {
			return err
		}
	}
	r, err := copied.Restore(ctx, to, server.AccountPaths(settings))
	if err != nil {
		return err
	}
	sayRestored(r.From, settings.Data)
	if !r.Peer.IsZero() {
		fmt.Printf("If side %v has lost its disk too, restore it in the same way before you start either. Its copy is from %s, and may have mail that this one lacks.\n",
			to.Side.Peer(), offsite.TimeText(r.Peer))
	}
	if len(r.Kept) > 0 {
		fmt.Printf("These account files are not as the copy has them, and have been left as they are: %s\n", strings.Join(r.Kept, ", "))
	}
	if r.NoAccounts {
		fmt.Fprintln(os.Stderr, "Warning:", offsite.NoAccounts)
	}
	return r.Lack
}
