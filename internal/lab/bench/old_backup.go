package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// backups takes a first backup of side b, and another when its mail has grown by 1%.
func (t *trialOfStore) backups(ctx context.Context, found *figures) error {
	root := filepath.Join(t.Dir, "backups")
	defer os.RemoveAll(root)
	first, err := t.backUp(ctx, root)
	found.addUnder("first", first.found)
	if err != nil {
		return err
	}
	if err := t.grow(ctx); err != nil {
		return err
	}
	next, err := t.backUp(ctx, root)
	found.addUnder("next", next.found)
	if err == nil {
		found.add("next.read_vs_first", float64(next.read)/float64(first.read))
	}
	return err
}

// grow delivers a hundredth of the store: of its messages if they are small, or else of its bytes.
func (t *trialOfStore) grow(ctx context.Context) error {
	count, size := t.history.Messages, tally.Small
	if t.history.Mean > 0 {
		count, size = count*t.history.Mean/t.Mean, tally.Normal
	}
	return t.fill(ctx, "delivering 1% more", t.recipients(max(1, count/100)), usualSide, size)
}

type backup struct {
	read  int64 // from files, cached or not, by the server and the command
	found figures
}

// backUp times a backup from a cold start, and its restoring, which checks it.
func (t *trialOfStore) backUp(ctx context.Context, root string) (b backup, _ error) {
	before, err := t.settledCensus(ctx)
	if err != nil {
		return b, err
	}
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return b, err
	}
	took, read, err := t.command(ctx, "backup", root)
	if err != nil {
		return b, err
	}
	dir, copied, err := newestBackup(root)
	if err != nil {
		return b, err
	}
	b.read = read - copied // which the command read from its socket
	b.found.add("took_s", took.Seconds())
	b.found.add("read_mib", float64(b.read)/mebibyte)
	b.found.add("added_mib", float64(copied)/mebibyte)
	t.halt()
	if err := t.addLocalPass(&b.found, took, localCopy, t.pair.B.Data); err != nil {
		return b, err
	}
	var restored figures
	check := func() error { return t.checkCensus(ctx, before, inbox.keepsMail) }
	err = t.onNewMachine(func() error { return t.restore(ctx, &restored, dir, localCopy, check) })
	b.found.addUnder("restore", restored)
	return b, cmp.Or(err, t.start(ctx))
}

// newestBackup also returns the size of the files that it shares with no other.
func newestBackup(root string) (dir string, own int64, _ error) {
	dated, _ := fs.Glob(os.DirFS(root), "*Z") // the pattern is sound
	if len(dated) == 0 {
		return "", 0, fmt.Errorf("%w: there is no whole backup in %s", errWrong, root)
	}
	dir = filepath.Join(root, slices.Max(dated))
	err := eachFile(dir, func(path string) error {
		var stat unix.Stat_t
		err := unix.Stat(path, &stat)
		if stat.Nlink == 1 {
			own += stat.Size
		}
		return err
	})
	return dir, own, err
}

// restore keeps side a down, or it would make up for what the backup lacks.
func (t *trialOfStore) restore(ctx context.Context, found *figures, dir string, plain localPass, check func() error) error {
	if err := dropCacheOf(dir); err != nil {
		return err
	}
	took, _, err := t.command(ctx, "restore", "server", dir)
	if err != nil {
		return err
	}
	found.add("took_s", took.Seconds())
	if err := cmp.Or(t.addLocalPass(found, took, plain, dir), t.pair.B.Start()); err != nil {
		return err
	}
	err = eventually(ctx, t.Patience, func() error {
		_, _, err := t.command(ctx, "resume", "--yes")
		if err != nil {
			return fmt.Errorf("%w: %w", tally.ErrBehind, err) // it may not be listening yet
		}
		return t.pair.B.WaitReady(ctx)
	})
	if err != nil {
		return err
	}
	if err := t.each(ctx, "waiting for the resumed accounts", t.Mailboxes, t.awaitResumed); err != nil {
		return err
	}
	return check()
}

// awaitResumed is because a resumed side may at first tell a client to try again.
func (t *trialOfStore) awaitResumed(ctx context.Context, account int) error {
	return t.session(wire.B, account, func(c *client.IMAP) error {
		return eventually(ctx, t.Patience, func() error {
			_, err := t.examine(c, account)
			refusal, refused := errors.AsType[client.Refusal](err)
			if refused && strings.HasPrefix(refusal.Error(), "NO [UNAVAILABLE]") {
				return fmt.Errorf("%w: %w", tally.ErrBehind, err)
			}
			return err
		})
	})
}

// onNewMachine calls f with side b's data, witness and stand-in folder put aside. The side must be down, and is left so.
func (t *trialOfStore) onNewMachine(f func() error) (err error) {
	b := t.pair.B
	standIn := b.Witness + ".stand-in"
	if err := os.MkdirAll(standIn, 0o700); err != nil { // an early release has none
		return err
	}
	for _, path := range []string{b.Data, b.Witness, standIn} {
		if err := os.Rename(path, path+".aside"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(path), os.Rename(path+".aside", path)) }()
	}
	if err := b.Wipe(); err != nil {
		return err
	}
	defer b.Kill()
	return f()
}

// command runs one of twinbox's on side b, and returns the bytes that it and the server read.
func (t *trialOfStore) command(ctx context.Context, args ...string) (took time.Duration, read int64, _ error) {
	before, err := t.bytesRead()
	if err != nil {
		return 0, 0, err
	}
	began := time.Now()
	out, err := t.pair.B.Command(ctx, args...)
	took = time.Since(began)
	if err != nil {
		return 0, 0, fmt.Errorf("twinbox %s: %w: %s", args[0], err, out)
	}
	after, err := t.bytesRead()
	return took, after - before, err
}

// bytesRead is by side b and the lab, whose count takes in each command that has ended.
func (t *trialOfStore) bytesRead() (int64, error) {
	lab, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	counts, err := lab.IO()
	return int64(counts.RChar) + t.pair.B.Usage().Asked, err
}
