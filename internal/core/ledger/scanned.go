package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A range's entries are read when it is made or merged, and again when it is shown. So the records of the last few are kept until then.
const maxScanned = 16 << 10

type scanned struct {
	folder  mailbox.FolderID
	records []mailbox.Entry
}

// FindForRange is Find for a range that is about to be put. The caller must not change the entries.
func (ps Pages) FindForRange(f *Folder, uids []mailbox.UID) []mailbox.Entry {
	l := ps.of
	records, kept := l.records().findStored(f, uids), 0
	if l.entries.items == nil && l.Roomy && len(records) > 0 {
		l.scanned = append(l.scanned, scanned{f.ID(), records})
	}
	for i, s := range slices.Backward(l.scanned) {
		if kept += len(s.records); kept > maxScanned {
			l.scanned = slices.Delete(l.scanned, 0, i+1)
			break
		}
	}
	if !f.paged {
		return records
	}
	return ps.showAll(f, slices.Clone(records))
}

// takeScanned is findStored, which spares what FindForRange has kept. That is then used up.
func (ps Pages) takeScanned(f *Folder, uids []mailbox.UID) (found []mailbox.Entry) {
	l := ps.of
	for len(uids) > 0 {
		i := slices.IndexFunc(l.scanned, func(s scanned) bool { return s.spans(Place{f.ID(), uids[0]}) })
		if i < 0 {
			break
		}
		taken, rest := l.scanned[i].records[:0], l.scanned[i].records
		for ; len(rest) > 0 && len(uids) > 0 && rest[0].UID <= uids[0]; rest = rest[1:] {
			if rest[0].UID == uids[0] {
				taken, uids = append(taken, rest[0]), uids[1:]
			}
		}
		if l.scanned[i].records = rest; len(rest) == 0 || len(taken) == 0 {
			l.scanned = slices.Delete(l.scanned, i, i+1)
		}
		if found == nil {
			found = slices.Clip(taken)
		} else {
			found = append(found, taken...)
		}
	}
	if len(uids) == 0 {
		return found
	}
	return append(found, l.records().findStored(f, uids)...)
}

func (s scanned) spans(p Place) bool {
	return s.folder == p.Folder && s.records[0].UID <= p.UID && p.UID <= s.records[len(s.records)-1].UID
}

// forgetScanned comes when a record is written or deleted.
func (ps Pages) forgetScanned(p Place) {
	l := ps.of
	l.scanned = slices.DeleteFunc(l.scanned, func(s scanned) bool { return s.spans(p) })
}
