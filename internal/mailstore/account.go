package mailstore

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// account implements backend.Account, together with its session.
type account struct {
	*replica.Session
	all *Store
}

func nothing() error { return nil }

func (h *account) Tree(ctx context.Context) (tree backend.Tree, err error) {
	err = h.Look(ctx, func() error {
		tree = backend.Tree{}
		for _, f := range h.Rules().Tree() {
			tree.Folders = append(tree.Folders, backend.Folder{ID: f.ID(), Name: f.Name, Use: f.Fact.Use, Named: h.Rules().Named(f)})
		}
		if h.IsGuest() {
			return nil
		}
		tree.Hosts = h.Rules().Invitations()
		for _, n := range h.Rules().Ledger.Names() {
			if n.Fact.Highest.Validity != 0 && h.Rules().Ledger.Lookup(n.Fact.Name) == nil {
				tree.Former = append(tree.Former, n.Fact.Name)
			}
			if n.Fact.Subscribed {
				tree.Subscribed = append(tree.Subscribed, n.Fact.Name)
			}
		}
		return nil
	})
	slices.SortFunc(tree.Folders, func(a, b backend.Folder) int { return cmp.Compare(a.Name, b.Name) })
	return tree, err
}

func (h *account) Create(ctx context.Context, name, use string) error {
	return h.Write(ctx, func() error { return h.Rules().Create(name, use) }, nothing)
}

func (h *account) Delete(ctx context.Context, name string) error {
	return h.Write(replica.Deleting(ctx), func() error { return h.Rules().Delete(name) }, nothing)
}

func (h *account) DeletePart(ctx context.Context, name string, ref backend.Ref, uids []mailbox.UID) error {
	return h.WriteIn(replica.Deleting(ctx), ref, func() error { return h.Rules().DeletePart(name, ref, uids) })
}

func (h *account) CreatePrivate(ctx context.Context, name string) error {
	return h.Write(ctx, func() error { return h.Rules().Recreate(name) }, nothing)
}

func (h *account) Rename(ctx context.Context, from, to string) error {
	return h.Write(ctx, func() error {
		if from == mailbox.Inbox { // which moves its mail
			if err := h.MayMove(backend.Ref{Folder: mailbox.InboxID}, nil); err != nil {
				return err
			}
		}
		return h.Rules().Rename(from, to)
	}, nothing)
}

func (h *account) RenameWith(ctx context.Context, from, to string, children map[string]bool) error {
	return h.Write(ctx, func() error { return h.Rules().RenameWith(from, to, children) }, nothing)
}

func (h *account) Subscribe(ctx context.Context, name string, on bool) error {
	return h.Write(ctx, func() error { return h.Rules().Subscribe(name, on) }, nothing)
}

func (h *account) Usage(ctx context.Context) (used mailbox.Usage, err error) {
	err = h.Look(ctx, func() error {
		used = h.Rules().Usage()
		return nil
	})
	return used, err
}

func (h *account) statusOf(f *ledger.Folder) backend.Status {
	return backend.Status{Ref: f.Ref(), ShownID: h.Rules().ShownID(f), Next: f.Next, ModSeq: f.ModSeq,
		Messages: f.Messages, Unseen: f.Unseen, Deleted: f.Deleted, Size: f.Size, Keywords: f.Keywords, Heaviest: f.Heaviest, Rights: h.Rules().Rights(f.ID())}
}

// named and selected run look on a folder that may be shown.
func (h *account) named(ctx context.Context, name string, look func(*ledger.Folder)) error {
	return h.inFolder(ctx, func() (*ledger.Folder, error) { return h.Rules().OpenName(name) }, look)
}

func (h *account) selected(ctx context.Context, ref backend.Ref, look func(*ledger.Folder)) error {
	return h.inFolder(ctx, func() (*ledger.Folder, error) { return h.Rules().Open(ref) }, func(f *ledger.Folder) {
		if !h.IsGuest() { // who may be told its rights
			h.Sees(f, math.MaxInt64)
		}
		look(f)
	})
}

func (h *account) inFolder(ctx context.Context, open func() (*ledger.Folder, error), look func(*ledger.Folder)) error {
	return h.Look(ctx, func() error {
		f, err := open()
		if err == nil {
			look(f)
		}
		return err
	})
}

func (h *account) Status(ctx context.Context, name string) (status backend.Status, err error) {
	err = h.named(ctx, name, func(f *ledger.Folder) { status = h.statusOf(f) })
	return status, err
}

