package protocol

import "twinbox.dev/twinbox/internal/core/codec"

// A seat lasts as long as the link, and a catch-up gives one to each of some hundred thousand accounts.
// So the seat of an account that has left memory is packed, into a third of the room.

// Rest says that an account has been dropped from memory, and that no call holds it.
func (s *Side) Rest(name string) {
	table := s.tableOf(name).lock()
	defer table.Unlock()
	t := table.seats[name]
	if t == nil || t.attempt > 0 || t.takes || t.ballot == pressed || t.owed != nil || t.verdict != (debt{}) || t.parts != (lap{}) || len(t.heard.early)+len(t.sent.early) > 0 {
		return
	}
	var buf [128]byte
	put(&table.packed, t.name, string(codec.Append(buf[:0], t)))
	delete(table.seats, name)
}

// find returns an account's seat on the link, or nil if it has not been spoken of.
func (s *Side) find(name string) *seat {
	table := s.tableOf(name)
	t := table.seats[name]
	if t != nil {
		return t
	}
	if packed, found := table.packed[name]; found {
		t = &seat{name: name}
		_ = codec.Decode([]byte(packed), t) // it has never left memory
		table.seats[name] = t
		delete(table.packed, name)
	}
	return t
}

// Code implements codec.Record. It has every field that Rest doesn't require to be zero.
func (t *seat) Code(c *codec.Coder) {
	k := &t.kept
	numbers := [...]*uint64{&t.heard.last, &t.sent.last, &t.left, &t.inOrder, &t.term, &t.mark, &t.absorbed, &t.noticed, &t.warned, &t.receipts,
		&t.facts, &t.fresh, &t.safe, &t.acked, &k.numbered, &k.taken, &k.received, &k.rounds, &k.idleIn,
		&t.decided.position, &t.decided.taken, &t.handOver.term, &t.handOver.last.position, &t.handOver.last.taken}
	codec.Int(c, 1, &t.role)
	codec.Int(c, 2, &t.turn)
	codec.Bool(c, 3, &k.spoken)
	codec.Bool(c, 4, &k.settled)
	for i, n := range numbers {
		codec.Int(c, codec.Tag(5+i), n)
	}
	codec.Int(c, 40, &t.ballot)
	codec.Bool(c, 60, &t.together)
	codec.Int(c, 70, &t.reached.received)
	codec.Bool(c, 71, &t.reached.settled)
	codec.Bool(c, 72, &t.reached.torn)
	codec.Int(c, 73, &t.steering)
	codec.Int(c, 74, &t.hinted)
	codec.Int(c, 75, &t.late.before)
	codec.Int(c, 76, &t.late.since)
	codec.Bool(c, 77, &t.parted)
}
