package fulltext

import (
	"context"
	"math"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// The indexes share a disk with the metadata, and mail is refused if that fills up. So they stop
// growing once they take as much as is left free, and some are deleted if they take twice that.

func (x *Index) free() int64 {
	usage, err := x.FS.GetDiskUsage(x.FS.PathDir(x.Dir))
	if err != nil {
		return math.MaxInt64 / 2 // a file system that can't tell still refuses a write when it is full
	}
	return int64(usage.AvailBytes)
}

func (x *Index) crowded() bool { return x.stored.Load() >= x.free() || x.Mail.Crowded() }

// excess returns how many bytes must go. Each is then free, and so counts three times.
func (x *Index) excess() int64 { return (x.stored.Load() - 2*x.free()) / 3 }

// weigh counts the account's files.
func (a *account) weigh() {
	var size int64
	names, _ := a.FS.List(a.path()) // it may have none
	for _, name := range names {
		if info, err := a.FS.Stat(a.path(name)); err == nil {
			size += info.Size()
		}
	}
	a.stored.Add(size - a.size.Swap(size))
}

// watchRoom queues enough accounts to end any excess. Their passes delete their indexes.
func (x *Index) watchRoom(ctx context.Context) {
	for sleep.For(ctx, retryAfter) {
		if x.stored.Load() == 0 {
			continue
		}
		excess := x.excess()
		if excess > 0 {
			x.Log.Warn("the data folder's disk is filling up, so search indexes are deleted, and searches get slower: add space", "folder", x.Dir)
		}
		for _, each := range x.accounts.Range {
			if excess <= 0 {
				break
			}
			a := each.(*account)
			a.hurry()
			excess -= a.size.Load()
		}
	}
}
