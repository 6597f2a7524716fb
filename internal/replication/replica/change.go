package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
)

// ChangeWhere runs a change on those of a folder's entries that meet a condition at that very moment.
func (r *Replica) ChangeWhere(ctx context.Context, account string, ref mailbox.Ref, entries []mailbox.Entry,
	meets func(mailbox.Entry) bool, change func(Editor, []mailbox.UID) error) (sifted merge.Sifted, _ error) {
	h := Inside{r}.OpenSession(account, nil)
	defer h.Close()
	claimed := notYet(func() bool { return h.a.rounds.Claimed(ref, sifted.Taken) })
	err := h.Write(Deleting(ctx), func() error {
		if _, err := h.a.rules.Open(ref); err != nil {
			return err
		}
		sifted = h.a.rules.Sift(ref.Folder, entries, meets)
		if claimed() {
			return claimed
		}
		return change(h.a.rules, sifted.Taken)
	}, nothing)
	return sifted, err
}

// Change runs a rule as a client's command would. brought is the bodies that have come for it to make messages of.
func (r *Replica) Change(ctx context.Context, name string, change func(Editor) error, brought ...*body.Pin) error {
	if len(brought) == 0 { // such as a legal hold
		ctx = Unrationed(ctx)
	}
	return r.change(ctx, name, false, func(a *merge.Account) error { return change(a) }, brought...)
}

// ChangeUngated is Change, whether or not the gate is open.
func (r *Replica) ChangeUngated(ctx context.Context, name string, change func(Editor) error) error {
	return r.change(Unrationed(ctx), name, true, func(a *merge.Account) error { return change(a) })
}

func (r *Replica) change(ctx context.Context, name string, ungated bool, change func(*merge.Account) error, brought ...*body.Pin) error {
	a := r.acquire(name)
	defer a.release()
	c := a.call(ctx, nil)
	c.ungated = ungated
	_, err := c.change(protocol.ToChange, func() error {
		before := a.ledger.Backlog.Messages
		err := change(a.rules)
		for _, pin := range brought {
			a.noteUnsent(pin, before)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, pin := range brought {
		c.brought = append(c.brought, pin.Content())
	}
	return c.read(nothing)
}
