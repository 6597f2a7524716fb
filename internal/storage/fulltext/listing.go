package fulltext

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// A listing says which body each UID of a folder has, so that a search need not read every entry. It is
// used only if its rows add up to the folder's digest, so it relies on no rule about UIDs. It never changes.
type listing struct {
	modSeq mailbox.ModSeq // it reflects all changes up to here
	digest uint64
	rows   []row // by UID
}

type row struct {
	uid    mailbox.UID
	size   uint32
	digest uint64
	key    key
}

func rowOf(e *mailbox.Entry, digest uint64) row {
	return row{e.UID, uint32(e.Size), digest, keyOf(e.Content)}
}

func (l *listing) add(r row) { l.rows, l.digest = append(l.rows, r), l.digest+r.digest }

// pageSize is how many entries are read at once, while the account's deliveries wait.
const pageSize = 2048

var errUnsettled = errors.New("the folder's entries don't add up, or change too fast")

// readEntries lists a folder, and shows visit each entry. It may miss changes that are made meanwhile, which follow will find.
func (a *account) readEntries(id mailbox.FolderID, turn backend.Turn, visit func(*mailbox.Entry)) (*listing, error) {
	fresh := new(listing)
	add := func(e *mailbox.Entry, digest uint64) {
		fresh.add(rowOf(e, digest))
		visit(e)
	}
	err := a.Mail.Browse(a.name, func(l Records) {
		f := l.Folder(id)
		fresh.modSeq, fresh.rows = f.ModSeq, make([]row, 0, f.Messages)
	})
	for next := mailbox.UID(1); next != 0 && err == nil; {
		err = a.Mail.Browse(a.name, func(l Records) { next = l.EntriesFrom(l.Folder(id), next, pageSize, add) })
		err = errors.Join(err, turn.Work())
	}
	return fresh, err
}

// list returns a folder's listing. An earlier one, or else a saved one, usually spares it most of the work.
func (a *account) list(id mailbox.FolderID, earlier *listing) (*listing, error) {
	if earlier == nil {
		earlier = a.savedListing(id)
	}
	if earlier != nil {
		if now, err := a.follow(id, earlier); !errors.Is(err, errUnsettled) {
			return now, err
		}
	}
	fresh, err := a.readEntries(id, backend.Unpaced, func(*mailbox.Entry) {})
	if err != nil {
		return nil, err
	}
	return a.follow(id, fresh)
}

// follow returns a listing with the changes since an earlier one.
func (a *account) follow(id mailbox.FolderID, earlier *listing) (*listing, error) {
	var view mailbox.View
	var changed []row
	outdated := map[mailbox.UID]bool{}
	err := a.Mail.Browse(a.name, func(l Records) {
		f := l.Folder(id)
		view = f.View
		if view.Digest == earlier.digest {
			return
		}
		survey, _ := l.Survey(f, ledger.Survey{Since: earlier.modSeq}, pageSize, pageSize) // if there is more, the digests will differ
		for _, e := range survey.Entries {
			changed, outdated[e.UID] = append(changed, rowOf(&e, l.DigestOf(&e))), true
		}
		for _, uid := range survey.Vanished {
			outdated[uid] = true
		}
	})
	if err != nil || view.Digest == earlier.digest {
		return earlier, err
	}
	now := &listing{modSeq: view.ModSeq, rows: make([]row, 0, len(earlier.rows)+len(changed))}
	for _, r := range earlier.rows {
		for ; len(changed) > 0 && changed[0].uid <= r.uid; changed = changed[1:] {
			now.add(changed[0])
		}
		if !outdated[r.uid] {
			now.add(r)
		}
	}
	for _, r := range changed {
		now.add(r)
	}
	if now.digest != view.Digest {
		return nil, errUnsettled
	}
	return now, nil
}
