package lmtp

import (
	"errors"
	"io"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/frontend/backend"
)

var (
	errCutOff = errors.New("the client broke off the message")
	errTooBig = errors.New("the message is too large")
)

// accept stores a message, and answers for each recipient in order (RFC 2033, section 4.2).
// The message's reader fails only with errCutOff.
func (s *session) accept(message io.Reader) {
	tx := s.tx
	s.tx = nil
	r := &limitedReader{r: message, left: s.server.opts.MaxMessageSize}
	stored := withReturnPath(tx.sender, r)
	body, err := s.server.opts.Store.Receive(s.server.aborted, stored)
	stored.release()
	if err != nil {
		s.refuseAll(tx, r, err)
		return
	}
	results := s.server.deliver(tx, body)
	body.Release()
	refused := 0
	for i, err := range results {
		if err != nil {
			refused++
			s.server.quiet.Do(func() {
				s.server.opts.Log.Warn("deferred a delivery", "account", tx.recipients[i].account.Name, "error", err)
			})
		}
		s.answer(s.server.outcome(err))
	}
	// Don't let these wait for a transaction that is pipelined behind this one.
	s.flush()
	s.server.count(r, refused)
}

func (s *Server) count(r *limitedReader, refused int) {
	if s.opts.Answered != nil {
		s.opts.Answered(time.Since(r.ended), refused)
	}
}

// refuseAll reads the rest of a message that can't be stored, so that it isn't taken for commands.
func (s *session) refuseAll(tx *transaction, r *limitedReader, why error) {
	if r.err == nil {
		_, r.err = io.Copy(io.Discard, r.r)
		r.ended = time.Now()
	}
	if r.err == errCutOff {
		return
	}
	if r.left < 0 {
		why = errTooBig
	}
	s.server.quiet.Do(func() { s.server.opts.Log.Warn("refused a message", "recipients", len(tx.recipients), "error", why) })
	for range tx.recipients {
		s.answer(outcome(why))
	}
	s.server.count(r, len(tx.recipients))
}

// deliver returns each recipient's result. They all wait for the disks together. An account
// that is named twice files its deliveries in order, so that chance decides nothing.
func (s *Server) deliver(tx *transaction, body backend.Body) []error {
	results, began := make([]error, len(tx.recipients)), time.Now()
	deliverTo := func(i int, filed func()) {
		r := tx.recipients[i]
		results[i] = s.opts.Store.Deliver(s.aborted, backend.Delivery{
			Account: r.account.Key(), Detail: r.detail, Sender: tx.sender, Body: body, Quota: r.account.Limit(s.opts.MaxAccountMessages),
			Began: began, Filed: filed,
		})
	}
	if len(results) == 1 { // the usual case, which needs no goroutine
		deliverTo(0, nil)
		return results
	}
	var all sync.WaitGroup
	latest := map[string]chan struct{}{} // closed once an account's latest delivery is filed, or over
	for i, r := range tx.recipients {
		turn, next := latest[r.account.Name], make(chan struct{})
		latest[r.account.Name] = next
		all.Go(func() {
			if turn != nil {
				<-turn
			}
			filed := sync.OnceFunc(func() { close(next) })
			defer filed()
			deliverTo(i, filed)
		})
	}
	all.Wait()
	return results
}

// limitedReader fails with errTooBig once r has given more than left bytes.
type limitedReader struct {
	r     io.Reader
	left  int64
	err   error     // r's own, which is final
	ended time.Time // when that came
}

func (l *limitedReader) Read(p []byte) (n int, err error) {
	if l.err == nil {
		if n, l.err = l.r.Read(p); l.err != nil {
			l.ended = time.Now()
		}
	}
	if l.left -= int64(n); l.left < 0 {
		return 0, errTooBig
	}
	return n, l.err
}
