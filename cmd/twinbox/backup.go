package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/offsite"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/ops/reach"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/trust"
)

type backupCommand struct {
	adminFlags
	etcdFlags
	Dir      string           `arg:"" optional:"" name:"target" help:"The folder that holds this server's backups, each in a folder. With --follow, a folder or s3://BUCKET/FOLDER."`
	Admin    []string         `placeholder:"HOST:PORT" help:"The server's admin port, if this runs on another machine; with --follow, both sides', or a pair's name in the --directory. With --token-file and --certificate, no configuration is read."`
	Follow   bool             `xor:"task" help:"Keep a copy of the whole pair, with its history, less than a minute behind. It runs until it is stopped."`
	Keep     *config.Duration `placeholder:"DURATION" help:"How much history --follow keeps (14d)."`
	Every    *config.Duration `placeholder:"DURATION" help:"How often --follow copies what is new (10s)."`
	Unfollow bool             `xor:"task" help:"Tell both sides that --follow has been stopped for good, so that status no longer warns of that."`
	// Check finds a rotten body before the backup is needed. The gain was not measured. It is off because it reads everything, while a
	// backup costs only what is new. Run it now and then, and before a restore. See journal/lost-bodies.md.
	Check bool `xor:"task" help:"Take none, but read the newest (or the one named) and check every file and every message."`
	// EncryptTo keeps the mail from whoever holds the backup. The gain was not measured. It is off because the backup is lost with the
	// private key. Use it if backups leave your own machines. See journal/admin-trust.md.
	EncryptTo []string `placeholder:"RECIPIENT" help:"Encrypt with age, to this public key (age1...) or those in this file. May be repeated."`
	readingFlags
}

// readingFlags is part of the commands that read a backup.
type readingFlags struct {
	Identity string  `placeholder:"FILE" help:"The private key of an encrypted backup, as age-keygen wrote it."`
	At       instant `placeholder:"TIME" help:"Read an off-site copy as it was at this time, such as 2027-01-04T10:29:00Z."`
}

func (f readingFlags) findBackup(path string) (*backup.Backup, error) {
	b, err := backup.Find(path)
	if err != nil {
		return nil, err
	} else if !f.At.IsZero() {
		return nil, fmt.Errorf("--at is for what `twinbox backup --follow` has written; in %s, name the backup that you want", path)
	}
	return b, b.Unlock(f.Identity)
}

// Validate is for kong.
func (c backupCommand) Validate() error {
	if c.Dir == "" && !c.Unfollow {
		return errors.New(`expected "<target>"`)
	}
	return nil
}

func (c backupCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	switch {
	case c.Unfollow:
		return c.unfollow(ctx)
	case c.Check && offsite.Holds(c.Dir):
		return c.checkCopy(ctx)
	case c.Check:
		return c.check(ctx)
	}
	to, err := backup.ParseRecipients(c.EncryptTo)
	err = cmp.Or(err, target.CheckName(c.Dir))
	switch {
	case err != nil:
		return err
	case c.Identity != "":
		return errors.New("--identity is for reading a backup; to encrypt one, give --encrypt-to")
	case !c.At.IsZero():
		return errors.New("--at is for reading an off-site copy")
	case c.Follow:
		return c.follow(ctx, to)
	case c.Keep != nil || c.Every != nil:
		return errors.New("--keep and --every are for --follow; delete the other backups that you no longer want yourself")
	case offsite.Holds(c.Dir):
		return fmt.Errorf("%s can only hold an off-site copy: add --follow, or name another folder", c.Dir)
	case len(c.Admin) > 1:
		return errors.New("a backup is of one side: give --admin one address, or add --follow")
	}
	return c.take(ctx, to)
}

func (c backupCommand) take(ctx context.Context, to backup.Recipients) error {
	sources, err := c.sources()
	if err != nil {
		return err
	}
	from := sources[0]
	behind, began := reach.InStep(ctx, from), time.Now()
	t, err := backup.Take(ctx, from, c.Dir, to)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s: %s, of which %s is new\n", t.Dir, amount.Size(t.Bytes), amount.Size(t.Copied))
	if t.Checked().IsZero() {
		fmt.Println("It is not known when all of its older files were last checked; --check reads them all.")
	} else if t.Checked().Before(began) {
		fmt.Printf("Its older files have all been checked since %s.\n", t.Checked().UTC().Format(time.RFC3339))
	}
	if t.Misdated {
		fmt.Fprintln(os.Stderr, "An earlier backup is named after a time that has not come, so this one is named just after it, to count as the newest. "+
			"Check this machine's clock, and give such backups their true times as names.")
	}
	warnOfLack(from, behind)
	return t.Whole()
}

// sources returns the servers that --admin names, or else this side and its peer. It needs no configuration if the flags say all that it would.
func (c backupCommand) sources() ([]transfer.Client, error) {
	reach := func(via *trust.Channel, addresses ...string) (servers []transfer.Client) {
		for _, address := range addresses {
			servers = append(servers, transfer.Client{Address: address, Via: via})
		}
		return servers
	}
	if c.Admin != nil && c.TokenFile != "" && c.Certificate != "" {
		tokens, tokenErr := c.tokens(nil)
		keys, err := c.publicKeys(nil)
		return reach(caller{we: trust.OfToken(tokens...)}.channel(keys), c.Admin...), cmp.Or(tokenErr, err)
	}
	server, err := c.local()
	switch {
	case c.Admin != nil && server.config == nil:
		return nil, fmt.Errorf("give --admin both --token-file and --certificate, or else the server's configuration: %w", err)
	case c.Admin != nil || err != nil:
		return reach(server.Via, c.Admin...), err
	}
	_, peer := locatePeer(context.Background(), server.config)
	return reach(server.Via, server.Address, peer), nil
}

func (c backupCommand) check(ctx context.Context) error {
	b, err := c.findBackup(c.Dir)
	if err != nil {
		return err
	}
	if err := b.Check(ctx); err != nil {
		return err
	}
	sayChecked(b.Dir, b.Locked())
	return nil
}

func sayChecked(backup string, locked bool) {
	if locked {
		fmt.Printf("The files of %s are as they were written. To check the messages too, and that you can decrypt them, add --identity.\n", backup)
	} else {
		fmt.Printf("%s is sound\n", backup)
	}
}
