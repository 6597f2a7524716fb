package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/trust"
)

type backupCommand struct {
	adminFlags
	Dir   string `arg:"" help:"The folder that holds this server's backups. Each is a folder in it."`
	Admin string `placeholder:"HOST:PORT" help:"The server's admin port, if this runs on another machine. With --token-file and --certificate, no configuration is read."`
	// Check finds a rotten body before the backup is needed. The gain was not measured. It is off because it reads everything, while a
	// backup costs only what is new. Run it now and then, and before a restore. See journal/lost-bodies.md.
	Check bool `help:"Take none, but read the newest (or the one named) and check every file and every message."`
	// EncryptTo keeps the mail from whoever holds the backup. The gain was not measured. It is off because the backup is lost with the
	// private key. Use it if backups leave your own machines. See journal/admin-trust.md.
	EncryptTo []string `placeholder:"RECIPIENT" help:"Encrypt with age, to this public key (age1...) or those in this file. May be repeated."`
	identityFlag
}

// identityFlag is part of the commands that read a backup.
type identityFlag struct {
	Identity string `placeholder:"FILE" help:"The private key of an encrypted backup, as age-keygen wrote it."`
}

func (f identityFlag) findBackup(path string) (*backup.Backup, error) {
	b, err := backup.Find(path)
	if err != nil || f.Identity == "" {
		return b, err
	}
	return b, b.Unlock(f.Identity)
}

func (c backupCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	if c.Check {
		return c.check(ctx)
	}
	to, err := backup.ParseRecipients(c.EncryptTo)
	if err != nil {
		return err
	}
	if c.Identity != "" {
		return errors.New("--identity is for reading a backup; to encrypt one, give --encrypt-to")
	}
	from, err := c.source()
	if err != nil {
		return err
	}
	behind := inStep(ctx, from)
	t, err := backup.Take(ctx, from, c.Dir, to)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s: %s, of which %s is new\n", t.Dir, amount.Size(t.Bytes), amount.Size(t.Copied))
	if t.Misdated {
		fmt.Fprintln(os.Stderr, "An earlier backup is named after a time that has not come, so this one is named just after it, to count as the newest. "+
			"Check this machine's clock, and give such backups their true times as names.")
	}
	warnOfLack(from, behind)
	return t.Whole()
}

// source needs no configuration if the flags say all that it would.
func (c backupCommand) source() (transfer.Client, error) {
	if c.Admin != "" && c.TokenFile != "" && c.Certificate != "" {
		tokens, tokenErr := c.tokens(nil)
		keys, err := c.publicKeys(nil)
		return transfer.Client{Address: c.Admin, Via: caller{we: trust.OfToken(tokens...)}.channel(keys)}, cmp.Or(tokenErr, err)
	}
	server, err := c.local()
	if c.Admin != "" && server.config == nil {
		err = fmt.Errorf("give --admin both --token-file and --certificate, or else the server's configuration: %w", err)
	}
	return transfer.Client{Address: cmp.Or(c.Admin, server.Address), Via: server.Via}, err
}

func (c backupCommand) check(ctx context.Context) error {
	b, err := c.findBackup(c.Dir)
	if err != nil {
		return err
	}
	if err := b.Check(ctx); err != nil {
		return err
	}
	if b.Locked() {
		fmt.Printf("The files of %s are as they were written. To check the messages too, and that you can decrypt them, add --identity.\n", b.Dir)
	} else {
		fmt.Printf("%s is sound\n", b.Dir)
	}
	return nil
}
