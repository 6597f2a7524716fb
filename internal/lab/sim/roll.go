package sim

import "twinbox.dev/twinbox/internal/core/protocol"

// callRoll reads the queue of a side whose link has come up, and sends its roll, in pages of one or two accounts.
func (e *end) callRoll(s *server) {
	if !protocol.NeedsQueue(&s.disk) {
		return
	}
	queue := new(protocol.Queue)
	for _, acc := range e.w.accounts {
		if s.kvs[acc.index].Queued() {
			queue.Add(acc.name)
		}
	}
	roll, size := s.KnowQueue(e.id, s.moment(), &s.disk, queue), 1+int(e.number%2)
	if e.w.seed%23 == 22 { // as with a peer of 1.2.0, or a long roll on a narrow link
		return
	}
	for page := roll.Next(size); page != nil; page = roll.Next(size) {
		e.send(frame{page: page})
	}
}

func (e *end) hearRoll(s *server, page *protocol.RollPage) {
	s.log("hears a page of the roll, %+v", *page)
	e.w.stats["pages_of_rolls"]++
	if err := s.HearRoll(e.id, s.moment(), &s.disk, page); err != nil {
		e.w.fail(Records, "a page of the peer's roll: %v", err)
	}
}
