package ledger

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A backlog's bodies cross in the order of the sender's disk, with no word of whose they are. To list each as lacking, and to
// cross it off, would cost every account another step on both sides. So such a body is only awaited. The head counts it under the number
// of the catch-up, and once the server has looked for them all, it raises its watermark to that number, for all accounts at once.

// Way is which way bodies cross. A server has a watermark for each.
type Way uint8

// The ways.
const (
	In  Way = iota // from the peer
	Out            // to it
	Ways
)

// Watermarks is the part of a KV that goes when a watermark rises.
type Watermarks interface {
	// Watermark returns the number of the last catch-up of whose bodies none is awaited. It may rise at any moment.
	Watermark(Way) uint64
	// QueueAwaited is Queue, for a catch-up's bodies.
	QueueAwaited(way Way, catchUp uint64, was, now *Due)
	// Await keeps a Manifest for the server to check. The position, in the log, tells it from the account's others.
	Await(catchUp, position uint64, m Manifest)
}

// Awaited counts the bodies that have yet to pass a watermark. Many may have crossed already.
type Awaited struct {
	CatchUp uint64
	Tally
	All         bool   // In: any message's may be among them
	First, Last uint64 // In: the lines of the log at which it began, and last grew
	Safe        uint64 // Out: what Head.Safe then becomes
}

// Code implements codec.Record.
func (w *Awaited) Code(c *codec.Coder) {
	codec.Int(c, 1, &w.CatchUp)
	codec.Nested(c, 2, &w.Tally)
	codec.Bool(c, 3, &w.All)
	codec.Int(c, 4, &w.Safe)
	codec.Int(c, 5, &w.First)
	codec.Int(c, 6, &w.Last)
}

// Missing counts the bodies that this side is not known to have: the lacking, and the awaited.
func (h *Head) Missing() Tally { return h.Lacking.Plus(h.Awaited[In].Tally) }

// PeerMisses is the same for the peer.
func (h *Head) PeerMisses() Tally { return h.PeerLacks.Plus(h.Awaited[Out].Tally) }

// A Manifest names the bodies that one step has come to await. An empty one stands for all of the account's.
type Manifest []byte

const manifestLine = len(mailbox.ContentID{}) + len(mailbox.ID{})

// All visits each body, with its message.
func (m Manifest) All(visit func(mailbox.ContentID, mailbox.ID) bool) {
	for line := range slices.Chunk(m[:len(m)/manifestLine*manifestLine], manifestLine) {
		if !visit(mailbox.ContentID(line), mailbox.ID(line[len(mailbox.ContentID{}):])) {
			return
		}
	}
}

// awaiting is what a ledger has yet to write of all that, and how far HasAllAwaited has got.
type awaiting struct {
	manifest Manifest
	queued   [Ways]awaitedLine
	checked  mailbox.ID // no message before this one awaits a body that isn't here
}

type awaitedLine struct {
	catchUp uint64 // 0 for no line
	due     Due
}

func (line *awaitedLine) orNil() *Due {
	if line.catchUp == 0 {
		return nil
	}
	return new(line.due)
}

func (h *Head) awaitedLine(way Way) awaitedLine {
	w := &h.Awaited[way]
	switch {
	case w.Messages == 0:
		return awaitedLine{}
	case way == In:
		return awaitedLine{w.CatchUp, Due{Lacking: w.Tally, Refilling: h.Refilling}}
	}
	return awaitedLine{w.CatchUp, Due{PeerLacks: w.Tally, Backlog: Backlog{Since: h.Backlog.Since}}}
}

func (l *Ledger) flushAwaited() {
	if len(l.awaiting.manifest) > 0 && l.Awaited[In].Messages > 0 {
		l.kv.Await(l.Awaited[In].CatchUp, l.Seq, l.awaiting.manifest)
	}
	l.awaiting.manifest = nil
	for way := range Ways {
		was, now := l.awaiting.queued[way], l.awaitedLine(way)
		if was != now {
			l.kv.QueueAwaited(way, max(was.catchUp, now.catchUp), was.orNil(), now.orNil())
			l.awaiting.queued[way] = now
		}
	}
}

// PassWatermarks ends the waiting for bodies that have crossed, or else been listed as lacking.
func (l *Ledger) PassWatermarks() {
	for way := range Ways {
		w := l.Awaited[way]
		if w.CatchUp == 0 || w.CatchUp > l.kv.Watermark(way) {
			continue
		}
		l.Awaited[way], l.awaiting.queued[way] = Awaited{}, awaitedLine{}
		l.Safe = max(l.Safe, w.Safe)
		l.Refilling = l.Refilling && (l.Rebuilding || l.Missing().Messages > 0)
	}
}

