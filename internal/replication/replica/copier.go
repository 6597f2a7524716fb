package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
)

// copier implements backend.Copier, with a batch in the target account. See package merge's batch.go.
type copier struct {
	source, target *Session
	from           backend.Ref
	to             backend.Destination
	batch          ledger.BatchID
	committed      bool
	claimed        int // the copies that have room set aside, and have yet to be made
	// Between two accounts: the originals that are staged, and those whose copies have been filed.
	originals map[mailbox.UID]mailbox.ID
	copied    []merge.Copied
}

// BeginCopy implements backend.Account.
func (h *Session) BeginCopy(from backend.Ref, to backend.Destination) backend.Copier {
	return &copier{source: h, target: sessionOf(to.Account), from: from, to: to, originals: map[mailbox.UID]mailbox.ID{}}
}

func (k *copier) claim(copies int) {
	k.claimed += copies
	k.target.a.r.opts.Bodies.Ration.Claim(copies)
}

func (k *copier) Add(ctx context.Context, uids []mailbox.UID) error {
	a := k.target.a
	k.claim(len(uids))
	ctx = Filing(ctx, k.to.Name)
	if k.source == k.target {
		_, err := k.source.change(ctx, func() error {
			entries, err := a.rules.Sources(k.from, uids, mailbox.MayRead)
			if err != nil {
				return err
			}
			return a.rules.Stage(&k.batch, k.from.Folder, entries, k.to.Name, k.to.Quota)
		})
		return err
	}
	entries, pins, err := k.source.sources(ctx, k.from, uids, mailbox.MayRead)
	if err != nil {
		return err
	}
	defer body.ReleaseAll(pins)
	for _, e := range entries {
		k.originals[e.UID] = e.Message
	}
	_, err = k.target.change(ctx, func() error { return a.rules.Stage(&k.batch, 0, entries, k.to.Name, k.to.Quota) })
	return err
}

func (k *copier) File(ctx context.Context) (p backend.Placed, more bool, err error) {
	var folder mailbox.FolderID
	var sent []merge.Sent
	if k.source != k.target || k.target.guest != nil {
		ctx = backend.WithWatcher(ctx, k.to.Watcher)
	}
	c := k.target.call(Filing(ctx, k.to.Name))
	c.committed = k.committed
	if _, err = c.change(protocol.ToChange, func() (err error) {
		folder, sent, more, err = c.rules.FilePage(k.batch)
		k.committed = k.committed || err == nil
		return err
	}); err != nil {
		return p, false, err
	}
	k.claim(-len(sent))
	for _, s := range sent {
		if original, foreign := k.originals[s.From]; foreign {
			k.copied = append(k.copied, merge.Copied{Original: original, Copy: s.ID})
		}
	}
	p, err = c.finish(c.landed(folder, sent))
	return p, more, err
}

func (k *copier) Close() (committed bool) {
	k.claim(-k.claimed)
	// Each step drops a page. The client's next command must find the room that they took.
	c := k.target.call(context.Background())
	for left := true; left; {
		_, err := c.step(func(*state) {
			c.rules.Abandon(k.batch)
			left = !k.committed && c.ledger.Batch(k.batch) != nil
		})
		left = left && err == nil // if the server is stopping, its next start sees to the batch
	}
	_ = k.source.a.cover(k.target.a, k.copied) // if the store has stopped, no deletion can follow
	return k.committed
}
