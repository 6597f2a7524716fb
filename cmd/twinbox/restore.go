package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/offsite"
	"twinbox.dev/twinbox/internal/ops/reach"
	"twinbox.dev/twinbox/internal/ops/seed"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/support/amount"
)

type restoreCommand struct {
	Server  restoreServerCommand  `cmd:"" help:"Fill a stopped server's empty data folder. It then catches up from its peer."`
	Account restoreAccountCommand `cmd:"" help:"Bring back an account's lost mail, and its deleted mail as new messages, while the servers run."`
}

type backupArg struct {
	Backup string `arg:"" help:"A backup, the folder that holds them for the newest, or an off-site copy."`
	readingFlags
}

type restoreServerCommand struct {
	configFlag
	backupArg
	BothSides bool `help:"Take an off-site copy from before the other side was last restored, as you are restoring that side to the same time."`
}

func (c restoreServerCommand) Run() error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	volumes, err := server.SurveyVolumes(settings)
	if err != nil {
		return err
	}
	to := backup.Destination{Side: settings.Side(), Volumes: volumes, Agent: agent()}
	if offsite.Holds(c.Backup) {
		return c.fromCopy(settings, to)
	} else if seed.Holds(c.Backup) {
		return restoreSeed(c.Backup, to)
	}
	from, err := c.findBackup(c.Backup)
	if err != nil {
		return err
	}
	if err := from.CheckChoice(c.Backup); err != nil {
		return err
	}
	if err := from.Restore(to); err != nil {
		return err
	}
	sayRestored(from.Dir, settings.Data)
	return from.KnownLack()
}

func sayRestored(from, to string) {
	fmt.Printf("Restored %s to %s. Start the server: it takes mail at once, and answers IMAP as it catches up from its peer.\n", from, to)
}

type restoreAccountCommand struct {
	mailFlags
	backupArg
	Account string   `arg:"" account:"" help:"The account."`
	Folder  []string `sep:"none" placeholder:"NAME" help:"Only the mail that was in this folder or its subfolders: a name, a special use ('\\Sent'), or a beginning and a '*'. It may be repeated."`
	Key     string   `help:"Take the mail of the account that had this key, such as one that has been erased. A key is the account's first name, with *1 for that name's second owner, and so on."`
	Into    string   `placeholder:"NAME" help:"Put it all in this folder, and not where it was."`
	Undo    bool     `help:"Take back the last restore from this backup, and nothing else. Unlike a deletion, that spares the originals on a side that comes back."`
	DryRun  bool     `help:"Count the messages, and change nothing."`
	// Alone brings mail back during an outage. The gain was not measured. It is off because mail that has not crossed looks deleted, and
	// is doubled. Use it if the peer is down and the user can't wait. See journal/import-and-backup.md.
	Alone bool `help:"Go on though the sides are apart or catching up. Mail of the backup that has yet to reach the side that answers is then doubled."`
}

// intoFolder returns the folder that --into names, if it names any, as CREATE would make it.
func intoFolder(flag string) (string, error) {
	if flag == "" {
		return "", nil
	}
	into, err := sieve.FolderName(strings.TrimSuffix(flag, mailbox.Separator))
	if err != nil {
		return "", fmt.Errorf("--into %q: %w", flag, err)
	}
	return into, nil
}

// opener finds the backup, of whichever kind.
func (c restoreAccountCommand) opener() (func(key string) (*backup.Account, error), error) {
	switch {
	case offsite.Holds(c.Backup):
		ctx := context.Background()
		copied, err := c.openCopy(ctx, c.Backup)
		return func(key string) (*backup.Account, error) { return copied.OpenAccount(ctx, key) }, err
	case backup.IsFolder(c.Backup):
		return func(key string) (*backup.Account, error) { return backup.OpenFolder(c.Backup, key) }, nil
	}
	from, err := c.findBackup(c.Backup)
	return from.OpenAccount, err
}

