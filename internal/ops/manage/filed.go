package manage

import (
	"cmp"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A client without MOVE files a message by copying it, and marking the original \Deleted at once. If the copy is deleted in
// its turn, the bin has the message twice. See journal/deleted-mail.md.

const (
	filingTime = time.Minute // from the copy to the mark
	mostCopies = 64          // any more of one message were made on purpose, and would take long to pair
)

// filings maps each deleted message that took part in that to the first of its chain.
type filings map[ledger.Lineage]ledger.Lineage

// first returns what a message has in common with its originals and copies.
func (f filings) first(l ledger.Lineage) ledger.Lineage { return cmp.Or(f[l], l) }

func findFilings(deleted []ledger.Binned) filings {
	copies := map[mailbox.ContentID][]*ledger.Binned{}
	for i, m := range deleted {
		copies[m.Content] = append(copies[m.Content], &deleted[i])
	}
	found := filings{}
	for _, same := range copies {
		if len(same) <= mostCopies {
			found.pair(same)
		}
	}
	return found
}

// pair gives each original one copy at most, so mail that was filed in two folders returns to both.
func (f filings) pair(same []*ledger.Binned) {
	slices.SortFunc(same, func(x, y *ledger.Binned) int { return cmp.Compare(x.Arrived, y.Arrived) })
	var unpaired []*ledger.Binned
	for _, m := range same {
		i := slices.IndexFunc(unpaired, func(original *ledger.Binned) bool { return wasFiledAs(original, m) })
		if i < 0 {
			i = slices.IndexFunc(unpaired, func(original *ledger.Binned) bool { return wasTrashedAs(original, m) })
		}
		if i >= 0 {
			first := f.first(unpaired[i].Lineage())
			f[first], f[m.Lineage()] = first, first
			unpaired = slices.Delete(unpaired, i, i+1)
		}
		unpaired = append(unpaired, m)
	}
}

func wasFiledAs(original, m *ledger.Binned) bool {
	markedAtOnce := m.Arrived < original.Marked && original.Marked-m.Arrived <= mailbox.StampAt(filingTime.Microseconds())
	return markedAtOnce && original.Folder != m.Folder && original.Date == m.Date
}

// wasTrashedAs needs no mark, as some clients copy to Trash only when they expunge.
func wasTrashedAs(original, m *ledger.Binned) bool {
	return m.Use == trash && original.Use != trash && original.Date == m.Date && original.Lineage() != m.Lineage()
}

// others returns the bodies that have no part in any.
func (f filings) others(bodies []mailbox.ContentID) []mailbox.ContentID {
	filed := map[mailbox.ContentID]bool{}
	for l := range f {
		filed[l.Content] = true
	}
	return slices.DeleteFunc(bodies, func(id mailbox.ContentID) bool { return filed[id] })
}
