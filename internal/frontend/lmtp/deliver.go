package lmtp

import (
	"errors"
	"io"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// scriptsAtOnce is for how many of a message's recipients scripts run at a time. If all queued for the server's memory together, other mail would wait behind them all.
const scriptsAtOnce = 2

var (
	errCutOff = errors.New("the client broke off the message")
	errTooBig = errors.New("the message is too large")
)

// accept stores a message, and answers for each recipient in order (RFC 2033, section 4.2).
// The message's reader fails only with errCutOff.
func (s *session) accept(message io.Reader) {
	tx := s.tx
	s.tx = nil
	intake := s.server.opts.Fairness.Intake(s.server.aborted, message)
	defer intake.End()
	r := &limitedReader{r: intake, left: s.server.opts.MaxMessageSize}
	stored := withReturnPath(tx.sender, r)
	defer stored.release()
	body, err := s.server.opts.Store.Receive(s.server.aborted, stored)
	tx.start = stored.start
	if err != nil {
		s.refuseAll(tx, r, err)
		return
	}
	record := maillog.Delivery{Sender: tx.sender, MessageID: r.header.MessageID(), Content: body.Content(), Size: body.Size()}
	refused := 0
	for i, result := range s.server.deliver(tx, body) {
		err := s.await(result)
		final, record := outcome(err), record
		if _, rejected := errors.AsType[backend.Rejection](err); rejected {
			record.Refusal = string(rejection("Rejected by a script")) // its own words may quote the mail
		} else if err != nil {
			refused++
			s.server.quiet.Do(func() {
				s.server.opts.Log.Warn(final.event(), "account", tx.recipients[i].account.Name, "error", err)
			})
		}
		s.conclude(tx.recipients[i], record, final)
	}
	body.Release()
	// Don't let these wait for a transaction that is pipelined behind this one.
	s.flush()
	s.server.count(r, refused)
}

// await returns a recipient's result. If that is slow to come, the replies for earlier ones leave without it.
func (s *session) await(result <-chan error) error {
	const slow = 50 * time.Millisecond
	if len(result) == 0 {
		select {
		case err := <-result:
			return err
		case <-time.After(slow):
			s.flush()
		}
	}
	return <-result
}

// conclude gives a recipient's final reply, and its line in the mail log.
func (s *session) conclude(r recipient, record maillog.Delivery, final reply) {
	if record.Account, record.Deeds = r.account.Name, r.deeds; final == replySaved {
		final += reply(record.Content.Name())
	} else if record.Refusal == "" {
		record.Refusal = string(final)
	}
	s.server.opts.MailLog.Delivered(s.client, record)
	s.answer(final)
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
	for _, to := range tx.recipients {
		s.conclude(to, maillog.Delivery{Sender: tx.sender, MessageID: r.header.MessageID()}, outcome(why))
	}
	s.server.count(r, len(tx.recipients))
}

// deliver returns where each recipient's result will come. They all wait for the disks together. An account
// that is named twice files its deliveries in order, so that chance decides nothing.
func (s *Server) deliver(tx *transaction, body backend.Body) []chan error {
	results, began := make([]chan error, len(tx.recipients)), time.Now()
	for i := range results {
		results[i] = make(chan error, 1)
	}
	var running chan struct{}
	deliverTo := func(i int, filed func()) {
		r := &tx.recipients[i]
		ctx := backend.WithWatcher(s.aborted, func(deeds []mailbox.Deed) { r.deeds = deeds })
		d := backend.Delivery{
			Account: r.account.Key(), Detail: r.detail, Alias: r.alias(), Sender: tx.sender, Body: body, Followed: i < len(results)-1,
			Recipient: r.address, Start: tx.start, Began: began, Running: running, Filed: filed, IgnoreDetail: s.opts.IgnoreDetails,
		}
		ctx = s.opts.Quota.Rules.Warnings.Watch(ctx, r.account)
		results[i] <- s.judgeRoom(r.account, func(limit mailbox.Quota) error {
			d.Quota = limit
			return s.opts.Store.Deliver(ctx, d)
		})
	}
	if len(results) == 1 { // the usual case, which needs no goroutine
		deliverTo(0, nil)
		return results
	}
	running = make(chan struct{}, scriptsAtOnce)
	latest := map[string]chan struct{}{} // closed once an account's latest delivery is filed, or over
	for i, r := range tx.recipients {
		turn, next := latest[r.account.Name], make(chan struct{})
		latest[r.account.Name] = next
		go func() {
			if turn != nil {
				<-turn
			}
			filed := sync.OnceFunc(func() { close(next) })
			defer filed()
			deliverTo(i, filed)
		}()
	}
	return results
}

// alias is backend.Delivery's.
func (r recipient) alias() string {
	if name := auth.Addressee(r.address, r.detail); name != r.account.Name {
		return name
	}
	return ""
}

// limitedReader fails with errTooBig once r has given more than left bytes.
type limitedReader struct {
	r      io.Reader
	left   int64
	err    error     // r's own, which is final
	ended  time.Time // when that came
	header maillog.Sniffer
}

func (l *limitedReader) Read(p []byte) (n int, err error) {
	if l.err == nil {
		if n, l.err = l.r.Read(p); l.err != nil {
			l.ended = time.Now()
		}
	}
	l.header.Write(p[:n])
	if l.left -= int64(n); l.left < 0 {
		return 0, errTooBig
	}
	return n, l.err
}
