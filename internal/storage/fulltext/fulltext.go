// Package fulltext keeps a search index for each account that has been searched (journal/search-index.md).
//
// An index only rules messages out, and package message decides about the rest. Three rules keep the answers those of a scan:
//   - words are listed under the hash of their body, which was compared with its bytes, so no lexicon is ever out of date;
//   - a body that no sound lexicon lists is not ruled out;
//   - a UID stands for a body only in a listing that adds up to its folder's digest.
//
// So any of its files may be lost, damaged or put back at any time.
package fulltext

import (
	"container/list"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Records is as much of an account's ledger as the index reads.
type Records interface {
	Folder(mailbox.FolderID) *ledger.Folder
	Folders() []*ledger.Folder
	EntriesFrom(f *ledger.Folder, first mailbox.UID, most int, visit func(e *mailbox.Entry, digest uint64)) (next mailbox.UID)
	Survey(f *ledger.Folder, s ledger.Survey, room, most int) (_ ledger.Survey, done bool)
	DigestOf(*mailbox.Entry) uint64
}

// Mail is the store whose accounts are indexed.
type Mail interface {
	// Browse runs look on an account's records.
	Browse(account string, look func(Records)) error
	// Usage returns what an account holds.
	Usage(account string) (mailbox.Usage, error)
	// Skim passes visit those of the bodies that are here, until that returns false.
	Skim(ids []mailbox.ContentID, visit func(i int, body io.ReaderAt) bool)
	// GiveWay pauses while the store has more pressing work.
	GiveWay()
	// Crowded reports whether the disk has no room for what the store can do without.
	Crowded() bool
}

// Options says where the indexes live.
type Options struct {
	FS  vfs.FS
	Dir string
	// Off removes the indexes, and has all mail scanned.
	Off bool
	// Share, if set, returns a turn at an account's share of the cores, and what ends it.
	Share func(ctx context.Context, account string) (_ backend.Turn, end func())
	Log   *slog.Logger
}

// Index is the indexes of all of a side's accounts. It is safe for concurrent use, and keeps no file open.
type Index struct {
	Options
	Mail Mail

	accounts sync.Map // by key, each *account that has an index
	// The accounts that are due for a pass: because searches are scanning their mail, or for any other reason.
	urgent, routine *queue
	desks           desks

	stored             atomic.Int64 // the accounts' sizes
	skipped, unindexed atomic.Int64
}

// New returns an index that can be searched at once. Only Run changes it.
func New(o Options, mail Mail) *Index {
	x := &Index{Options: o, Mail: mail, urgent: newQueue(), routine: newQueue()}
	x.desks.of = map[*account]*list.Element{}
	return x
}

// Run keeps the indexes current until ctx ends.
func (x *Index) Run(ctx context.Context) {
	// Each takes at most a core, and the memory of a builder. So neither kind of work can starve the other.
	var workers sync.WaitGroup
	for _, q := range []*queue{x.urgent, x.routine} {
		workers.Go(func() {
			for a := q.next(ctx); a != nil; a = q.next(ctx) {
				a.takeTurn(ctx)
			}
		})
	}
	for pause := moment; sleep.For(ctx, pause); pause = retryAfter { // a catch-up may be about to begin
		err := x.resume(ctx)
		if err == nil || ctx.Err() != nil {
			break
		}
		x.Log.Warn("can't read the search indexes, so searches may be slow; it is safe to delete their folder", "folder", x.Dir, "error", err)
	}
	x.watchRoom(ctx)
	workers.Wait()
	for _, a := range x.accounts.Range {
		a.(*account).end()
	}
}

// resume finds the indexes that an earlier run has left. It may have stopped before it had taken deleted mail out of them.
func (x *Index) resume(ctx context.Context) error {
	if x.Off {
		return x.FS.RemoveAll(x.Dir)
	}
	dirs, err := x.FS.List(x.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	const eachSecond = 256 // a few hundredths of a core, as clients are coming back just now
	for i := 0; i < len(dirs) && err == nil && ctx.Err() == nil; i++ {
		if i%eachSecond == 0 {
			x.Mail.GiveWay()
			sleep.For(ctx, time.Second)
		}
		err = x.resumeDir(dirs[i])
	}
	return err
}

func (x *Index) resumeDir(dir string) error {
	name, err := x.ownerOf(dir)
	if err != nil {
		return err
	}
	if name == "" {
		return x.FS.RemoveAll(x.FS.PathJoin(x.Dir, dir))
	}
	used, err := x.Mail.Usage(name)
	a := x.begin(name)
	a.weigh()
	a.leastBytes.Store(used.Bytes)
	a.tendWithin(atLeisure(used.Bytes))
	return err
}

// known returns nil for an account that has no index.
func (x *Index) known(name string) *account {
	found, _ := x.accounts.Load(name)
	a, _ := found.(*account)
	return a
}

func (x *Index) begin(name string) *account {
	a, _ := x.accounts.LoadOrStore(name, &account{Index: x, name: name, atDesk: semaphore.NewWeighted(1)})
	return a.(*account)
}

// Changed notes that an account has changed, how many bytes of mail it now has, and whether any has gone. It never waits.
func (x *Index) Changed(name string, bytes int64, dropped bool) {
	a := x.known(name)
	if a == nil {
		return
	}
	grown := bytes - a.leastBytes.Load()
	if grown < 0 {
		a.leastBytes.Store(bytes)
	}
	switch {
	case grown >= max(worthIndexing, bytes/512): // a pass reads all of the account's entries, which should be the lesser part of it
		a.tendWithin(moment)
	case dropped:
		a.tendWithin(soon(bytes))
	default:
		a.tendWithin(day)
	}
}

// Stats describes the indexes. The counters start at zero, and count a message once for each term that is searched for.
type Stats struct {
	Bytes     int64 // on the disk
	Pending   int64 // accounts that are being indexed, or wait for a worker
	RuledOut  int64 // messages that searches did not have to read
	Unindexed int64 // messages that searches found in no index
}

// Stats takes a step for each account that has an index.
func (x *Index) Stats() Stats {
	s := Stats{Bytes: x.stored.Load(), RuledOut: x.skipped.Load(), Unindexed: x.unindexed.Load()}
	for _, a := range x.accounts.Range {
		if a.(*account).pending() {
			s.Pending++
		}
	}
	return s
}
