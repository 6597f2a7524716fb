package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

// followedFile, in the data folder, remembers about how far the off-site copy has got, so that a restart doesn't silence the alert.
// Until a first copy is finished it has no time. Once the follower has been stopped for good it has unfollowed.
const followedFile, unfollowed = "offsite", "retired"

var errNotToFollow = errors.New("its data folder is empty, old or being rebuilt, or it is out of service")

type followed struct {
	calls   sync.RWMutex // held for reading by each
	begun   atomic.Bool  // a follower has asked for a copy
	until   atomic.Pointer[time.Time]
	trouble atomic.Pointer[CopyTrouble]

	loans body.Loans

	saving sync.Mutex
	path   string
	saved  time.Time
	ended  bool // the operator has said so
}

func (n *Node) readFollowed(data string) {
	n.followed.path = n.fs.PathJoin(data, followedFile)
	text, _, _ := disk.GleanFile(n.fs, n.followed.path) // without it, nobody is known to follow
	n.followed.ended = string(text) == unfollowed
	n.followed.begun.Store(len(text) > 0 && !n.followed.ended)
	until, err := time.Parse(time.RFC3339, string(text))
	if err == nil {
		n.followed.until.Store(&until)
	}
}

// CopiedUntil returns the moment up to which an off-site copy has this side's mail, or nil if there is none.
func (n *Node) CopiedUntil() *time.Time { return n.followed.until.Load() }

// AwaitsFirstCopy reports whether a follower has called, and has yet to finish a copy of this side.
func (n *Node) AwaitsFirstCopy() bool { return n.followed.begun.Load() && n.CopiedUntil() == nil }

// CopyTrouble is what only the follower knows of that copy.
type CopyTrouble struct {
	UpkeepFails bool // it can't be pruned, or its locks renewed
	LacksPeer   bool // the other side is not being copied, and may never have heard of a follower
	// DamagedUntil is the last time in its history that needs something damaged or missing, or zero.
	DamagedUntil time.Time
}

// CopyTrouble returns the follower's last word.
func (n *Node) CopyTrouble() CopyTrouble { return *cmp.Or(n.followed.trouble.Load(), &CopyTrouble{}) }

// A Feed is what a node gives the follower that keeps an off-site copy. It holds up no mail, and collection only by Reserve.
type Feed struct{ n *Node }

// Feed keeps the node open during use.
func (n *Node) Feed(use func(Feed) error) error {
	n.followed.calls.RLock()
	defer n.followed.calls.RUnlock()
	if err := n.store.Err(); err != nil {
		return err
	}
	return use(Feed{n})
}

// Begun comes with each request for a copy, so that a first one which never ends is noticed.
func (f Feed) Begun() { f.begin(true) }

// IsFollowed reports whether a follower is expected.
func (f Feed) IsFollowed() bool { return f.n.followed.begun.Load() }

// PeerIsFollowed has this side expect that follower too, or two new disks would forget it. It undoes no `backup --unfollow`.
func (f Feed) PeerIsFollowed() { f.begin(false) }

func (f Feed) begin(hasCalled bool) {
	w := &f.n.followed
	w.saving.Lock()
	defer w.saving.Unlock()
	if (hasCalled || !w.ended) && !w.begun.Swap(true) {
		_ = disk.ReplaceFile(f.n.fs, w.path, "begun") // a full disk must not stop the copy
	}
}

// Copied sets CopiedUntil and CopyTrouble.
func (f Feed) Copied(until *time.Time, trouble CopyTrouble) error {
	w := &f.n.followed
	w.saving.Lock()
	defer w.saving.Unlock()
	w.begun.Store(until != nil)
	w.until.Store(until)
	w.trouble.Store(&trouble)
	switch {
	case until == nil:
		w.saved, w.ended = time.Time{}, true
		return disk.ReplaceFile(f.n.fs, w.path, unfollowed)
	case time.Since(w.saved) < time.Minute:
		return nil
	}
	w.saved = time.Now()
	return disk.ReplaceFile(f.n.fs, w.path, until.Format(time.RFC3339))
}

// Changes is snapshot.Source.Changes, unless this disk can't stand for its side.
func (f Feed) Changes(ctx context.Context, since snapshot.Cursor) ([]snapshot.Part, snapshot.Cursor, error) {
	if err := f.check(ctx); err != nil {
		return nil, since, err
	}
	replica.AwaitSlips(ctx, f.n.Replica) // or the point would lack the mail, as it has only the bodies that accounts use
	parts, next, err := f.n.store.Parts().Changes(since)
	return parts, next, cmp.Or(err, f.check(ctx))
}

func (f Feed) check(ctx context.Context) error {
	if f.n.Filling(ctx) == Unfilled { // the follower has the bodies that a rebuild awaits, or asks the peer
		return errNotToFollow
	}
	return nil
}

// Pair returns the id of the pair, unless this disk can't stand for its side.
func (f Feed) Pair(ctx context.Context) (uint64, error) {
	err := f.check(ctx)
	return f.n.Disk().Pair, err
}

// Base is snapshot.Source.Base.
func (f Feed) Base(ctx context.Context, visit func(snapshot.Part, meta.Span) error) error {
	return f.n.store.Parts().Base(ctx, visit)
}

// Label is store.Store.Label.
func (f Feed) Label() string { return f.n.store.Label() }

// InDiskOrder returns up to so many bodies from a place onwards. Some may be out of use.
func (f Feed) InDiskOrder(ctx context.Context, from segment.Location, most int) (page []body.Placed, _ error) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	err := f.n.bodies.InDiskOrder(ctx, from, most, func(some []body.Placed) {
		if page == nil {
			page = some
			enough()
		}
	})
	if page != nil {
		return page, nil
	}
	return nil, err
}

// Reserve keeps some bodies for a while, even if their messages are deleted.
func (f Feed) Reserve(ids []mailbox.ContentID, while time.Duration) {
	f.n.followed.loans.Lend(f.n.bodies, ids, while)
}

// A RecordSink takes bodies' records, several at once.
type RecordSink interface {
	Unhurried() bool
	Small(record []byte) error
	Large(record *io.SectionReader) error
}

// Records passes on those of some bodies that are sound here. Of the others it returns those that a message uses.
func (f Feed) Records(ctx context.Context, ids []mailbox.ContentID, to RecordSink) (lacking []mailbox.ContentID, err error) {
	var mu sync.Mutex
	err = bodysync.Ferry{Bodies: f.n.bodies, Unhurried: to.Unhurried()}.Read(ctx, ids, func(records []body.Loaded) (err error) {
		for i := 0; i < len(records) && err == nil; i++ {
			err = to.Small(records[i].Bytes)
		}
		return err
	}, func(id mailbox.ContentID) error {
		lacks, err := f.passOne(id, to)
		if lacks {
			mu.Lock()
			defer mu.Unlock()
			lacking = append(lacking, id)
		}
		return err
	})
	return lacking, err
}

func (f Feed) passOne(id mailbox.ContentID, to RecordSink) (lacks bool, passErr error) {
	err := f.n.bodies.Load(id, func(record []byte) { passErr = to.Small(record) })
	if errors.Is(err, body.ErrLarge) {
		var large *body.Record
		if large, err = f.n.bodies.Export(id); err == nil {
			passErr = errors.Join(to.Large(large.SectionReader), large.Close())
		}
	}
	if body.Absent(err) {
		owners, err := f.n.bodies.Owners(id)
		return len(owners) > 0, err
	}
	return false, cmp.Or(err, passErr)
}