// await returns the count of the catch-up that is under way.
func (l *Ledger) await(way Way) *Awaited {
	w := &l.Awaited[way]
	if way == In {
		l.awaiting.checked = mailbox.ID{}
	}
	if w.CatchUp == 0 {
		w.CatchUp = l.kv.Watermark(way) + 1
	}
	return w
}

// Await notes a message that the last line of the log has brought, and whose body nobody has looked for.
func (l *Ledger) Await(m *Message) {
	w := l.await(In)
	w.add(m.Size, +1)
	w.First, w.Last = cmp.Or(w.First, l.Seq), l.Seq
	if !w.All {
		m.Awaited = l.Seq
		l.messages.put(m.ID, m)
		l.awaiting.manifest = append(append(l.awaiting.manifest, m.Content[:]...), m.ID[:]...)
	}
}

// AwaitAll is Await for every message that is here, and spares those that follow their lines in a Manifest.
func (l *Ledger) AwaitAll() {
	if l.Messages+l.Handoffs == 0 {
		return
	}
	w := l.await(In)
	w.All, w.Tally, l.awaiting.manifest = true, Tally{l.Messages + l.Handoffs, l.Bytes}, nil
	w.First, w.Last = cmp.Or(w.First, l.Seq), l.Seq
	l.kv.Await(w.CatchUp, 0, nil)
}

// Awaits reports whether a message's body may be awaited.
func (l *Ledger) Awaits(m *Message) bool { return l.Awaited[In].has(m) }

func (w *Awaited) has(m *Message) bool {
	if w.Messages == 0 || m.Gone || m.Lost() {
		return false
	}
	return w.All || m.Awaited >= w.First
}

// unawait takes a message out of the count, if it is known to be in it.
func (l *Ledger) unawait(m *Message) {
	w := &l.Awaited[In]
	if w.All || !l.Awaits(m) {
		return
	}
	m.Awaited = 0
	l.messages.put(m.ID, m)
	w.add(m.Size, -1)
	if w.Messages == 0 {
		*w = Awaited{}
	}
}

// ListAll looks for every message's body, and lists those that are lacking.
func (l *Ledger) ListAll(holds func(mailbox.ContentID) bool) {
	for _, m := range l.MessagesWhere(func(m *Message) bool { return !m.Gone && !holds(m.Content) }) {
		l.Lack(m)
	}
}

// ListAwaited is the same for those that are awaited, and leaves none. It too goes through the whole account.
func (l *Ledger) ListAwaited(holds func(mailbox.ContentID) bool) {
	w := l.Awaited[In]
	if w.Messages == 0 {
		return
	}
	l.Awaited[In] = Awaited{}
	for _, m := range l.MessagesWhere(func(m *Message) bool { return w.has(m) && !holds(m.Content) }) {
		l.Lack(m)
	}
}

// HasAllAwaited is the same search, but writes nothing. It stops at the first body that
// isn't here, or reports that there is more after so many messages. The next call goes on from there.
func (l *Ledger) HasAllAwaited(holds func(mailbox.ContentID) bool, room int) (all, more bool) {
	if l.Awaited[In].Messages == 0 {
		return true, false
	}
	all = true
	l.flushMessages()
	l.scan(l.messageKey(l.awaiting.checked), 0, func(key, value []byte) bool {
		m := l.decodeMessage(key, value)
		l.awaiting.checked, more, room = m.ID, room == 0, room-1
		all = !more && (!l.Awaits(m) || holds(m.Content))
		return all
	})
	return all, more
}

// NotePeerAwaits records how many bodies the peer says that it awaits.
func (l *Ledger) NotePeerAwaits(t Tally) {
	if t.Messages == 0 {
		l.Awaited[Out] = Awaited{}
	} else {
		l.await(Out).Tally = t
	}
}

// ListPeerAwaits counts those as lacking, so that only the peer's word on this account ends that, and no watermark.
func (l *Ledger) ListPeerAwaits() { l.PeerLacks, l.Awaited[Out] = l.PeerMisses(), Awaited{} }

// ForgetPeerMisses is for a machine that has handed over its bodies in another way.
func (l *Ledger) ForgetPeerMisses() { l.PeerLacks, l.Awaited[Out] = Tally{}, Awaited{} }
