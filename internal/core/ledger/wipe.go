package ledger

import "twinbox.dev/twinbox/internal/core/mailbox"

// Wipe drops every fact and view, and leaves no tombstones. The log and the counters stay.
func (l *Ledger) Wipe() {
	for _, m := range l.Recount() {
		l.Forget(m)
	}
	l.folders, l.names, l.chunks = cache[mailbox.FolderID, Folder]{}, cache[string, Name]{}, cache[Place, chunk]{}
	for _, kind := range [...]byte{folderKey, nameKey, EntryKey, modSeqKey, vanishedKey, indexKey, promotionKey} {
		l.scan(l.key(kind), 0, func(key, _ []byte) bool {
			l.kv.Delete(key)
			return true
		})
	}
	l.Touched, l.TreeStale = nil, false
}

// Retries returns the deliveries that are deleted, and remembered in case they are retried, and those of them that last.
func (l *Ledger) Retries() (ids, pinned []mailbox.ID) {
	l.flushMessages()
	l.scan(l.key(MessageKey), 0, func(key, value []byte) bool {
		// A move waits for this scan, and a record that has room for a content id is no tombstone.
		if len(value) > len(mailbox.ContentID{}) {
			return true
		}
		var m Message
		ok := l.decode(key, value, &m)
		if m.Gone && m.Delivered && len(m.Places) == 0 {
			if ids = append(ids, mailbox.ID(key[1:])); m.Pinned {
				pinned = append(pinned, mailbox.ID(key[1:]))
			}
		}
		return ok
	})
	return ids, pinned
}
