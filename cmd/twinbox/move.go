package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
)

type accountMoveCommand struct {
	directoryFlags
	Name string `arg:"" account:"" help:"The account."`
	Pair string `arg:"" optional:"" help:"The pair that is to have it."`
	// Discard lets a move go on over mail that the new pair already has. The gain was not measured. It is off because that may be the
	// only copy. Use it when the move asks for it, once that mail is exported or backed up. See
	// journal/bugs/F12-move-discards-new-mail.md.
	Discard bool `xor:"how" help:"Drop any mail of the account that the new pair holds from earlier."`
	// Alone moves one account, and not its whole group. The gain was not measured. It is off because folders are shared only within a
	// pair. Use it if that sharing may end. See journal/shared-folders.md.
	Alone  bool `help:"Leave behind the accounts that it shares folders with, which ends that sharing. Otherwise they move too."`
	Cancel bool `xor:"how" help:"End a move that is waiting, and leave the account where it is now."`
	// Assume corrects the directory without copying. The gain was not measured. It is off because it takes the operator's word for where
	// the mail is. Use it for accounts that moved after the snapshot was taken. See journal/bugs/K8-served-as-empty.md.
	Assume bool `xor:"how" help:"Move no mail: only tell a directory that was restored from a snapshot that the pair has it."`
	// Reopen lets an account take mail again when no pair serves it. The gain was not measured. It is off because its owner then sees an
	// empty mailbox. Use it if the pair that had the mail is gone, and then restore a backup. See journal/bugs/K8-served-as-empty.md.
	Reopen bool `xor:"how" help:"Move no mail: have the pair serve an account that it had given away, empty and under new UIDVALIDITYs."`
}

func (c accountMoveCommand) Run() error {
	if c.Cancel == (c.Pair != "") {
		return errors.New("name the new pair, or give --cancel")
	}
	if strings.Contains(c.Name, "*") {
		return errors.New("to move all of a domain, use `twinbox domain keep`")
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		var err error
		switch {
		case c.Assume:
			return move.Assume(ctx, d, c.Name, c.Pair)
		case c.Reopen:
			err = move.Reopen(ctx, d, c.Name, c.Pair)
		case c.Cancel:
			err = move.Cancel(ctx, d, c.Name)
		default:
			return c.move(ctx, d)
		}
		if err == nil {
			_, err = awaitMove(ctx, d, c.Name)
		}
		return err
	})
}

func (c accountMoveCommand) move(ctx context.Context, d *directory.Client) error {
	unlock, err := d.Lock(ctx, directory.ForMove, sayLocked)
	if err != nil {
		return err
	}
	defer unlock()
	_, err = moveAccount(ctx, d, c.Name, c.Pair, c.Discard, c.Alone)
	return err
}

func sayLocked() {
	fmt.Fprintln(os.Stderr, "waiting for another command that moves accounts: let that end, or stop it with Ctrl-C")
}

// moveAccount takes along the accounts that share folders with it, unless it is to move alone. It returns how many have arrived.
func moveAccount(ctx context.Context, d *directory.Client, name, to string, discard, alone bool) (moved int, err error) {
	var begun []string
	if !alone {
		if begun, err = move.TakenAlong(ctx, d, auth.Canonical(name), to); err != nil {
			return 0, err
		}
	}
	if err = move.Start(ctx, d, name, to, discard); err == nil && alone {
		err = move.Alone(ctx, d, name)
	}
	if err != nil {
		return 0, err
	}
	err = move.Together(ctx, d, auth.Canonical(name), to, move.Progress{
		Joined:  func(name, partner string) { fmt.Printf("%s shares folders with %s, and moves too\n", name, partner) },
		Waiting: sayWaiting,
		Arrived: func(name, owner string) {
			sayOwner(name, owner)
			moved++
		},
	}, begun...)
	return moved, stoppedWatching(ctx, name, err)
}

func awaitMove(ctx context.Context, d *directory.Client, name string) (owner string, err error) {
	if owner, err = move.Await(ctx, d, name, func(why string) { sayWaiting(name, why) }); err == nil {
		sayOwner(name, owner)
	}
	return owner, stoppedWatching(ctx, name, err)
}

func sayWaiting(name, why string) { fmt.Fprintf(os.Stderr, "%s is waiting: %s\n", name, why) }
func sayOwner(name, owner string) { fmt.Printf("%s is on pair %s\n", name, owner) }

func stoppedWatching(ctx context.Context, name string, err error) error {
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("stopped watching; the servers go on moving %s unless you run `twinbox account move --cancel %[1]s`", name)
	}
	return err
}

type pairClerkCommand struct{ directoryFlags }

func (c pairClerkCommand) Run() error {
	log, flush := serviceLog()
	defer flush()
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		d.Clerk(ctx, log)
		return nil
	})
}
