package deleted

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// binRequest is what the sides ask each other about an account's bin, and answer.
type binRequest struct {
	account  string
	after    uint64
	messages []ledger.Binned
	from     int64 // a page may leave out what was deleted before this
	late     bool  // the messages are from a machine that was replaced
}

func (q *binRequest) Code(c *codec.Coder) {
	codec.String(c, 1, &q.account)
	codec.Int(c, 2, &q.after)
	codec.List(c, 3, &q.messages)
	codec.Int(c, 4, &q.from)
	codec.Bool(c, 5, &q.late)
}

type binCall func(context.Context, binRequest) ([]ledger.Binned, error)

func unanswered(do func(context.Context, binRequest) error) binCall {
	return func(ctx context.Context, q binRequest) ([]ledger.Binned, error) { return nil, do(ctx, q) }
}

// topic returns how to make a call on the peer.
func (b *Bins) topic(name string, answer binCall) binCall {
	ask := replica.Topic(b.engine, name, func(ctx context.Context, request []byte) (_ []byte, err error) {
		if !b.engine.Enlist() {
			return nil, store.ErrClosed
		}
		defer b.engine.Done()
		var q, reply binRequest
		if err = codec.Decode(request, &q); err == nil {
			reply.messages, err = answer(ctx, q)
		}
		return codec.Append(nil, &reply), err
	})
	return func(ctx context.Context, q binRequest) ([]ledger.Binned, error) {
		var reply binRequest
		data, err := ask(ctx, codec.Append(nil, &q))
		if err == nil {
			err = codec.Decode(data, &reply)
		}
		return reply.messages, err
	}
}

// pacedTopic is for a long request with no answer. Hundreds may be under way.
func (b *Bins) pacedTopic(name string, do func(context.Context, binRequest) error) binCall {
	paced := replica.DownloadTopic(b.engine, name+"-paced", func(ctx context.Context, request []byte, _ func([]byte) error) error {
		if !b.engine.Enlist() {
			return store.ErrClosed
		}
		defer b.engine.Done()
		var q binRequest
		if err := codec.Decode(request, &q); err != nil {
			return err
		}
		return do(ctx, q)
	})
	return func(ctx context.Context, q binRequest) ([]ledger.Binned, error) {
		return nil, paced(ctx, codec.Append(nil, &q), noParts)
	}
}

func noParts([]byte) error { return codec.ErrMalformed }

// Held reports whether this side knows an account to be under a legal hold.
func (b *Bins) Held(account string) (held bool, err error) {
	err = b.engine.Peek(account, func(l *ledger.Ledger) { held = l.Bin.Held })
	return held, err
}

// page returns this side's next messages.
func (b *Bins) page(_ context.Context, q binRequest) (page []ledger.Binned, err error) {
	for room := 0; room == 0 && len(page) == 0 && err == nil; {
		err = b.engine.Peek(q.account, func(l *ledger.Ledger) { page, room = b.read(l, &q, binStep) })
	}
	return page, err
}

// read looks at up to so many messages, and advances the request. If any room is left, the bin has no more.
func (b *Bins) read(l *ledger.Ledger, q *binRequest, room int) (page []ledger.Binned, left int) {
	now := int64(b.store.Age())
	l.EachBinned(q.after, func(m *ledger.Binned) bool {
		if !deletedBefore(m, q.from) {
			m.Age = min(0, m.Age-now)
			page = append(page, *m)
		}
		q.after, room = m.Serial, room-1
		return room > 0
	})
	return b.withoutAwaited(l.Bin, page), room
}

// deletedBefore is never true of the time 0.
func deletedBefore(m *ledger.Binned, at int64) bool { return at != 0 && m.At < at }

// eachPage visits one side's messages after a serial, which it advances.
func eachPage(ctx context.Context, read binCall, account string, after *uint64, visit func([]ledger.Binned) error) error {
	for {
		page, err := read(ctx, binRequest{account: account, after: *after})
		if err != nil || len(page) == 0 {
			return err
		}
		last := page[len(page)-1].Serial
		if err := errors.Join(visit(page), ctx.Err()); err != nil {
			return err
		}
		*after = last
	}
}

// deletion is what the two sides' records of one deleted message have in common.
type deletion struct {
	id      mailbox.ID
	content mailbox.ContentID
}

func deletionOf(m *ledger.Binned) deletion { return deletion{m.ID, m.Content} }

// Pin pins the bodies of deleted messages. Only a scrub would have found their damage, so it reads each, and fetches
// from the peer any that is missing or damaged. The pin of one that neither side can supply is nil.
func (b *Bins) Pin(ctx context.Context, messages []ledger.Binned) ([]*body.Pin, error) {
	bodies, ids := b.opts.Bodies, bodiesOfBinned(messages)
	here := bodies.PinAll(ids)
	defer body.ReleaseAll(here)
	absent, err := b.unsound(ids)
	if err != nil {
		return nil, err
	}
	if l := b.engine.Standing().Link; l != nil && len(absent) > 0 {
		fetched, err := l.Pull(ctx, absent)
		defer body.ReleaseAll(fetched)
		if err != nil {
			return nil, err
		}
	}
	return bodies.PinAll(ids), nil
}

