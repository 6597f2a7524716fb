package replica

import (
	"cmp"
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// A client's commands that do more than run a rule: they ask the leader, wait for the peer's MOVE, or bring bodies.

// Store implements backend.Account.
func (h *Session) Store(ctx context.Context, ref backend.Ref, uids []mailbox.UID, change mailbox.FlagChange) ([]mailbox.UID, error) {
	var unanswered bool
	modified, err := h.store(flagging(ctx, change), ref, uids, change, &unanswered)
	// The leader may have carried that request out. A later try then fails on our own change, and no refusal would be true.
	if unanswered && (err != nil || len(modified) > 0) {
		return nil, backend.ErrUnconfirmed
	}
	return modified, err
}

// store sets unanswered if it has sent the leader a request whose fate is unknown.
func (h *Session) store(ctx context.Context, ref backend.Ref, uids []mailbox.UID, change mailbox.FlagChange, unanswered *bool) (modified []mailbox.UID, err error) {
	a, c, need := h.a, h.call(ctx), protocol.ToChange
	if change.Conditional {
		need = protocol.ToDecide
	}
	for {
		var request uint64
		admitted, err := c.change(need, func() (err error) {
			if !change.Conditional || a.rounds.Decides() {
				modified, err = a.rules.Store(ref, uids, change)
			} else if _, err = a.rules.CheckFlags(ref, &change); err == nil {
				request = a.rounds.Ask(protocol.Request{Folder: ref, UIDs: uids, Change: change})
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if request == 0 {
			_, err = c.finish(c.changedIn(ref))
			return modified, err
		}
		result, lost, err := c.answer(admitted, request)
		if *unanswered = *unanswered || lost || err != nil; err != nil {
			return nil, err
		}
		if result != nil && !result.Refused {
			return result.Modified, c.read(nothing)
		}
		// The term has ended, or the leader knows something that a look will show us too.
		if c.committed = false; result != nil {
			return nil, cmp.Or(h.Look(ctx, func() error {
				_, err := a.rules.Open(ref)
				return err
			}), mailbox.ErrLimit)
		}
	}
}

// answer waits for the leader's answer to a request. It is nil if the term ended first, or if the answer may have been lost.
func (c *call) answer(admitted *protocol.Call, request uint64) (result *protocol.Result, lost bool, err error) {
	for done := false; !done && err == nil; {
		var answered *signal
		var seen *state
		_, err = c.step(func(s *state) {
			lost = !c.rounds.Awaits(request)
			if result, done = c.rounds.Result(admitted, request); !done {
				seen, answered = s, c.when(func() bool { return c.rounds.Answered(request) })
			}
		})
		if err == nil && !done {
			err = c.await(c.ctx, seen, answered)
		}
	}
	if err != nil {
		_, _ = c.step(func(*state) { c.rounds.Drop(request) }) // the first error says more
	}
	return result, lost, err
}

// Append implements backend.Account.
func (h *Session) Append(ctx context.Context, name string, quota mailbox.Quota, messages ...backend.NewMessage) (backend.Placed, error) {
	p, _, err := h.add(ctx, name, quota, messages)
	p.From = nil
	return p, err
}

func (h *Session) add(ctx context.Context, name string, quota mailbox.Quota, messages []backend.NewMessage) (p backend.Placed, sent []merge.Sent, err error) {
	mail, brought := make([]merge.Mail, len(messages)), make([]mailbox.ContentID, len(messages))
	for i, m := range messages {
		mail[i] = mailOf(m.Body, m.Date, m.Flags)
		mail[i].UIDL, mail[i].Foreign = m.UIDL, m.From != 0
		brought[i] = m.Body.Content()
	}
	p, err = h.Place(ctx, func() (folder mailbox.FolderID, _ []merge.Sent, err error) {
		before := h.a.ledger.Backlog.Messages
		folder, sent, err = h.a.rules.AddAll(name, mail, quota)
		for _, m := range messages {
			h.a.noteUnsent(m.Body, before)
		}
		for i := range sent {
			sent[i].From = messages[i].From
		}
		return folder, sent, err
	}, brought...)
	return p, sent, err
}

// Move implements backend.Account.
func (h *Session) Move(ctx context.Context, ref backend.Ref, uids []mailbox.UID, to string) (backend.Placed, error) {
	return h.Place(Filing(ctx, to), func() (mailbox.FolderID, []merge.Sent, error) {
		if err := h.MayMove(ref, uids); err != nil {
			return 0, nil, err
		}
		return h.a.rules.Move(ref, uids, to)
	})
}

// MayMove comes first in any change that moves mail within the account, which must return its error. The arguments are protocol.Account's Claimed's.
func (h *Session) MayMove(ref backend.Ref, uids []mailbox.UID) error {
	if claimed := notYet(func() bool { return h.a.rounds.Claimed(ref, uids) }); claimed() {
		return claimed
	}
	if h.a.rounds.Contested(ref, uids) {
		return mailbox.ErrInUse
	}
	return nil
}
