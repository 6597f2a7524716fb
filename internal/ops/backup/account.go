package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/amount"
)

// Account is an account in a backup.
type Account struct {
	Dir string
	// Named and Read name the backup in the record of a restore: see merge.RestoreBatch. Into is the folder for all that comes back, or "".
	Named, Read, Into string
	// Unread says why a part of the backup that may have more of its mail has been left out. The rest can still be restored.
	Unread error
	// run tells this restore from others, and left is how many messages it has yet to bring.
	run  uint64
	left int

	name   string
	parcel *merge.Parcel
	// hidden is the messages that the parcel leaves out, as their bodies were lost. They have no UIDs.
	hidden map[mailbox.FolderID][]mailbox.Entry
	// deleted is the mail that was deleted by then, and under a legal hold. It only supplies bodies that are lost.
	deleted []*ledger.Binned
	// peersDeleted is the same in the other side's off-site copy, if that had changes of its own.
	peersDeleted []*ledger.Binned
	// returned is the bodies that this run has brought back.
	returned map[mailbox.ContentID]bool
	// earlier has the UIDLs of the messages that have been brought back so far, for each body that nothing else uses.
	earlier map[mailbox.ContentID][]string
	bodies  Bodies
	close   func() error
}

// Bodies is where an Account has its messages' bytes.
type Bodies interface {
	Lacks(mailbox.ContentID) (bool, error)
	Read(mailbox.ContentID) (backend.Reader, error)
}

// A Fetcher is Bodies that are far away. It has only those that it has been told to fetch.
type Fetcher interface {
	Fetch(context.Context, []mailbox.ContentID) error
}

// NewAccount returns the account with some key, as the backup at some place has it.
func NewAccount(place, key string, then merge.Restorable, bodies Bodies, close func() error) *Account {
	return &Account{Dir: place, run: rand.Uint64(), name: key, parcel: then.Parcel, hidden: then.Hidden, deleted: then.Deleted, peersDeleted: then.PeersDeleted,
		returned: map[mailbox.ContentID]bool{}, bodies: bodies, close: close}
}

// GiveTo has the mail go to the account with some key, and not to the one that it is from.
func (a *Account) GiveTo(key string) { a.name = key }

// Close closes the backup.
func (a *Account) Close() error { return a.close() }

