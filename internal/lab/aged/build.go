package aged

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	// base is the pair's first UIDVALIDITY: a time in 2017.
	base  = 1_500_000_000
	month = 30 * 24 * time.Hour
	// So many accounts take mail at once, which mixes their bodies on disk, and so many changes share a step.
	atOnce, stepSize = 1024, 64
)

type builder struct {
	History
	source *mail.Source
	meta   *store.Store
	bodies *body.Store
	began  time.Time // the first month
}

// Build makes a store in an empty folder, for Install. It calls progress after each month.
func Build(ctx context.Context, dir string, h History, progress func(month int)) error {
	b := &builder{History: h, source: h.Source(), began: time.Now().Add(-time.Duration(h.Months+1) * month)}
	var err error
	if b.meta, err = store.Open(store.Options{FS: vfs.Default, Dir: dir, Witness: filepath.Join(dir, "witness"), Log: slog.Default()}); err != nil {
		return err
	}
	b.bodies, err = body.Open(body.Options{FS: vfs.Default, Dir: b.meta.BodyDir(), Index: b.meta.BodyIndex(), Sync: b.meta.Sync, Fail: b.meta.Fail, Log: slog.Default()})
	if err != nil {
		return errors.Join(err, b.meta.Close())
	}
	for m := 0; m <= h.Months && err == nil; m++ {
		err = b.live(ctx, m)
		progress(m)
	}
	if err == nil {
		err = b.settle(ctx)
	}
	if err := errors.Join(err, b.bodies.Close(), b.meta.Close()); err != nil {
		return err
	}
	return forgetSide(filepath.Join(dir, "meta"))
}

// live goes through a month: its deliveries, what users do to those of the month before, and the end of the retry window for those.
func (b *builder) live(ctx context.Context, m int) error {
	accounts, ctx := errgroup.WithContext(ctx)
	accounts.SetLimit(atOnce)
	for account := range b.Accounts {
		accounts.Go(func() error {
			return errors.Join(
				b.inSteps(ctx, account, m, b.deliver),
				b.inSteps(ctx, account, m-1, b.tidy))
		})
	}
	if err := accounts.Wait(); err != nil || m == b.Months {
		return err // the last tombstones stay
	}
	return b.expire(m)
}

