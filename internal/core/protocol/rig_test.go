package protocol

import (
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

var timing = Timing{Lease: 2 * time.Second, Wait: 250 * time.Millisecond}

// server is one side with one account, whose disk takes no time. Package sim has the full-size rig.
type server struct {
	*Side
	account   *Account
	kv        *memkv.KV
	frozen    *ledger.Ledger
	self      merge.Self
	now       Moment
	disk      Condition
	id        uint64
	small     bool
	hurried   bool      // its clients have waited too long for a draft
	signals   []*Signal // that it has sent, and that have yet to arrive
	peerWhole bool
	byLog     bool   // it offers no snapshot
	stepped   func() // if set, follows each step

	lingering [][]byte // see Message.Lingers
}

func newServer(side int) *server {
	s := &server{now: time.Second, disk: Condition{Trusted: true},
		self: merge.Self{Side: mailbox.Side(side), Epoch: uint64(side + 1), Base: 1000, Now: time.Unix(1000, 0), Births: merge.Births{Fill: merge.Rebuilt}}}
	s.Side = NewSide(timing, 1, s.now)
	s.kv = new(memkv.KV)
	s.account = Open("u", s.kv, s.self.Base, s.Side)
	return s
}

// step returns what it sends, encoded.
func (s *server) step(do func()) (sent [][]byte) {
	a := s.account
	a.Begin(s.Place("u", s.now), Setting{Self: s.self, Trusted: true, Synced: 1, PeerWhole: s.peerWhole, Small: s.small,
		Snapshots: bySnapshot && !s.byLog, Room: true, Frozen: s.frozen, MaxGathered: 1 << 30})
	do()
	if s.hurried {
		a.urgent, a.draftBegan = true, s.now-s.longestQueue()-1
	}
	rd := a.End()
	a.Committed(&rd, 1)
	if s.stepped != nil {
		s.stepped()
	}
	s.Slips.Drop(rd.Spent)
	s.freeze()
	for _, m := range append(rd.Early, rd.Messages...) {
		s.Sent(s.id, s.now, m)
		frame := codec.Append(nil, m)
		sent, s.lingering = append(sent, s.lingering...), nil
		if m.Lingers(len(frame)) {
			s.lingering = [][]byte{frame}
		} else {
			sent = append(sent, frame)
		}
	}
	if rd.Events.Has(EventUnfinished) {
		sent = append(sent, s.step(func() {})...)
	}
	return sent
}

func (s *server) receive(m *Message) (sent [][]byte) {
	for _, m := range s.Heard(s.id, s.now, m) {
		sent = append(sent, s.step(func() { s.account.Receive(s.id, m) })...)
	}
	return sent
}

// alone ends the link, waits out the silence, and runs a client's call.
func (s *server) alone(call func()) {
	s.Broken(s.id, s.now)
	for !s.Standing(s.now).Alone || s.tables[0].together != nil {
		s.now += timing.Interval()
	}
	s.step(func() { s.account.Admit(&Call{Command: new(Command)}, call) })
}

// connect makes a new link.
func connect(pair [2]*server) {
	for _, s := range pair {
		s.Broken(s.id, s.now)
		s.signals = nil
		s.id = s.Connect(s.now, func(g *Signal) { s.signals = append(s.signals, g) })
		s.Met(s.id, s.now, false)
	}
	signal(pair, 0, 1)
}

// signal delivers the signals of the sides that are listed, and those that they give rise to. It loses the others'.
func signal(pair [2]*server, from ...int) {
	for more := true; more; {
		more = false
		for _, side := range from {
			s, peer := pair[side], pair[1-side]
			for ; len(s.signals) > 0; s.signals, more = s.signals[1:], true {
				_, _ = peer.Hear(peer.id, peer.now, s.signals[0])
			}
		}
	}
	pair[0].signals, pair[1].signals = nil, nil
}

// exchange lets the two talk on a new link, for at most so many messages, and calls heard with each.
func exchange(pair [2]*server, limit int, heard func(side int, data []byte)) {
	exchangeWith(pair, limit, heard, func(*server, int) [][]byte { return nil })
}

// exchangeWith gives each side a turn after each message, and sends what that returns.
func exchangeWith(pair [2]*server, limit int, heard func(side int, data []byte), turn func(s *server, crossed int) [][]byte) {
	connect(pair)
	var queue [2][][]byte
	for side, s := range pair {
		queue[1-side] = s.step(func() { s.account.Want(true) })
	}
	for side, crossed := 0, 0; crossed < limit && len(queue[0])+len(queue[1]) > 0; side = 1 - side {
		if len(queue[side]) == 0 {
			continue
		}
		var m Message
		heard(side, queue[side][0])
		_ = codec.Decode(queue[side][0], &m)
		queue[side], crossed = queue[side][1:], crossed+1
		queue[1-side] = append(queue[1-side], pair[side].receive(&m)...)
		for side, s := range pair {
			queue[1-side] = append(queue[1-side], turn(s, crossed)...)
		}
	}
}
