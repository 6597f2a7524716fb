package replica

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/peer"
)

// What a worker needs to deal with thousands of accounts, at the cost of a catch-up: a loop that asks the peer about one at a time is a bug.

// downloadRoom is how much of a topic's answer may wait in memory. At a round trip of 80 ms that allows 25 MB a second.
const downloadRoom = 2 << 20

// A Downloader asks the peer, and gives take the parts of its answer. It fails with ErrApart while there is no link.
type Downloader func(ctx context.Context, request []byte, take func(part []byte) error) error

// DownloadTopic is a SecretTopic for a long answer. Its parts cross with no round trip between them, and share the link with a backlog's bodies.
func DownloadTopic(t Talker, name string, answer func(ctx context.Context, request []byte, send func(part []byte) error) error) Downloader {
	r := t.talker()
	r.hooks.topics.Store(name, peer.Answerer(func(ctx context.Context, request []byte) ([]byte, error) {
		send := peer.PartSender(ctx)
		if send == nil {
			return nil, errors.New("the answer is too long for such a call")
		}
		return nil, answer(ctx, request, send)
	}))
	return func(ctx context.Context, request []byte, take func([]byte) error) error {
		l := r.state.Load().link
		if l == nil {
			return ErrApart
		}
		request = slices.Concat([]byte{callOperator}, topicMark, []byte(name), topicMark, request)
		return l.Calls.Download(ctx, peer.Download{Request: request, Class: peer.Bodies, Room: downloadRoom, Take: take})
	}
}

// PeekEach is Peek for some accounts, until look returns false. It takes its turn like a catch-up, and pushes no account out of memory.
func (l *Link) PeekEach(names []string, look func(i int, l *ledger.Ledger) (more bool)) error {
	for i, more := 0, true; more && i < len(names); {
		err := l.l.ctx.Err()
		done := l.l.takeTurn(nil, nil)
		for end := min(i+slotsPerBatch, len(names)); more && err == nil && i < end; i++ {
			err = l.l.r.peekFor(names[i], toPass, func(account *ledger.Ledger) { more = look(i, account) })
		}
		done()
		if err != nil {
			return err
		}
	}
	return nil
}

// StepEach is the same for Step, of a few dozen different accounts. They share commits, so no step is durable before the store's next Sync.
// It returns each one's error.
func (l *Link) StepEach(names []string, work func(i int, a Account)) []error {
	accounts, errs := make([]*account, len(names)), make([]error, len(names))
	for i, name := range names {
		accounts[i] = l.l.r.acquireFor(name, toPass)
		defer accounts[i].release()
	}
	l.l.inBatch(func(b *batch) {
		for i, a := range accounts {
			errs[i] = b.step(a, func(s *state) { work(i, a.lend(s)) })
		}
	})
	return errs
}
