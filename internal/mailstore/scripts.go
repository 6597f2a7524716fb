package mailstore

import (
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// These implement backend.ScriptStore. Scripts wait for the peer as folders do.

// Scripts returns an account's scripts, and the name of the active one.
func (r *Store) Scripts(ctx context.Context, name string) (all []mailbox.Note, active string, err error) {
	err = r.engine.ReadRules(ctx, name, func(a *merge.Account) error {
		all, active = a.Scripts(), a.ActiveScript().Name
		return nil
	})
	return all, active, err
}

// CheckScript says whether there is room for a script.
func (r *Store) CheckScript(ctx context.Context, name, script string, size int64) error {
	return r.engine.ReadRules(ctx, name, func(a *merge.Account) error { return a.CheckScript(script, size) })
}

// PutScript adds or replaces a script.
func (r *Store) PutScript(ctx context.Context, name, script, text string) error {
	return r.engine.WriteRules(ctx, name, func(a *merge.Account) error { return a.PutScript(script, text) })
}

// ActivateScript chooses the script that filters mail.
func (r *Store) ActivateScript(ctx context.Context, name, script string) error {
	return r.engine.WriteRules(ctx, name, func(a *merge.Account) error { return a.ActivateScript(script) })
}

// RenameScript renames a script.
func (r *Store) RenameScript(ctx context.Context, name, from, to string) error {
	return r.engine.WriteRules(ctx, name, func(a *merge.Account) error { return a.RenameScript(from, to) })
}

// DeleteScript deletes a script.
func (r *Store) DeleteScript(ctx context.Context, name, script string) error {
	return r.engine.WriteRules(ctx, name, func(a *merge.Account) error { return a.DeleteScript(script) })
}