func (h *account) Statuses(ctx context.Context, names []string) (all map[string]backend.Status, err error) {
	err = h.Look(ctx, func() error {
		all = map[string]backend.Status{}
		for _, name := range names {
			if f, err := h.Rules().OpenName(name); err == nil {
				all[name] = h.statusOf(f)
			}
		}
		return nil
	})
	return all, err
}

func (h *account) Select(ctx context.Context, name string) (status backend.Status, index backend.Index, err error) {
	err = h.named(ctx, name, func(f *ledger.Folder) { status, index = h.statusOf(f), h.indexOf(f) })
	return status, index, err
}

func (h *account) indexOf(f *ledger.Folder) backend.Index {
	sets := h.Rules().Ledger.Index(f)
	return backend.Index{All: sets[ledger.All], Unseen: sets[ledger.Unseen], Apart: f.Served != 0}
}

// surveyStep is how many changes a look goes through, while the account's other clients wait.
const surveyStep = 16 << 10

func (h *account) Changes(ctx context.Context, ref backend.Ref, since mailbox.ModSeq, most int) (c backend.Changes, err error) {
	for survey, done := (ledger.Survey{Since: since}), false; !done && err == nil; {
		shown := survey
		err = h.selected(ctx, ref, func(f *ledger.Folder) {
			if survey, done = h.Rules().Ledger.Survey(f, shown, surveyStep, most); !done {
				h.Sees(f, 0) // the last look waits for all that these have found
				return
			}
			if c = (backend.Changes{Status: h.statusOf(f), Entries: survey.Entries, Unread: survey.Unread, Apart: f.Served != 0}); since < f.Horizon {
				c.Present = h.Rules().Ledger.Index(f)[ledger.All]
			} else {
				c.Vanished = survey.Vanished
			}
			c.QuickFlags, c.QuickMarks = h.Rules().Ranger().RangesAreQuick(f)
		})
	}
	return c, err
}

func (h *account) Deleted(ctx context.Context, ref backend.Ref) (uids *roaring.Bitmap, err error) {
	err = h.selected(ctx, ref, func(f *ledger.Folder) { uids = h.Rules().Ledger.Index(f)[ledger.Deleted] })
	return uids, err
}

func (h *account) Unseen(ctx context.Context, ref backend.Ref) (index backend.Index, err error) {
	err = h.selected(ctx, ref, func(f *ledger.Folder) { index = h.indexOf(f) })
	return index, err
}

func (h *account) Entries(ctx context.Context, ref backend.Ref, uids []mailbox.UID) (entries []mailbox.Entry, err error) {
	err = h.selected(ctx, ref, func(f *ledger.Folder) {
		if backend.ReadsOnlyFlags(ctx) {
			entries = h.Rules().ResolveFlags(f, uids)
		} else {
			entries = h.Rules().Resolve(f, uids)
		}
		if len(entries) != len(uids) { // it shows that some have gone
			return
		}
		var newest mailbox.ModSeq
		for i := range entries {
			newest = max(newest, entries[i].ModSeq)
		}
		// If the peer holds the same, or has been warned of it, there is nothing to wait for. Or each part of a long FETCH would cost the leader a round trip.
		if h.Sees(f, newest); newest <= f.Agreed.ModSeq {
			h.Rules().Saw = 0
		}
	})
	return entries, err
}

func (h *account) Displaced(ctx context.Context, ref backend.Ref, uids []mailbox.UID) (found []mailbox.Withdrawal, err error) {
	err = h.selected(ctx, ref, func(f *ledger.Folder) { found = h.Rules().Displaced(f, uids) })
	return found, err
}

func (h *account) HiddenDeleted(ctx context.Context, ref backend.Ref) (found []mailbox.Withdrawal, err error) {
	err = h.selected(ctx, ref, func(f *ledger.Folder) { found = h.Rules().HiddenDeleted(f) })
	return found, err
}

func (h *account) Expunge(ctx context.Context, ref backend.Ref, uids []mailbox.UID) error {
	return h.WriteIn(replica.Deleting(ctx), ref, func() error { return h.Rules().Expunge(ref, uids) })
}

func (h *account) Remove(ctx context.Context, ref backend.Ref, uids []mailbox.UID) error {
	return h.WriteIn(replica.Deleting(ctx), ref, func() error { return h.Rules().Remove(ref, uids) })
}

func (h *account) Copy(ctx context.Context, ref backend.Ref, uids []mailbox.UID, to string, quota mailbox.Quota) (backend.Placed, error) {
	return h.Place(replica.Filing(ctx, to), func() (mailbox.FolderID, []merge.Sent, error) { return h.Rules().Copy(ref, uids, to, quota) })
}