func (c restoreAccountCommand) Run() (err error) {
	if c.Into, err = intoFolder(c.Into); err != nil {
		return err
	}
	open, err := c.opener()
	if err != nil {
		return err
	}
	key, err := c.keyOf(c.Account)
	if err != nil {
		return err
	}
	then, err := open(cmp.Or(c.Key, key))
	if err != nil {
		return err
	}
	defer then.Close()
	then.GiveTo(key)
	then.Into, then.Named, then.Read = c.Into, c.place(c.Backup), c.place(then.Dir)
	return c.withOwner(c.Account, key, func(ctx context.Context, find finder) error {
		server, err := reach.EitherSide(ctx, find, key, "")
		if err != nil {
			return err
		}
		if c.Undo {
			return c.undo(ctx, then, server)
		}
		if err := reach.InStep(ctx, server); err != nil && !errors.Is(err, reach.ErrOnlyDeletedLeft) && !c.Alone {
			return fmt.Errorf("%w, so mail that has yet to cross could look deleted, and come back twice: wait until `twinbox status` says OK; "+
				"or, if one side is down and this is a backup of the other, add --alone", err)
		}
		if !c.DryRun {
			if err := then.Begin(ctx, server, c.Folder...); err != nil {
				return err
			}
		}
		missing, lacking, err := then.Missing(ctx, server, c.Folder...)
		if err != nil {
			return err
		}
		total, verb := 0, "restored"
		if c.DryRun {
			verb = "would be restored"
		}
		var failures error
		for _, m := range missing {
			for _, e := range m.Lacking {
				which := fmt.Sprint("UID ", e.UID)
				if e.UID == 0 {
					which = "a hidden message"
				}
				fmt.Fprintf(os.Stderr, "%s: the backup has no sound copy of %s, id %s\n", m.Folder, which, e.Content.Name())
			}
			lacking += len(m.Lacking)
			folders, err := c.restore(ctx, then, server, m)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("restoring %s: %w; running the command again adds only the rest", m.Folder, err))
				if ctx.Err() != nil {
					return failures
				}
				continue
			}
			if len(m.Lost) > 0 {
				fmt.Printf("%s: %s that neither disk had\n", m.Folder, amount.Count(len(m.Lost), "message"))
			}
			if len(m.Deleted) > 0 {
				fmt.Printf("%s: %s\n", m.Folder, amount.Count(len(m.Deleted), "message"))
			}
			for _, to := range folders {
				if wanted := cmp.Or(c.Into, m.Folder); len(m.Deleted) > 0 && to != wanted {
					fmt.Printf("note: %s may have guests who could not read them, so they go to %s\n", wanted, to)
				}
			}
			if len(m.Deleted) > 0 && len(m.Shared) > 0 {
				fmt.Printf("note: %s was shared with %s; a restore changes no rights: see `twinbox acl`\n", m.Folder, strings.Join(m.Shared, ", "))
			}
			total += len(m.Lost) + len(m.Deleted)
		}
		failures = errors.Join(failures, c.restoreScripts(ctx, then, server, key, verb), then.CheckHeld(ctx, server), then.Unread)
		fmt.Printf("%s %s from %s\n", amount.Count(total, "message"), verb, then.Dir)
		if lacking > 0 {
			return errors.Join(failures,
				fmt.Errorf("this backup lacks %s too, so that mail is still missing: try another backup, or see `twinbox loss`", amount.Count(lacking, "message")))
		}
		return failures
	})
}

// place returns how the record of a restore names a backup: by its path, or by an off-site copy's target or point.
func (c restoreAccountCommand) place(path string) string {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path, _ = filepath.Abs(real) // it fails only with no working folder, where the path would not have been found
	}
	if path = strings.TrimSuffix(path, "/"); !c.At.IsZero() {
		path += " --at " + c.At.UTC().Format(time.RFC3339Nano)
	}
	if c.Key != "" {
		path += " --key " + c.Key
	}
	return path
}

func (c restoreAccountCommand) undo(ctx context.Context, then *backup.Account, server transfer.Client) error {
	undone, err := then.Undo(ctx, server, c.DryRun, c.Folder...)
	if err != nil {
		return fmt.Errorf("taking back restored mail: %w; running the command again takes only the rest", err)
	}
	verb := "taken back"
	if c.DryRun {
		verb = "would be taken back"
	}
	fmt.Printf("%s %s\n", amount.Count(undone.Taken, "restored message"), verb)
	switch {
	case len(undone.Batches) > 0:
		first := undone.Batches[0]
		fmt.Printf("note: that is the restore of %s UTC, from %s\n", time.Unix(first.First.Unix(), 0).UTC().Format(time.DateTime), first.Backup)
	case len(undone.Others) > 0:
		return fmt.Errorf("the account has had no such restore from %s; to take back another, name its backup: %s", then.Named, strings.Join(undone.Others, ", "))
	default:
		fmt.Println("note: the account has no record of such a restore; one by 1.3.0 has left none, and its mail is for `twinbox mail expunge`")
	}
	return nil
}

func (c restoreAccountCommand) restore(ctx context.Context, then *backup.Account, server transfer.Client, m backup.Missing) (folders []string, _ error) {
	if c.DryRun {
		return []string{m.To}, nil
	}
	if err := then.Supply(ctx, server, m.Lost); err != nil {
		return nil, err
	}
	return then.Return(ctx, server, m)
}

func (c restoreAccountCommand) restoreScripts(ctx context.Context, then *backup.Account, server transfer.Client, key, verb string) error {
	if len(c.Folder) > 0 {
		return nil
	}
	set, err := then.MissingScripts(ctx, server)
	if err != nil || len(set.Texts) == 0 {
		return err
	}
	var warnings []string
	var left merge.ScriptSet
	if !c.DryRun {
		if warnings, err = server.RestoreScripts(ctx, key, set); err == nil {
			left, err = then.MissingScripts(ctx, server)
		}
		if err != nil {
			return fmt.Errorf("restoring the Sieve scripts: %w", err)
		}
	}
	fmt.Printf("%s %s, and not made active\n", amount.Count(len(set.Texts)-len(left.Texts), "Sieve script"), verb)
	for _, warning := range warnings {
		fmt.Println("note:", warning)
	}
	if len(left.Texts) > 0 {
		return fmt.Errorf("could not restore %s: the notes say why", amount.Count(len(left.Texts), "Sieve script"))
	}
	return nil
}
