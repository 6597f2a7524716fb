package merge

import (
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A COPY makes all of its copies or none (RFC 9051, section 6.4.7), and a large one takes many steps. So it first
// stages them in a batch, where nobody sees them. Then it commits that, and files them a page at a time. If it ends
// early, as in a crash, the account drops a batch that was not committed, and files the rest of one that was.
// Nothing is ever taken back: a client may have seen a copy, and deleted the original.

// ErrBatchGone is for a command whose batch the account has taken over, as it does when it is moved or rebuilt.
var ErrBatchGone = errors.New("the COPY was interrupted")

// Stage adds copies of some entries to a batch, which it begins if id is zero. Their bodies must be here.
func (a *Account) Stage(id *ledger.BatchID, from mailbox.FolderID, entries []mailbox.Entry, name string, quota mailbox.Quota) error {
	to, rights, err := a.Accepts(name, quota, mailbox.Usage{})
	if err != nil {
		return err
	}
	for i := range entries {
		entries[i].Flags = rights.Permitted(entries[i].Flags)
	}
	if err := quota.Check(a.Usage(), ledger.UsageOf(entries)); err != nil {
		return err
	}
	if *id == (ledger.BatchID{}) {
		*id = a.Ledger.NewBatch(a.Self.Epoch, from, to).BatchID
	}
	b := a.Ledger.Batch(*id)
	if b == nil || a.orphan(*b) {
		return ErrBatchGone
	}
	b.To = to // the name may have passed to another folder
	a.Ledger.AddPage(b, entries)
	return nil
}

// FilePage commits a batch, and makes the copies of its next page.
// A DELETE of its folder comes before the COPY if it comes before the commit, and otherwise after all of it.
func (a *Account) FilePage(id ledger.BatchID) (to mailbox.FolderID, sent []Sent, more bool, err error) {
	b := a.Ledger.Batch(id)
	if b == nil || a.orphan(*b) {
		return 0, nil, false, ErrBatchGone
	}
	to = a.successor(b.To)
	if !b.Committed && !b.Deleted && !a.Ledger.Folder(to).Fact.Exists {
		return 0, nil, false, mailbox.ErrNoFolder
	}
	b.Committed = !b.Deleted
	sent, more = a.takePage(b)
	return to, sent, more, nil
}

func (a *Account) takePage(b *ledger.Batch) (sent []Sent, more bool) {
	foreign := b.From == 0 // see Mail
	to := a.successor(b.To)
	more = a.Ledger.TakePage(b, func(id mailbox.ID, e *mailbox.Entry) {
		made := a.create(mailbox.Message{ID: id, Folder: to, Delivered: foreign}, Mail{Content: e.Content, Size: e.Size, Date: e.Date, Flags: e.Flags})
		if sent = append(sent, Sent{e.UID, id}); !foreign {
			a.didCopy(b.From)
			a.Ledger.CountOn(made)
		}
	})
	return sent, more
}

// Abandon leaves what is left of a batch to the account.
func (a *Account) Abandon(id ledger.BatchID) {
	if b := a.Ledger.Batch(id); b != nil {
		b.Abandoned = true
	}
}

func (a *Account) orphan(b ledger.Batch) bool { return b.Abandoned || b.Epoch != a.Self.Epoch }

// Copying reports whether a COPY has made only some of its copies.
func (a *Account) Copying() bool {
	return slices.ContainsFunc(a.Ledger.Batches, func(b ledger.Batch) bool { return b.Committed })
}

// OwesCopies reports whether a COPY has ended half way, so that the account must not be shown yet.
func (a *Account) OwesCopies() bool {
	return slices.ContainsFunc(a.Ledger.Batches, func(b ledger.Batch) bool { return b.Committed && a.orphan(b) })
}

// FinishBatches files or drops a page that no command will, and reports whether any is left. Only records that are trusted may be filed.
func (a *Account) FinishBatches(trusted bool) (more bool) {
	due := func(b ledger.Batch) bool { return a.orphan(b) && (trusted || !b.Committed) }
	if i := slices.IndexFunc(a.Ledger.Batches, due); i >= 0 {
		a.takePage(&a.Ledger.Batches[i])
	}
	return slices.ContainsFunc(a.Ledger.Batches, due)
}
