package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Most messages' UIDL is their identity. The live ones that store another have an index. Few accounts
// ever need that, so it is made at the first question, in one reading of the messages, and kept from then on.

type bearers []mailbox.ID

func (b *bearers) Code(c *codec.Coder) { codec.List(c, 1, (*[]mailbox.ID)(b)) }

// WithStoredUIDL returns the live messages whose facts have a UIDL.
func (l *Ledger) WithStoredUIDL(uidl string) (messages []*Message) {
	if !l.UIDLsIndexed {
		l.indexUIDLs()
	}
	var ids bearers
	l.get(l.uidlKey(uidl), &ids)
	for _, id := range ids {
		messages = append(messages, l.Message(id))
	}
	return messages
}

func (l *Ledger) indexUIDLs() {
	l.UIDLsIndexed = true
	l.flushMessages()
	l.scan(l.key(MessageKey), 0, func(key, value []byte) bool {
		m := l.decodeMessage(key, value)
		l.reindexUIDL(m.ID, "", m.UIDL)
		return true
	})
}

// reindexUIDL follows a change of a message's stored UIDL. A tombstone has none.
func (l *Ledger) reindexUIDL(id mailbox.ID, was, now string) {
	if !l.UIDLsIndexed || was == now {
		return
	}
	for _, uidl := range [...]string{was, now} {
		if uidl == "" {
			continue
		}
		var ids bearers
		l.get(l.uidlKey(uidl), &ids)
		ids = slices.DeleteFunc(ids, func(other mailbox.ID) bool { return other == id })
		if uidl == now {
			ids = append(ids, id)
		}
		if len(ids) == 0 {
			l.kv.Delete(l.uidlKey(uidl))
		} else {
			l.set(l.uidlKey(uidl), &ids)
		}
	}
}

func (l *Ledger) uidlKey(uidl string) []byte {
	l.keyBuf = append(l.key(uidlKey), uidl...)
	return l.keyBuf
}
