package replica

import (
	"sync"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// A verdict or report on a huge folder can take longer to cross than other accounts'
// clients may wait, and they would end each link before it had. So a long message takes
// a stream of its own, and a notice keeps its place among the account's messages.
const (
	longMessage = 64 << 10
	maxDetoured = 4096
)

// detour is the long messages that are on their way, and those that must not overtake them.
type detour struct {
	queue chan detoured

	mu      sync.Mutex
	waiting map[string]int // how many of each account's are in the queue
}

type detoured struct {
	*protocol.Message
	notice bool
}

// noticeOf returns a frame with no position, which says only whose turn it is.
func noticeOf(account string) []byte {
	return codec.Append(make([]byte, 8), &protocol.Message{Account: account})
}

// divert reports whether a message has to take the detour, and if so queues it.
func (l *link) divert(m *protocol.Message, notice bool) bool {
	d := &l.detour
	d.mu.Lock()
	diverted := notice || d.waiting[m.Account] > 0
	if diverted {
		d.waiting[m.Account]++
	}
	d.mu.Unlock()
	if diverted {
		select {
		case d.queue <- detoured{m, notice}:
		case <-l.Done():
		}
	}
	return diverted
}

// receiveLong hands on what took the detour, in order.
func (l *link) receiveLong() (err error) {
	d := &l.detour
	for {
		var next detoured
		select {
		case next = <-d.queue:
		case <-l.Done():
			return l.Err()
		}
		name := next.Account
		if next.notice {
			if next.Message, _, err = l.read(l.Long); err != nil {
				return err
			}
		}
		l.serve([]*account{l.post(next.Message)})
		d.mu.Lock()
		if d.waiting[name]--; d.waiting[name] == 0 {
			delete(d.waiting, name)
		}
		d.mu.Unlock()
	}
}
