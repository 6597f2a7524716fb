package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Reference says that a message needs a body.
type Reference struct {
	Content mailbox.ContentID
	Message mailbox.ID
}

// Replace puts a snapshot that has passed its Check in place of all the views, and of each message that it has in the same state,
// unless that is unsent. It leaves the rest to the rules: ours are the messages that are still here, now in no view, and theirs those of
// the snapshot that it has not written. The caller gives those their places, and each folder its name and its high water.
func (l *Ledger) Replace(in *Intake, unsent map[mailbox.ID]bool) (ours, theirs []*Message) {
	l.flushMessages()
	l.dropCaches()
	l.chunks.items, l.bearings = nil, nil
	ours = l.compare(in, unsent)
	l.dropViews()
	l.write(in)
	l.takeCounts(&in.counts)
	for _, m := range ours {
		m.Places = nil
		l.messages.put(m.ID, m)
		l.count(&m.Message, +1)
	}
	slices.SortFunc(in.unusual, func(a, b *Message) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return ours, in.unusual
}

// SetPlaces tells a message where a snapshot's views show it, and with what date.
func (l *Ledger) SetPlaces(m, theirs *Message) {
	m.Places, m.Withdrawn = theirs.Places, m.Withdrawn && len(theirs.Places) == 0
	l.bearings = nil
	if len(theirs.Places) > 0 {
		l.keepDate(m, theirs.Date)
	}
	l.messages.put(m.ID, m)
}

// compare returns our messages that the snapshot's can't simply overwrite. Their namesakes there, and those of doubted facts, become unusual.
func (l *Ledger) compare(in *Intake, unsent map[mailbox.ID]bool) (ours []*Message) {
	var m Message
	for _, kind := range [...]byte{doubtedKey, MessageKey} {
		rest := in.messages
		l.scan(l.key(kind), 0, func(key, value []byte) bool {
			for len(rest) > 0 && bytes.Compare(rest[0].Message[:], key[1:]) < 0 {
				rest = rest[1:]
			}
			l.readMessage(key, value, &m)
			if len(rest) > 0 && rest[0].Message == m.ID && rest[0].value != nil {
				same := kind == MessageKey && plain(&m) && rest[0].Content == m.Content
				if same && !unsent[m.ID] {
					rest[0].linked = true
					return true
				}
				in.contest(key, &rest[0])
			}
			if kind == MessageKey {
				ours = append(ours, new(m))
			}
			return true
		})
	}
	return ours
}

func (in *Intake) contest(key []byte, r *rewritten) {
	m := in.counts.decodeMessage(key, r.value)
	in.counts.count(&m.Message, -1)
	in.unusual, r.value = append(in.unusual, m), nil
}

// dropViews deletes the records of every view, and the index of UIDLs, which is made again when it is needed.
func (l *Ledger) dropViews() {
	l.Pages().dropPages()
	for _, kind := range [...]byte{EntryKey, indexKey, flagPageKey, promotionKey, groupKey, modSeqKey, uidlKey, vanishedKey} {
		l.dropAll(kind)
	}
	l.UIDLsIndexed = false
}

// write stores the entries and the plain messages. It goes in the order of their keys, which costs a store least.
func (l *Ledger) write(in *Intake) {
	for _, r := range in.entries {
		l.writeRun(r)
	}
	references := make([]Reference, 0, len(in.messages))
	for _, m := range in.messages {
		if m.value == nil {
			continue
		}
		l.kv.Set(l.messageKey(m.Message), m.value)
		if !m.linked && m.Content != (mailbox.ContentID{}) {
			references = append(references, m.Reference)
		}
	}
	in.entries, in.messages = nil, nil // the store has its own copy by now
	slices.SortFunc(in.changes, func(a, b change) int {
		return cmp.Or(cmp.Compare(a.folder, b.folder), cmp.Compare(a.modseq, b.modseq), cmp.Compare(a.uid, b.uid))
	})
	for _, c := range in.changes {
		l.kv.Set(l.key(modSeqKey, uint64(c.folder), uint64(c.modseq), uint64(c.uid)), nil)
	}
	l.writeRun(in.vanished)
	l.kv.LinkAll(references)
}

func (l *Ledger) writeRun(r run) {
	for key, value, rest := r.cut(); len(key) > 0; key, value, rest = rest.cut() {
		l.kv.Set(key, value)
	}
}

// takeCounts starts every view afresh, with the counts and bitmaps of another ledger.
func (l *Ledger) takeCounts(from *Ledger) {
	l.Bytes, l.Messages, l.Surcharge, l.Posts, l.Handoffs = from.Bytes, from.Messages, from.Surcharge, 0, 0
	l.Replacements, l.Flagged = l.Replacements || from.Replacements, max(l.Flagged, from.Flagged)
	l.Folders() // which loads those with no name too
	for _, f := range l.folders.items {
		f.Holds, f.Lost = 0, 0
		l.resetView(f)
	}
	for _, id := range from.folders.dirty {
		f, counted := l.Folder(id), from.Folder(id)
		f.Holds, f.Heaviest, f.vanished = counted.Holds, max(f.Heaviest, counted.Heaviest), counted.vanished
		f.Messages, f.Unseen, f.Deleted, f.Size = counted.Messages, counted.Unseen, counted.Deleted, counted.Size
		f.Keywords, f.Digest, f.lately = counted.Keywords, counted.Digest, counted.vanished
		l.PutFolder(f)
	}
	for _, p := range from.chunks.dirty {
		l.chunks.put(p, from.chunks.items[p])
	}
}
