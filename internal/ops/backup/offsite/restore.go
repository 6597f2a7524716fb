package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// Restored describes a data folder that has been filled.
type Restored struct {
	From string
	// Peer is the time of the other side's copy, which may have mail that this one lacks. It is zero if there is none.
	Peer time.Time
	// Kept is the account files that were here, and are not as the copy has them.
	Kept       []string
	NoAccounts bool
	// Lack says which mail is without its bytes, or that the account files are damaged.
	Lack error
}

// Restore fills a side's empty data folder, and writes the account files that the machine lacks.
func (c *Copy) Restore(ctx context.Context, to backup.Destination, accounts AccountPaths) (r Restored, _ error) {
	p, err := c.pointFor(ctx, to.Side)
	if err != nil {
		return r, err
	}
	m, err := c.unlock(ctx, p)
	if err != nil {
		return r, err
	}
	texts, noAccounts := m.readAccounts(ctx)
	if isDamage(noAccounts) && p.side == to.Side {
		noAccounts = fmt.Errorf("%w, so the mail has been restored but not the account files: before you start this side, copy those from the other", noAccounts)
	} else if noAccounts != nil {
		return r, noAccounts
	}
	lacking, different, err := accounts.compare(texts)
	if err != nil {
		return r, err
	} else if len(different) > 0 && !c.at.IsZero() {
		return r, fmt.Errorf("the accounts here are not as they were then, and an account that has been erased since would be erased again: move %s aside", strings.Join(different, ", "))
	}
	if p.side != to.Side {
		return r, cmp.Or(writeAccounts(lacking, to), c.errOnlyPeer(to.Side))
	}
	var left wants
	err = to.Fill(m.String(), func(l backup.Layout) error {
		if err := m.fill(ctx, l, &left); err != nil {
			return err
		}
		return writeAccounts(lacking, to)
	})
	if err != nil {
		return r, err
	}
	lack := errors.Join(noAccounts, m.header.errNoAccountFile(p.side), m.lack(ctx, &left))
	return Restored{From: m.String(), Peer: c.points[to.Side.Peer()].last().at, Kept: different, NoAccounts: m.header.NoAccounts, Lack: lack}, nil
}

func (m *moment) fill(ctx context.Context, to backup.Layout, wanted *wants) (err error) {
	assembly, err := store.Assemble(vfs.Default, to.Dir, meta.AllKeys)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, assembly.Close()) }()
	if err := m.eachUse(ctx, assembly.AddUnpacked, wanted.add); err != nil {
		return err
	}
	if err := m.addChanges(ctx, assembly); err != nil {
		return err
	}
	bodies, err := body.NewLoader(body.Options{FS: vfs.Default, Dir: to.BodyDirs[0], Volumes: volume.Only(vfs.Default, to.BodyDirs...), Index: assembly.BodyIndex(),
		Fail: assembly.Fail, Log: slog.Default()}, assembly.AddTables)
	if err != nil {
		return err
	}
	if err := errors.Join(m.importAll(ctx, bodies, to.Stocked, wanted), bodies.Close()); err != nil {
		return err
	}
	return assembly.Finish(m.label)
}

func (m *moment) addChanges(ctx context.Context, to store.Assembly) (err error) {
	for i := 0; i < len(m.changes) && err == nil; i++ {
		err = cmp.Or(ctx.Err(), to.AddChanges(m.changes[i]))
	}
	return err
}

// importAll asks the catalogs only for what the moment's sound packs don't give. That may be in a damaged one, or have been copied since.
func (m *moment) importAll(ctx context.Context, to *body.Loader, stocked []string, wanted *wants) error {
	for _, dir := range stocked {
		if err := to.Adopt(ctx, vfs.Default, dir, wanted.take); err != nil {
			return err
		}
	}
	err := m.eachPack(ctx, m.needs, func(pack []byte) error { return importPack(to, wanted, pack) })
	if err != nil || len(wanted.ids) == 0 {
		return err
	}
	x, err := m.index(ctx)
	if err != nil {
		return err
	}
	return m.pick(ctx, x, wanted, func(_ mailbox.ContentID, record []byte) error {
		return importPack(to, wanted, appendFramed(nil, record))
	})
}

// importPack moves the records that are wanted together, within the pack.
func importPack(to *body.Loader, wanted *wants, pack []byte) error {
	var lengths []int64
	run := pack[:0]
	flush := func() (err error) {
		if len(run) > 0 {
			err = to.Add(run, lengths)
		}
		lengths, run = lengths[:0], pack[:0]
		return err
	}
	err := eachRecord(pack, func(id mailbox.ContentID, record []byte) (err error) {
		if !wanted.take(id) {
			return nil
		}
		if len(run)+len(record) > body.Small {
			err = flush()
		}
		run, lengths = append(run, record...), append(lengths, int64(len(record)))
		return err
	})
	if err != nil {
		return err
	}
	return flush()
}
