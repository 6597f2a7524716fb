package ledger

import (
	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// DigestOf returns what an entry adds to its folder's Digest.
func (l *Ledger) DigestOf(e *mailbox.Entry) uint64 { return l.digest(e) }

// EntriesFrom visits up to so many entries, with their digests. It returns the UID to go on from, or 0 at the end.
func (l *Ledger) EntriesFrom(f *Folder, first mailbox.UID, most int, visit func(e *mailbox.Entry, digest uint64)) (next mailbox.UID) {
	var e mailbox.Entry
	l.scan(l.entryKey(f, first), 1, func(key, value []byte) bool {
		if most == 0 {
			next = mailbox.UID(part(key, 1))
			return false
		}
		e, most = mailbox.Entry{}, most-1
		sound := l.decode(key, value, &e)
		if sound {
			digest := xxhash.Sum64(value)
			if l.Pages().page(f, e.UID).show(&e) {
				digest = l.digest(&e)
			}
			visit(&e, digest)
		}
		return sound
	})
	return next
}

// TakeDropped reports whether any message has let go of its body since the last call. The totals can't tell, if more mail has come.
func (l *Ledger) TakeDropped() (dropped bool) {
	dropped, l.dropped = l.dropped, false
	return dropped
}
