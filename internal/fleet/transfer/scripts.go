package transfer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/replication/replica"
)

type scriptsRequest struct {
	Account string
	merge.ScriptSet
	Restore bool
}

// ImportScripts makes an account's scripts follow another server's, and returns what the operator should know.
func (c Client) ImportScripts(ctx context.Context, account string, set merge.ScriptSet) (warnings []string, err error) {
	err = c.Ask(ctx, "scripts", scriptsRequest{account, set, false}, &warnings)
	return warnings, err
}

// RestoreScripts adds those of the scripts that an account lacks, and returns what the operator should know.
func (c Client) RestoreScripts(ctx context.Context, account string, set merge.ScriptSet) (warnings []string, err error) {
	err = c.Ask(ctx, "scripts", scriptsRequest{account, set, true}, &warnings)
	return warnings, err
}

// ServeScripts serves both. A script that can't run at this site is kept all the same, for its owner to correct.
// If that is the active one the import fails, with what faultOf says of the account.
func ServeScripts(m *Mux, r *replica.Replica, accounts *auth.Accounts, site sieve.Site, faultOf func(key string) error) {
	m.Handle("scripts", func(ctx context.Context, in Reader, w *Writer) error {
		var request scriptsRequest
		var none Bodies
		defer none.Release()
		if err := (mail{replica: r, accounts: accounts}).receive(ctx, in, &none, &request, &request.Account); err != nil {
			return err
		}
		warnings := []string{}
		for _, name := range slices.Sorted(maps.Keys(request.Texts)) {
			if !sieve.ValidName(name) {
				warnings = append(warnings, fmt.Sprintf("left out the script %q, as no script can have that name here", name))
				delete(request.Texts, name)
			} else if _, err := sieve.Compile(request.Texts[name], site); err != nil {
				warnings = append(warnings, fmt.Sprintf("the script %q can't run here, and would leave mail in INBOX: %v", name, err))
			}
		}
		var refused []error
		if err := r.Change(ctx, request.Account, func(a replica.Editor) error {
			if request.Restore {
				refused = a.RestoreScripts(request.ScriptSet)
			} else {
				refused = a.ImportScripts(request.ScriptSet)
			}
			return nil
		}); err != nil {
			return err
		}
		for _, err := range refused {
			warnings = append(warnings, err.Error())
		}
		fault := faultOf(request.Account)
		if fault != nil && !request.Restore {
			return fmt.Errorf("the active script can't run here, so none of its rules would apply: %w; correct it, or make another active%s",
				fault, strings.Join(append([]string{""}, warnings...), "\n  "))
		}
		return w.Record(warnings)
	})
}
