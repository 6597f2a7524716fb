package ledger

import (
	"bytes"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A lookup goes through all of Pebble's levels, and costs as much as passing a dozen neighbours. So where the messages that
// are wanted are a good part of the account, one pass finds them all, and shows which are not there. See journal/a-backlog-is-read-once.md.
const passedPerLookup = 12

// LoadMessages prepares for the use of n messages, one by one. If they are many, it reads them all at once. Any may be unknown.
func (l *Ledger) LoadMessages(n int, idOf func(i int) mailbox.ID) {
	p := Preload{l}
	if !p.Passes(n) && (n <= fewRecords || !l.Roomy) {
		return
	}
	ids := make([]mailbox.ID, 0, n)
	for i := range n {
		if id := idOf(i); id != (mailbox.ID{}) {
			if _, cached := l.messages.find(id); !cached {
				ids = append(ids, id)
			}
		}
	}
	slices.SortFunc(ids, func(x, y mailbox.ID) int { return bytes.Compare(x[:], y[:]) })
	if ids = slices.Compact(ids); p.Passes(len(ids)) {
		ids = p.pass(ids)
	}
	if len(ids) > fewRecords && l.Roomy {
		p.lookUp(ids)
	}
}

// Preload fills a ledger's caches. That changes nothing but what later reads cost.
type Preload struct{ Of *Ledger }

// Passes reports whether so many messages would be read in one pass.
func (p Preload) Passes(n int) bool {
	return n > fewInAJoin && p.Of.Messages <= int64(n)*passedPerLookup
}

// pass takes identities in order. It returns those that it has given up on, as tombstones are in no count.
func (p Preload) pass(ids []mailbox.ID) (rest []mailbox.ID) {
	l, room := p.Of, 2*passedPerLookup*len(ids)
	if l.messages.items == nil {
		l.messages.items = make(map[mailbox.ID]*Message, len(ids))
	}
	l.scan(l.messageKey(ids[0]), 0, func(key, value []byte) bool {
		for ; len(ids) > 0 && bytes.Compare(ids[0][:], key[1:]) < 0; ids = ids[1:] {
			l.messages.keep(ids[0], nil)
		}
		if len(ids) > 0 && bytes.Equal(ids[0][:], key[1:]) {
			l.messages.keep(ids[0], l.decodeMessage(key, value))
			ids = ids[1:]
		}
		room--
		return len(ids) > 0 && room > 0
	})
	if room == 0 {
		return ids
	}
	for _, id := range ids {
		l.messages.keep(id, nil)
	}
	return nil
}

func (p Preload) lookUp(ids []mailbox.ID) {
	const size = 1 + len(mailbox.ID{})
	l, keys, all := p.Of, make([][]byte, len(ids)), make([]byte, 0, len(ids)*size)
	for i, id := range ids {
		all = append(all, l.messageKey(id)...)
		keys[i] = all[len(all)-size:]
	}
	for i, value := range l.kv.GetAll(keys) {
		var m *Message
		if value != nil {
			m = l.decodeMessage(keys[i], value)
		}
		l.messages.keep(ids[i], m)
	}
}

// Each visits some messages once, in any order, with nil for one that is unknown. It reorders the slice.
// However many they are, it keeps in memory only a page, and those that were there before.
func (p Preload) Each(ids []mailbox.ID, visit func(*Message)) {
	const pageSize = 1024
	l := p.Of
	slices.SortFunc(ids, func(x, y mailbox.ID) int { return bytes.Compare(x[:], y[:]) })
	for page := range slices.Chunk(slices.Compact(ids), pageSize) {
		var unread []mailbox.ID
		if len(ids) > pageSize {
			unread = slices.DeleteFunc(slices.Clone(page), func(id mailbox.ID) bool {
				_, cached := l.messages.find(id)
				return cached
			})
			p.lookUp(unread)
		}
		for _, id := range page {
			visit(l.Message(id))
		}
		if len(unread) > 0 {
			l.flushMessages()
		}
		for _, id := range unread {
			l.messages.letGo(id)
		}
	}
}

// Backlog is for a join, which reads the log and its messages three times: to send, to number and to trim it.
func (p Preload) Backlog() {
	if l := p.Of; l.Seq > l.Covered && l.Seq-l.Covered <= joinLines {
		p.log()
		l.LoadMessages(len(l.tail), func(i int) mailbox.ID { return l.tail[i].Message })
	}
}

// log reads all of it into the tail.
func (p Preload) log() {
	l := p.Of
	if len(l.tail) > 0 && l.tail[0].Before() <= l.Covered {
		return
	}
	l.writeLines()
	l.tail = make([]Change, 0, l.Seq-l.Covered)
	l.readLog(l.Covered, func(ch *Change) bool {
		l.tail = append(l.tail, *ch)
		return ch.Seq < l.Seq
	})
}