func (b *builder) inSteps(ctx context.Context, account, m int, do func(ctx context.Context, account, m, from, to int) error) error {
	for from, end := b.delivered(account, m), b.delivered(account, m+1); from < end; from += stepSize {
		if err := errors.Join(do(ctx, account, m, from, min(from+stepSize, end)), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (b *builder) message(account, ordinal int) []byte {
	return b.source.Append([]byte("Return-Path: <"+mail.Sender+">\r\n"), token(account, ordinal))
}

func (b *builder) deliver(ctx context.Context, account, m, from, to int) error {
	pins := make([]*body.Pin, to-from)
	defer body.ReleaseAll(pins)
	var puts errgroup.Group
	if account != 0 { // the large one could not keep up otherwise
		puts.SetLimit(4)
	}
	for i := range pins {
		puts.Go(func() (err error) {
			pins[i], err = b.bodies.Put(ctx, bytes.NewReader(b.message(account, from+i)), nil)
			return err
		})
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	return b.step(pair.User(account), m, func(a *merge.Account, _ *store.Account) (err error) {
		for _, pin := range pins {
			letter := merge.Mail{Content: pin.Content(), Size: pin.Size(), Date: a.Self.Now.Unix()}
			err = errors.Join(err, a.Deliver(mailbox.DeliveryID(pair.User(account), mail.Sender, pin.Content()), letter, "", mailbox.Quota{}))
		}
		return err
	})
}

func (b *builder) tidy(_ context.Context, account, m, from, to int) error {
	return b.step(pair.User(account), m+1, func(a *merge.Account, _ *store.Account) error {
		var gone, read []mailbox.UID
		for ordinal := from; ordinal < to; ordinal++ {
			if !deleted(ordinal) && ordinal%readEvery != 0 {
				continue
			}
			id := mailbox.DeliveryID(pair.User(account), mail.Sender, sha256.Sum256(b.message(account, ordinal)))
			if uid := a.Ledger.Message(id).UIDIn(mailbox.InboxID); deleted(ordinal) {
				gone = append(gone, uid)
			} else {
				read = append(read, uid)
			}
		}
		inbox := a.Ledger.Folder(mailbox.InboxID).Ref()
		_, err := a.Store(inbox, read, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Seen}})
		return errors.Join(err, a.Remove(inbox, gone))
	})
}

func (b *builder) expire(m int) error {
	for last := (store.Reminder{}); ; {
		page, err := b.meta.Reminders(last, ageIn(m))
		if err != nil || len(page) == 0 {
			return err
		}
		last = page[len(page)-1]
		byAccount := map[string][]store.Reminder{}
		for _, r := range page {
			byAccount[r.Account] = append(byAccount[r.Account], r)
		}
		var steps errgroup.Group
		for name, due := range byAccount {
			steps.Go(func() error {
				return b.step(name, m, func(a *merge.Account, kv *store.Account) error {
					for _, r := range due {
						a.Ledger.Expire(r.Key, ageIn(m))
						kv.Dismiss(r)
					}
					return nil
				})
			})
		}
		if err := steps.Wait(); err != nil {
			return err
		}
	}
}

func ageIn(m int) ledger.Age { return ledger.Age(time.Duration(m) * month / time.Second) }

// step makes changes on the account's home, as if the peer had stored them and their verdict at once.
func (b *builder) step(name string, m int, change func(*merge.Account, *store.Account) error) error {
	b.meta.GiveWay(context.Background())
	kv := b.meta.Account(name)
	kv.Begin()
	a := &merge.Account{Ledger: ledger.Open(kv, base), Home: true}
	a.Begin(merge.Self{Side: mailbox.Home(name), Epoch: 1, Base: base, Now: b.began.Add(time.Duration(m) * month), Age: ageIn(m), Births: merge.Births{Fill: merge.Rebuilt}})
	bytes := a.Ledger.Bytes
	if err := change(a, kv); err != nil {
		kv.Discard()
		return err
	}
	a.Ledger.Confirm(a.Ledger.Own)
	a.Number(0, math.MaxInt)
	a.Agree(a.Issue())
	a.Ledger.Safe = a.Ledger.Seq
	a.Ledger.Flush()
	_, err := kv.Commit()
	if a.Ledger.Bytes < bytes {
		b.bodies.Freed(bytes - a.Ledger.Bytes)
	}
	return err
}

// settle waits for the collection and the compactions that years would have left time for.
func (b *builder) settle(ctx context.Context) error {
	if err := errors.Join(b.bodies.Collect(ctx), b.meta.BodyIndex().DB.Flush()); err != nil {
		return err
	}
	for b.meta.BodyIndex().DB.Stats().Compacting && ctx.Err() == nil {
		time.Sleep(time.Second)
	}
	return ctx.Err()
}

// forgetSide deletes what package store keeps of the disk itself: its chain, its record and its progress. A server then takes it for a new one.
func forgetSide(dir string) error {
	db, err := openRaw(dir)
	if err != nil {
		return err
	}
	for _, kind := range []byte{meta.ChainKey, meta.HeardKey, meta.DiskKey, meta.ProgressKey} {
		keys, iterErr := db.NewIter(meta.Under(kind))
		if iterErr != nil {
			return errors.Join(iterErr, db.Close())
		}
		for keys.First(); keys.Valid(); keys.Next() {
			err = errors.Join(err, db.Delete(keys.Key()))
		}
		err = errors.Join(err, keys.Close())
	}
	return errors.Join(err, db.Flush(), db.Close())
}

func openRaw(dir string) (*meta.DB, error) {
	return meta.Open(meta.Options{FS: vfs.Default, Dir: dir}, meta.AmendCopy)
}
