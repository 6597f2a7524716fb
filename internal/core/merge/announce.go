package merge

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// An import's numbers are the source's, so they keep to no lane, and may go further than a jump does. Home may show them, with
// mail of its own above them, before its peer has them. So the peer is first told which they are, and keeps clear of them.

// Announce comes before each batch of an import, which must wait until the peer has stored it.
func (a *Account) Announce(in *Import) error {
	if a.Vacated() {
		return ErrVacated
	}
	name := a.Ledger.Name(in.Name).Fact
	last, now := name.Arrival, name.Announced
	if now.Validity != in.Validity {
		now = mailbox.Announcement{Validity: in.Validity}
	}
	switch first := last.Validity != in.Validity || last.Source != "" && last.Source != in.Source; {
	case first && now.Jumps == 0:
		now.Through = in.Through
	case !first && in.Next <= last.Next:
		return nil
	}
	if now.Next = max(now.Next, in.Next); now != name.Announced {
		name.Announced, name.Announced.At = now, a.stamp()
		a.recordName(name, ours)
	}
	if in.Begins {
		a.BeginImporting()
	}
	return nil
}

// leftOf returns what remains of an announcement after a batch.
func leftOf(n mailbox.Announcement, in *Import) mailbox.Announcement {
	if n.Validity != in.Validity || in.Through >= in.Next {
		return mailbox.Announcement{}
	}
	return mailbox.Announcement{Validity: n.Validity, Next: n.Next}
}

// ImportMargin is how many more UIDs the source of an import may issue, under the UIDVALIDITY that it shares with us, before it reaches ours.
const ImportMargin = 1 << 16

// passImport puts a folder's next UID above all that an import may have shown on the peer, and that its source may show before the next run.
func (a *Account) passImport(f *ledger.Folder) {
	if f.Name == "" || f.Validity == 0 {
		return
	}
	passImportOf(f, &a.Ledger.Name(f.Name).Fact)
}

// passFormerImport does so for a folder that was imported under another name. The peer may still have it under that, or have given it back.
func (a *Account) passFormerImport(f *ledger.Folder) {
	if f.Fact.Renamed == 0 || f.Validity == 0 {
		return
	}
	for _, name := range a.Ledger.Names() {
		if name.Fact.Arrival.Folder == f.ID() || name.Fact.Highest.Folder == f.ID() {
			passImportOf(f, &name.Fact)
		}
	}
}

func passImportOf(f *ledger.Folder, name *mailbox.Name) {
	if name.Announced.Validity == f.Validity {
		f.Next = max(f.Next, name.Announced.Next.Plus(ImportMargin))
	}
	if name.Arrival.Validity == f.Validity { // the last batch's facts cross ahead of its numbers
		f.Next = max(f.Next, name.Arrival.Next.Plus(ImportMargin))
	}
}

// countJumps is for the folders whose first batch only a lost disk may have had. They jump when they are imported again.
func (a *Account) countJumps(n uint64) {
	for _, name := range a.Ledger.Names() {
		if fact := name.Fact; fact.Announced.Through != 0 {
			fact.Announced.Jumps += uint32(n)
			a.recordName(fact, ours)
		}
	}
}