// OpenAccount opens one, by its key.
func (b *Backup) OpenAccount(name string) (*Account, error) {
	if err := b.unguarded().each(discard); err != nil {
		return nil, err
	}
	c, err := b.contents()
	if err != nil {
		return nil, err
	}
	slips, err := c.store.Slips.Of(name)
	a := NewAccount(b.Dir, name, merge.ReadBackup(c.store.Account(name), slips...), c.bodies, c.Close)
	if err := cmp.Or(err, c.store.Err()); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// unguarded returns the part of a backup whose damage would not show when it is read. Pebble takes a damaged log or manifest for a shorter one.
func (b *Backup) unguarded() *Backup {
	return b.without(func(name string, _ file) bool {
		return !strings.HasPrefix(name, "meta/") || strings.HasSuffix(name, ".sst")
	})
}

func (b *Backup) without(unwanted func(name string, f file) bool) *Backup {
	part := *b
	part.Files = maps.Clone(b.Files)
	maps.DeleteFunc(part.Files, unwanted)
	return &part
}

// Missing is the messages of a folder in the backup that an account no longer has whole.
type Missing struct {
	Folder  string
	To      string // where its deleted mail would return to: another folder, if that name has new guests
	Deleted []mailbox.Entry
	Lost    []mailbox.Entry // these are still in the account, but neither disk has their bytes
	Lacking []mailbox.Entry // more of either kind, whose bytes the backup lacks too, or has damaged
	// Shared is who had which rights to the folder. A restore gives none back, as they may have been revoked since.
	Shared []string

	use string
	was merge.Provenance
}

// Missing compares the account, or only the folders that some patterns take, with its present state. A message counts as present if any
// of the account's has its bytes, so what the user has only moved stays where it is, and a second restore adds nothing.
// But one that an earlier run has brought back stands only for itself, and not for its copies.
// It also returns how many lost bodies this backup knows nothing of.
func (a *Account) Missing(ctx context.Context, server transfer.Client, only ...string) (missing []Missing, unknown int, err error) {
	now, err := server.Inventory(ctx, a.name)
	if err != nil {
		return nil, 0, err
	}
	used, lost, neverSeen := setOf(now.Used), setOf(now.Lacking), setOf(now.Lacking)
	a.noteEarlier(now)
	only = slices.DeleteFunc(slices.Clone(only), func(pattern string) bool { return pattern == "" })
	unmatched := slices.Clone(only)
	wanted := func(f *merge.Packed) bool {
		return len(only) == 0 || slices.ContainsFunc(only, func(pattern string) bool { return a.takes(pattern, f) })
	}
	if err := a.fetch(ctx, wanted, used, now.Lacking); err != nil {
		return nil, 0, err
	}
	var names []string // of the folders that have mail
	for _, f := range a.parcel.Folders {
		entries := slices.Concat(f.Entries, a.hidden[f.ID])
		takes := func(pattern string) bool { return a.takes(pattern, &f) }
		wanted := wanted(&f)
		if len(entries) > 0 {
			names, unmatched = append(names, f.LastName), slices.DeleteFunc(unmatched, takes)
		}
		m := Missing{Folder: f.LastName, use: f.Use, was: a.provenance(f.ID)}
		m.To = now.Shared.Avoid(now.Knows.Wanted(a.Into, f.LastName, now.Alone[f.LastName]), m.was)
		for _, e := range entries {
			delete(neverSeen, e.Content)
			present := used[e.Content]
			if back := a.earlier[e.Content]; back != nil && !lost[e.Content] {
				present = slices.Contains(back, e.Message.UIDL(e.UIDL))
			}
			if present && !lost[e.Content] || !wanted {
				continue
			}
			switch lacks, err := a.bodies.Lacks(e.Content); {
			case lacks, err != nil: // a file that can't be read stops no other
				m.Lacking = append(m.Lacking, e)
			case present:
				m.Lost = append(m.Lost, e)
			default:
				e.Flags = slices.DeleteFunc(slices.Clone(e.Flags), func(flag string) bool { return flag == mailbox.Deleted })
				m.Deleted = append(m.Deleted, e)
			}
		}
		if len(m.Deleted)+len(m.Lost)+len(m.Lacking) > 0 {
			m.Shared, a.left = a.shared(f.ID), a.left+len(m.Deleted)
			missing = append(missing, m)
		}
	}
	missing = append(missing, a.amongDeleted(neverSeen)...)
	if len(names)+len(missing)+len(a.parcel.ScriptSet().Texts) == 0 {
		return nil, 0, fmt.Errorf("%s holds no mail of %s; is it a backup of the pair that had the account then? If the name has been added again since, see --key",
			a.Dir, auth.NameOf(a.name))
	} else if len(unmatched) > 0 {
		return nil, 0, fmt.Errorf("%s has no mail in a folder %q, only in %q", a.Dir, unmatched[0], slices.Sorted(slices.Values(names)))
	}
	return missing, len(neverSeen), nil
}

// provenance returns who could read a folder when the backup was made.
func (a *Account) provenance(folder mailbox.FolderID) merge.Provenance {
	was := merge.Provenance{Folder: folder}
	for _, e := range a.parcel.Access {
		if e.Folder == folder && merge.Reads(e.Rights) {
			was.Readers = append(was.Readers, e.Who)
		}
	}
	return was
}

// fetch tells a Fetcher of the bodies that are lost, and those in some folders that the account may no longer have.
func (a *Account) fetch(ctx context.Context, wanted func(*merge.Packed) bool, used map[mailbox.ContentID]bool, lost []mailbox.ContentID) error {
	far, isFar := a.bodies.(Fetcher)
	if !isFar {
		return nil
	}
	ids := slices.Clone(lost)
	for _, f := range a.parcel.Folders {
		if !wanted(&f) {
			continue
		}
		for _, e := range slices.Concat(f.Entries, a.hidden[f.ID]) {
			if !used[e.Content] || a.earlier[e.Content] != nil {
				ids = append(ids, e.Content)
			}
		}
	}
	return far.Fetch(ctx, ids)
}

// amongDeleted takes out of lost the bodies that the backup has as deleted mail, and returns them.
func (a *Account) amongDeleted(lost map[mailbox.ContentID]bool) []Missing {
	found := Missing{Folder: "deleted mail"}
	for _, m := range a.deleted {
		if !lost[m.Content] {
			continue
		}
		lacks, err := a.bodies.Lacks(m.Content)
		if !lacks && err == nil {
			delete(lost, m.Content)
			found.Lost = append(found.Lost, m.Entry())
		}
	}
	if len(found.Lost) == 0 {
		return nil
	}
	return []Missing{found}
}

// takes reports whether a pattern names a folder, or one above it.
func (a *Account) takes(pattern string, f *merge.Packed) bool {
	within := func(parent string) bool { return strings.HasPrefix(f.LastName, parent+mailbox.Separator) }
	if mailbox.FolderMatches(pattern, f.LastName, f.Use) || within(mailbox.FolderName(pattern)) {
		return true
	}
	return slices.ContainsFunc(a.parcel.Folders, func(parent merge.Packed) bool {
		return strings.EqualFold(parent.Use, pattern) && within(parent.LastName)
	})
}

// noteEarlier leaves out a body that has come back as a message of another backup. That may be any of ours, as it was before or after a move.
func (a *Account) noteEarlier(now transfer.Inventory) {
	a.earlier = map[mailbox.ContentID][]string{}
	unknown := map[mailbox.ContentID][]string{}
	for _, r := range now.Returned {
		a.earlier[r.Content], unknown[r.Content] = r.UIDLs, slices.Clone(r.UIDLs)
	}
	for _, f := range a.parcel.Folders {
		for _, e := range f.Entries {
			if uidls := unknown[e.Content]; len(uidls) > 0 {
				ours := e.Message.UIDL(e.UIDL)
				unknown[e.Content] = slices.DeleteFunc(uidls, func(uidl string) bool { return uidl == ours })
			}
		}
	}
	maps.DeleteFunc(a.earlier, func(id mailbox.ContentID, _ []string) bool { return len(unknown[id]) > 0 })
}

func (a *Account) shared(f mailbox.FolderID) (entries []string) {
	for _, e := range a.parcel.Access {
		if e.Folder == f {
			entries = append(entries, fmt.Sprintf("%s (%v)", cmp.Or(auth.NameOf(e.Who), "anyone"), e.Rights))
		}
	}
	return entries
}

func setOf(ids []mailbox.ContentID) map[mailbox.ContentID]bool {
	set := make(map[mailbox.ContentID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// MissingScripts returns the Sieve scripts that the account has lost since.
func (a *Account) MissingScripts(ctx context.Context, server transfer.Client) (merge.ScriptSet, error) {
	set := a.parcel.ScriptSet()
	if len(set.Texts) == 0 {
		return set, nil
	}
	var now merge.Parcel
	err := server.Pack(ctx, a.name, &now, nil)
	for name := range now.ScriptSet().Texts {
		delete(set.Texts, name)
	}
	return set, err
}

// CheckHeld fails if the other side's copy has deleted mail under a legal hold that the pair lacks. No restore of an account brings that back.
func (a *Account) CheckHeld(ctx context.Context, server transfer.Client) error {
	if len(a.peersDeleted) == 0 {
		return nil
	}
	if held, err := server.Held(ctx, a.name); err != nil || !held {
		return err
	}
	var now merge.Parcel
	if err := server.PackMore(ctx, a.name, transfer.More{Deleted: true}, &now, nil); err != nil {
		return err
	}
	left := map[mailbox.ContentID]bool{}
	for _, m := range a.peersDeleted {
		left[m.Content] = true
	}
	for _, f := range now.Folders {
		for _, e := range f.Entries {
			delete(left, e.Content)
		}
	}
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("the account lacks %s under its legal hold, which only the other side's copy has: before that is pruned, "+
		"restore that side with `twinbox restore server`, on a spare machine if it has been rebuilt", amount.Count(len(left), "deleted message"))
}

// batchSize is how many messages go to the server in one call.
const batchSize = 256

// Supply gives a server the bytes of lost messages, which stay the messages that they were.
func (a *Account) Supply(ctx context.Context, server transfer.Client, entries []mailbox.Entry) error {
	for batch := range slices.Chunk(entries, batchSize) {
		if err := server.Supply(ctx, a.writing(batch)); err != nil {
			return err
		}
	}
	return nil
}

// Return adds a folder's deleted messages as new ones: their old UIDs can't be used again. It returns the folders that the server has chosen.
func (a *Account) Return(ctx context.Context, server transfer.Client, m Missing) (folders []string, _ error) {
	for batch := range slices.Chunk(m.Deleted, batchSize) {
		request := transfer.Append{Account: a.name, Entries: batch, Was: m.was, Into: a.Into, Folder: m.To,
			Batch: merge.RestoreBatch{Backup: a.Named, Read: a.Read, Into: a.Into, Run: a.run, Folder: m.Folder, Use: m.use, Left: a.left - len(batch)}}
		seen := map[mailbox.ContentID]bool{}
		for _, e := range batch {
			if seen[e.Content] {
				continue
			}
			seen[e.Content], request.Except = true, append(request.Except, a.earlier[e.Content]...)
			if !a.returned[e.Content] {
				request.Absent = append(request.Absent, e.Content)
			}
		}
		folder, err := server.Append(ctx, request, a.writing(batch))
		if err != nil {
			return folders, err
		}
		a.left, folders = request.Batch.Left, slices.Compact(append(folders, folder))
		for _, e := range batch {
			a.returned[e.Content], a.earlier[e.Content] = true, append(a.earlier[e.Content], e.Message.UIDL(e.UIDL))
		}
	}
	return folders, nil
}

// writing returns a function that writes the entries' bytes.
func (a *Account) writing(entries []mailbox.Entry) func(*transfer.Writer) error {
	return func(w *transfer.Writer) error {
		for _, e := range entries {
			content, err := a.bodies.Read(e.Content)
			if err == nil {
				err = errors.Join(w.File("message", e.Size, io.NewSectionReader(content, 0, e.Size)), content.Close())
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}
