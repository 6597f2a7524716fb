package directory

import (
	"context"
	"errors"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

// Each alias is among the places, so that routers find it and other pairs don't bounce its mail.
// Whatever gives an account a name, or takes one away, does the same for its aliases.

// aliasMark begins an alias's key among the places, whose value is the account's name. No name has one.
const aliasMark = "*"

func aliasPath(alias string) string { return placeKey + aliasMark + alias }

// aliasPaths has each once, as etcd refuses a transaction that writes a key twice.
func (a Account) aliasPaths() (paths []string) {
	for _, alias := range a.Aliases {
		paths = append(paths, aliasPath(alias.Name))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// pointAliases has an account's aliases lead to it, if they lead nowhere or to the name that it had before.
func (a Account) pointAliases(before string) (ops []etcd.Op) {
	for _, path := range a.aliasPaths() {
		ops = append(ops, etcd.OpTxn([]etcd.Cmp{etcd.Compare(etcd.Value(path), "=", before)},
			[]etcd.Op{etcd.OpPut(path, a.Name)}, []etcd.Op{putNew(path, a.Name)}))
	}
	return ops
}

// dropAliases deletes those that lead to an account.
func (a Account) dropAliases() (ops []etcd.Op) {
	for _, path := range a.aliasPaths() {
		ops = append(ops, etcd.OpTxn([]etcd.Cmp{etcd.Compare(etcd.Value(path), "=", a.Name)}, []etcd.Op{etcd.OpDelete(path)}, nil))
	}
	return ops
}

// dropAliasesLeft finishes the removal of a name's owners.
func (c *Client) dropAliasesLeft(ctx context.Context, name string) error {
	all, err := c.removals(ctx, name)
	for _, r := range all {
		if err == nil && r.Account != nil {
			err = c.each(ctx, Account{Name: name, Aliases: r.Account.Aliases}.dropAliases())
		}
	}
	return err
}

// fit splits operations into those that fit into an account's own transaction, and the rest.
func fit(ops []etcd.Op) (along, rest []etcd.Op) {
	n := min(len(ops), maxBranches)
	return ops[:n], ops[n:]
}

// placeImportedAliases goes by the accounts as they are stored, unless all are new: an import leaves a known name as it is.
func (c *Client) placeImportedAliases(ctx context.Context, accounts []Account, allNew bool) error {
	var ops []etcd.Op
	seen := map[string]bool{}
	for _, a := range accounts {
		if len(a.Aliases) > 0 && !allNew {
			var err error
			if a, err = c.Account(ctx, a.Name); err != nil && !errors.Is(err, auth.ErrUnknown) {
				return err
			}
		}
		for _, path := range a.aliasPaths() {
			if !seen[path] {
				seen[path], ops = true, append(ops, putNew(path, a.Name))
			}
		}
	}
	return c.each(ctx, ops)
}
