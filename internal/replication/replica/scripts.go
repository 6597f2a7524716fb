package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// These implement backend.ScriptStore. Scripts wait for the peer as folders do.

// Scripts returns an account's scripts, and the name of the active one.
func (r *Replica) Scripts(ctx context.Context, name string) (all []mailbox.Note, active string, err error) {
	a := r.acquire(name)
	defer a.release()
	err = a.call(ctx, nil).read(func() error {
		all, active = a.rules.Scripts(), a.rules.ActiveScript().Name
		return nil
	})
	return all, active, err
}

// CheckScript says whether there is room for a script.
func (r *Replica) CheckScript(ctx context.Context, name, script string, size int64) error {
	a := r.acquire(name)
	defer a.release()
	return a.call(ctx, nil).read(func() error { return a.rules.CheckScript(script, size) })
}

// PutScript adds or replaces a script.
func (r *Replica) PutScript(ctx context.Context, name, script, text string) error {
	return r.change(ctx, name, false, func(a *merge.Account) error { return a.PutScript(script, text) })
}

// ActivateScript chooses the script that filters mail.
func (r *Replica) ActivateScript(ctx context.Context, name, script string) error {
	return r.change(ctx, name, false, func(a *merge.Account) error { return a.ActivateScript(script) })
}

// RenameScript renames a script.
func (r *Replica) RenameScript(ctx context.Context, name, from, to string) error {
	return r.change(ctx, name, false, func(a *merge.Account) error { return a.RenameScript(from, to) })
}

// DeleteScript deletes a script.
func (r *Replica) DeleteScript(ctx context.Context, name, script string) error {
	return r.change(ctx, name, false, func(a *merge.Account) error { return a.DeleteScript(script) })
}

// Change runs a rule that needs no bodies, as a client's command would.
func (r *Replica) Change(ctx context.Context, name string, change func(Editor) error) error {
	return r.change(ctx, name, false, func(a *merge.Account) error { return change(a) })
}

// ChangeUngated is Change, whether or not the gate is open.
func (r *Replica) ChangeUngated(ctx context.Context, name string, change func(Editor) error) error {
	return r.change(ctx, name, true, func(a *merge.Account) error { return change(a) })
}

func (r *Replica) change(ctx context.Context, name string, ungated bool, change func(*merge.Account) error) error {
	a := r.acquire(name)
	defer a.release()
	c := a.call(ctx, nil)
	c.ungated = ungated
	if _, err := c.change(protocol.ToChange, func() error { return change(a.rules) }); err != nil {
		return err
	}
	return c.read(nothing)
}
