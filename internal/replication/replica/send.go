package replica

import (
	"encoding/binary"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Accounts' messages take three connections, so that neither kind of backlog holds up new work:
//
//	Rounds   new work, short answers, and a little backlog that a client waits for
//	Long     anything longer that is urgent
//	Backlog  the rest
//
// When a client comes for an account whose messages are in the queue for Backlog, they are sent again on a
// faster connection. The receiver puts each account's in order, and drops those that come twice.

// short is the most that a step may send on Rounds.
const short = 32 << 10

// outbox is the messages that an account has sent as backlog, and that may still be queueing.
type outbox struct {
	mu      sync.Mutex
	link    *link
	hurried bool
	frames  []numbered
}

type numbered struct {
	number uint64
	frame  []byte
}

// send sends a step's messages: each early one when its ticket is durable, and the rest when all the account's writes are.
func (l *link) send(a *account, messages []*protocol.Message) {
	if a.Urgent() {
		a.outbox.hurry(l)
	}
	for ; len(messages) > 0 && messages[0].Early; messages = messages[1:] {
		l.sendAfter(store.Ticket(messages[0].Ticket), a, messages[:1])
	}
	if len(messages) > 0 {
		l.sendAfter(a.ticket, a, messages)
	}
}

func (l *link) sendAfter(ticket store.Ticket, a *account, messages []*protocol.Message) {
	if frames := encode(messages); ticket == 0 {
		l.dispatch(a, messages, frames)
	} else {
		l.r.store.After(ticket, func() { l.dispatch(a, messages, frames) })
	}
}

// A frame begins with how far our disk has got, so that the peer can tell an old one.
const positionSize = 8

func encode(messages []*protocol.Message) []numbered {
	frames := make([]numbered, len(messages))
	for i, m := range messages {
		frames[i] = numbered{m.Number, codec.Append(make([]byte, positionSize, 512), m)}
	}
	return frames
}

func (l *link) dispatch(a *account, messages []*protocol.Message, frames []numbered) {
	o, urgent, now := &a.outbox, l.urgentStream(frames), l.r.now()
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, m := range messages {
		binary.BigEndian.PutUint64(frames[i].frame, l.r.store.Seq())
		l.r.side.Sent(l.id, now, m)
		if m.Urgent || o.link == l && o.hurried || !m.AwaitsReply() {
			urgent.Send(frames[i].frame)
			continue
		}
		if l.Backlog.Send(frames[i].frame); o.link != l {
			o.link, o.hurried, o.frames = l, false, nil
		}
		o.frames = append(o.frames, frames[i])
	}
}

func (l *link) urgentStream(frames []numbered) *peer.Stream {
	size := 0
	for _, f := range frames {
		size += len(f.frame)
	}
	if size > short {
		return l.Long
	}
	return l.Rounds
}

func (o *outbox) hurry(l *link) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.link == l {
		stream := l.urgentStream(o.frames)
		for _, f := range o.frames {
			stream.Send(f.frame)
		}
	}
	o.link, o.hurried, o.frames = l, true, nil
}

// taken drops the messages that the peer has received.
func (o *outbox) taken(number uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.frames = slices.DeleteFunc(o.frames, func(f numbered) bool { return f.number <= number })
}

func (o *outbox) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.link, o.frames = nil, nil
}
