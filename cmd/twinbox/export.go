package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/maildir"
	"twinbox.dev/twinbox/internal/ops/reach"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/domain"
)

type exportCommand struct {
	mailFlags
	Account string `arg:"" account:"" help:"The account, or '*@example.org' for all of a domain. Leave it out with --all."`
	Dir     string `arg:"" optional:"" help:"The new folder to write to."`
	Key     string `placeholder:"KEY" help:"Read the mail of an earlier owner of the name; see account list --removed."`
	Pair    string `placeholder:"NAME" help:"Read what this pair of the fleet holds, though it doesn't own the account."`
	Deleted bool   `help:"Add the deleted mail that the pair keeps, in folders below 'Deleted mail'."`
	All     bool   `short:"A" help:"Write every account of the pair or the fleet, each in a folder of its name."`
	// Apart gets the mail out during an outage. The gain was not measured. It is off because the export may be incomplete. Use it if it
	// can't wait for the peer. No journal entry weighs this flag.
	Apart bool `help:"Count the export as whole though a side is away or behind, and may have mail that it then lacks. --all and a domain don't begin without it."`
}

func (c exportCommand) Run() error {
	switch of, err := domain.InPattern(c.Account); {
	case c.All && c.Dir+c.Key+c.Pair == "":
		return c.exportAll("", c.Account) // the one argument is the folder
	case c.All:
		return errors.New("with --all, name only the folder")
	case c.Dir == "":
		return errors.New("name an account and a folder, or give --all and a folder")
	case err != nil:
		return err
	case of != "" && c.Key+c.Pair != "":
		return errors.New("--key and --pair are for one account")
	case of != "":
		return c.exportAll(c.Account, c.Dir)
	}
	return c.withAnyOwner(c.Account, c.Key, func(ctx context.Context, find finder, key string) error {
		server, err := reach.EitherSide(ctx, find, key, c.Pair)
		if err != nil {
			return err
		}
		behind := reach.InStep(ctx, server)
		messages, err := c.export(ctx, server, key, c.Dir)
		if err == nil || errors.As(err, new(leftOut)) {
			fmt.Printf("Wrote %s to %s\n", amount.Count(messages, "message"), c.Dir)
			warnOfLack(server, behind)
		}
		return err
	})
}

// withAnyOwner is withOwner for a name's present owner, or the one that --key has chosen.
func (m mailFlags) withAnyOwner(name, chosen string, work func(_ context.Context, _ finder, key string) error) error {
	key, err := m.keyOf(name)
	if err != nil {
		return err
	}
	if chosen != "" && chosen != key && auth.NameOf(chosen) != auth.Canonical(name) {
		return fmt.Errorf("%s is no key of %s; see `twinbox account list --removed`, and give the name that the key begins with", chosen, name)
	}
	return m.withOwner(name, key, func(ctx context.Context, find finder) error { return work(ctx, find, cmp.Or(chosen, key)) })
}

// leftOut says which messages an export lacks. It has all the others.
type leftOut struct {
	named           []string
	hidden          int // these have no UID
	posts, handoffs int
	oneSided        bool
}

func (l leftOut) Error() string {
	var lines []string
	if unreadable := len(l.named) + l.hidden; unreadable > 0 {
		lines = append(lines, "the export lacks "+amount.Count(unreadable, "message")+" that this server can't read: see `twinbox status` and `twinbox loss`, which list no deleted mail unless it is held")
		lines = append(lines, l.named...)
	}
	if l.posts > 0 {
		lines = append(lines, "the export lacks "+amount.Count(l.posts, "message")+" waiting for the relay: the server's log says why; export again once that mail has left")
	}
	if l.handoffs > 0 {
		lines = append(lines, "the export lacks "+amount.Count(l.handoffs, "message")+" in quarantine, or on the way to another account: see `twinbox quarantine`, and export again")
	}
	if l.oneSided {
		lines = append(lines, "the export may lack mail that only the other side, or a stand-in, has: export again once `twinbox status` says OK, or give --apart")
	}
	return strings.Join(lines, "\n  ")
}

// export writes the account with a key to a new folder.
func (c exportCommand) export(ctx context.Context, server transfer.Client, key, dir string) (messages int, err error) {
	var p merge.Parcel
	create := sync.OnceValues(func() (*maildir.Writer, error) { return maildir.Create(dir, &p) })
	if err := server.PackMore(ctx, key, transfer.More{Remains: c.Pair != "", Deleted: c.Deleted}, &p, func(_ string, _ int64, content io.Reader) error {
		w, err := create()
		if messages++; err != nil {
			return err
		}
		return w.Write(content)
	}); err != nil {
		return 0, err
	}
	w, err := create()
	if err != nil {
		return 0, err
	}
	guests, err := server.GuestNames(ctx, p.Access)
	if err == nil {
		err = w.WriteRights(p.Access, guests)
	}
	if err != nil {
		return 0, err
	}
	if len(w.Dropped) > 0 {
		fmt.Fprintf(os.Stderr, "A Maildir has room for 26 keywords in a folder, so some messages in %s lack: %s\n", dir, strings.Join(w.Dropped, " "))
	}
	if w.Redated > 0 {
		fmt.Fprintf(os.Stderr, "The file system of %s can't hold the date of %s, and has the nearest that it can\n", dir, amount.Count(w.Redated, "message"))
	}
	for _, folder := range w.Shortened {
		fmt.Fprintf(os.Stderr, "The name of the folder %q is too long for a file system, so it is in %s\n", folder[0], folder[1])
	}
	lacks := leftOut{w.Lacking, p.Hidden, p.Posts, p.Handoffs, p.OneSided && !c.Apart}
	if messages -= len(lacks.named); lacks.Error() == "" {
		return messages, w.Finish("")
	}
	if err := w.Finish(lacks.Error()); err != nil {
		return 0, err
	}
	return messages, lacks
}