func bodiesOfBinned(messages []ledger.Binned) []mailbox.ContentID {
	ids := make([]mailbox.ContentID, len(messages))
	for i := range messages {
		ids[i] = messages[i].Content
	}
	return ids
}

// unsound reads bodies, and returns those that are missing or damaged. Each read goes to the disk, so they go side by side.
func (b *Bins) unsound(ids []mailbox.ContentID) (absent []mailbox.ContentID, _ error) {
	const readers = 16
	results := map[mailbox.ContentID]*error{}
	var reads errgroup.Group
	reads.SetLimit(readers)
	for _, id := range ids {
		if results[id] != nil {
			continue
		}
		result := new(error)
		results[id] = result
		reads.Go(func() error {
			*result = b.opts.Bodies.Verify(id)
			if body.Absent(*result) {
				return nil
			}
			return *result
		})
	}
	err := reads.Wait()
	for id, result := range results {
		if *result != nil {
			absent = append(absent, id)
		}
	}
	return absent, err
}

// onBothSides runs a call here and on the peer, for some of the messages at a time.
func onBothSides(ctx context.Context, here func(context.Context, binRequest) error, there binCall, all binRequest) error {
	run := func(call binCall) error {
		for some := range slices.Chunk(all.messages, 16*binStep) {
			q := all
			q.messages = some
			if _, err := call(ctx, q); err != nil {
				return err
			}
		}
		return nil
	}
	theirs := make(chan error, 1)
	go func() { theirs <- run(there) }()
	ours := run(unanswered(here))
	return cmp.Or(ours, <-theirs)
}

// Purge drops, on both sides, the deleted messages that have some bodies. After ErrApart the peer still has its own.
func (b *Bins) Purge(ctx context.Context, account string, bodies []mailbox.ContentID) error {
	return onBothSides(ctx, b.purge, b.peerPurge, binRequest{account: account, messages: naming(bodies)})
}

// naming returns messages that have only a body.
func naming(bodies []mailbox.ContentID) []ledger.Binned {
	messages := make([]ledger.Binned, len(bodies))
	for i, id := range bodies {
		messages[i].Content = id
	}
	return messages
}

func (b *Bins) purge(_ context.Context, q binRequest) error {
	err := b.drop(q, func(a replica.Account, _ *ledger.Binned) bool { return a.Rules.MayDestroy() == nil })
	b.lastPurge.Store(q.account, new(byte))
	return cmp.Or(err, b.store.Sync())
}

// Tidy has each side drop its records of the messages with some bodies, if they have been undeleted and it has them whole.
func (b *Bins) Tidy(ctx context.Context, account string, bodies []mailbox.ContentID) error {
	return onBothSides(ctx, b.tidy, b.peerTidy, binRequest{account: account, messages: naming(bodies)})
}

func (b *Bins) tidy(_ context.Context, q binRequest) error {
	return b.drop(q, func(a replica.Account, m *ledger.Binned) bool {
		return a.Rules.MayDestroy() == nil && a.Rules.HasUndeleted(m)
	})
}

// GiveUp drops held messages whose body is lost, on the operator's word. A peer that is away keeps its own.
func (b *Bins) GiveUp(ctx context.Context, account string, lost mailbox.ContentID) error {
	err := onBothSides(ctx, b.dropLost, b.peerDropLost, binRequest{account: account, messages: []ledger.Binned{{Content: lost}}})
	if errors.Is(err, replica.ErrApart) {
		return nil
	}
	return err
}

func (b *Bins) dropLost(_ context.Context, q binRequest) error {
	err := b.drop(q, func(a replica.Account, m *ledger.Binned) bool { return !a.Rules.Self.Holds(m.Content) })
	return cmp.Or(err, b.store.Sync())
}

// drop goes through the deleted messages that have a body of the request's.
func (b *Bins) drop(q binRequest, goes func(replica.Account, *ledger.Binned) bool) (err error) {
	named := map[mailbox.ContentID]bool{}
	for _, m := range q.messages {
		named[m.Content] = true
	}
	for read := binStep; read == binStep && err == nil; {
		read = 0
		_, err = b.engine.Step(q.account, func(a replica.Account) {
			var dropped []*ledger.Binned
			a.Ledger.EachBinned(q.after, func(m *ledger.Binned) bool {
				if named[m.Content] && goes(a, m) {
					dropped = append(dropped, m)
				}
				q.after, read = m.Serial, read+1
				return read < binStep
			})
			a.Ledger.Unbin(dropped...)
		})
	}
	return err
}

// Adopt puts another pair's deleted messages on both disks. The caller holds their bodies.
func (b *Bins) Adopt(ctx context.Context, account string, messages []ledger.Binned) error {
	return onBothSides(ctx, b.adopt, b.peerAdopt, binRequest{account: account, messages: messages})
}

func (b *Bins) adopt(ctx context.Context, q binRequest) error {
	c := b.newCopy(q.account)
	c.only = make(map[deletion]bool, len(q.messages))
	for _, m := range q.messages {
		c.only[deletionOf(&m)] = true
	}
	if q.late {
		c.unless = isTooLate
	}
	if err := c.add(ctx, q.messages); err != nil {
		return err
	}
	return b.store.Sync()
}
