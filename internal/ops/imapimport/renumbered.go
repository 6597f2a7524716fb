package imapimport

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// After the jump for a lost disk, the source's new mail gets UIDs of ours. While nobody changes its folder here,
// all in it has come from the source, so it can still follow the source once each message is paired with its original.

// renumbered is the mail of such a folder that has UIDs of ours.
type renumbered struct {
	paired map[mailbox.UID]mailbox.Entry // by the source's UID
	gone   []mailbox.Entry               // the source has no message left with these bytes
}

// renumbered pairs that mail with the source's old messages: by its identity, which takes no reading, or else by its bytes.
func (j *job) renumbered(here local, name string, old []mailbox.Entry) (renumbered, error) {
	imported := here.imported()
	if !here.untouched() || len(imported) == len(here.Entries) {
		return renumbered{}, nil
	}
	r := renumbered{paired: map[mailbox.UID]mailbox.Entry{}}
	type looks struct{ date, size int64 }
	alike := map[looks][]mailbox.UID{}
	for _, e := range old {
		if entryAt(imported, e.UID) == nil {
			alike[looks{e.Date, e.Size}] = append(alike[looks{e.Date, e.Size}], e.UID)
		}
	}
	for _, e := range here.Entries[len(imported):] {
		uids := alike[looks{e.Date, e.Size}]
		i := slices.IndexFunc(uids, func(uid mailbox.UID) bool {
			return e.Message == mailbox.ImportedID(name, here.last.Validity, uid, e.Content)
		})
		if i < 0 {
			r.gone = append(r.gone, e)
			continue
		}
		r.paired[uids[i]], uids[i] = e, uids[0]
		alike[looks{e.Date, e.Size}] = uids[1:]
	}
	if len(r.gone) == 0 {
		return r, nil
	}

	unpaired := slices.DeleteFunc(slices.Clone(old), func(e mailbox.Entry) bool {
		_, paired := r.paired[e.UID]
		return paired || entryAt(imported, e.UID) != nil
	})
	if err := j.identify(unpaired); err != nil {
		return renumbered{}, err
	}
	same := map[mailbox.ContentID][]mailbox.UID{}
	for _, e := range unpaired {
		same[e.Content] = append(same[e.Content], e.UID)
	}
	rest := r.gone
	r.gone = nil
	for _, e := range rest {
		if uids := same[e.Content]; len(uids) > 0 {
			r.paired[uids[0]], same[e.Content] = e, uids[1:]
		} else {
			r.gone = append(r.gone, e)
		}
	}
	return r, nil
}

// with returns the entries that have kept the source's UIDs, and the paired ones as if they had.
func (r renumbered) with(imported []mailbox.Entry) []mailbox.Entry {
	all := slices.Clone(imported)
	for uid, e := range r.paired {
		e.UID = uid
		all = append(all, e)
	}
	slices.SortFunc(all, func(x, y mailbox.Entry) int { return byUID(x, y.UID) })
	return all
}

// follow notes how the source has changed that mail.
func (r renumbered) follow(in *merge.Import, old []mailbox.Entry) {
	for _, now := range old {
		if e, paired := r.paired[now.UID]; paired && !slices.Equal(folded(now.Flags), folded(e.Flags)) {
			in.Reflagged = append(in.Reflagged, mailbox.Entry{UID: e.UID, Flags: now.Flags})
		}
	}
	for _, e := range r.gone {
		in.Removed = append(in.Removed, e.UID)
	}
}
