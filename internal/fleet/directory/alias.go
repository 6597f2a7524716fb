package directory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Each alias is among the places, so that routers find it and other pairs don't bounce its mail.
// Whatever gives an account a name, or takes one away, does the same for its aliases.

// aliasMark begins an alias's key among the places, whose value is the account's name. No name has one.
const aliasMark = "*"

func aliasPath(alias string) string { return placeKey + aliasMark + alias }

// storedAccount has the indirect aliases in a field of their own. 1.1.0 drops that when it writes the record, and the next
// listing puts them back. If it dropped only their mark, they would pass for the operator's, and follow the database no more.
type storedAccount struct {
	plainAccount
	Indirect []auth.Alias `json:"indirect_aliases,omitempty"`
}

type plainAccount Account

// MarshalJSON implements json.Marshaler.
func (a Account) MarshalJSON() ([]byte, error) {
	indirect := slices.DeleteFunc(slices.Clone(a.Aliases), func(alias auth.Alias) bool { return !alias.Indirect })
	a.Aliases = a.Record().DirectAliases()
	return json.Marshal(storedAccount{plainAccount(a), indirect})
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *Account) UnmarshalJSON(text []byte) error {
	stored := storedAccount{plainAccount: plainAccount(*a)}
	err := json.Unmarshal(text, &stored)
	*a = Account(stored.plainAccount)
	a.Aliases = append(a.Aliases, stored.Indirect...)
	return err
}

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

// aliasOwners returns the name that each alias leads to.
func (c *Client) aliasOwners(ctx context.Context) (map[string]string, error) {
	owners := map[string]string{}
	_, err := c.scan(ctx, aliasPath(""), func(alias string, owner []byte, _ int64) error {
		owners[alias] = string(owner)
		return nil
	})
	return owners, err
}

// claimAliases leaves an account that is imported or restored with those that no other has, and notes them in owners.
// Servers go by the records and routers by the places, so with two owners they would differ on whose mail it is.
func (c *Client) claimAliases(ctx context.Context, a *Account, owners map[string]string) error {
	var free []auth.Alias
	for _, alias := range a.Aliases {
		if owner := owners[alias.Name]; owner != "" && owner != a.Name {
			if taken, err := c.hasAlias(ctx, owner, alias.Name); err != nil {
				return err
			} else if taken {
				continue
			}
		}
		free, owners[strings.Clone(alias.Name)] = append(free, alias), strings.Clone(a.Name)
	}
	a.Aliases = free
	return nil
}

// hasAlias is true too of a name that the directory has never had, whose line an import has yet to write.
func (c *Client) hasAlias(ctx context.Context, name, alias string) (bool, error) {
	p, revision, err := c.placeOf(ctx, name)
	if err != nil || revision == 0 || p.removed {
		return revision == 0, err
	}
	a, err := c.Account(ctx, name)
	return a.Record().HasAlias(alias), err
}

// reclaimAliases is claimAliases for one account.
func (c *Client) reclaimAliases(ctx context.Context, a *Account) error {
	owners := map[string]string{}
	for _, alias := range slices.Clone(a.Aliases) {
		if p, revision, err := c.placeOf(ctx, alias.Name); err != nil {
			return err
		} else if revision != 0 && !p.removed { // it has become a name
			a.dropAlias(alias.Name)
		}
		got, err := c.get(ctx, aliasPath(alias.Name))
		if err != nil {
			return err
		} else if len(got.Kvs) > 0 {
			owners[alias.Name] = string(got.Kvs[0].Value)
		}
	}
	return c.claimAliases(ctx, a, owners)
}

// A name comes before an alias. Routers know all names, but a server only its own pair's. So an
// account that kept an alias which has become a name would get that name's mail whenever it came to its pair.

func (a *Account) dropAlias(name string) {
	a.Aliases = slices.DeleteFunc(a.Aliases, func(alias auth.Alias) bool { return alias.Name == name })
}

// yieldAlias adds to the writes that give an account its name what takes that name from another's aliases. before is as in open.
func (c *Client) yieldAlias(ctx context.Context, a Account, before string, w *writes) error {
	got, err := c.get(ctx, aliasPath(a.Name))
	if err != nil || len(got.Kvs) == 0 || string(got.Kvs[0].Value) == before || a.Record().HasAlias(a.Name) {
		return err
	}
	owner, err := c.Account(ctx, string(got.Kvs[0].Value))
	switch {
	case errors.Is(err, auth.ErrUnknown):
		return nil
	case err != nil:
		return err
	case owner.Move != nil:
		return fmt.Errorf("%s is an alias of %s, which is moving to pair %s; try again when that has ended", a.Name, owner.Name, owner.Move.To)
	}
	owner.dropAlias(a.Name)
	w.conditions = append(w.conditions, unchanged(placeKey+owner.Name, owner.Revision))
	w.ops = append(append(w.ops, owner.puts()...), etcd.OpDelete(aliasPath(a.Name)))
	return nil
}

// dropShadowedAliases takes from their accounts the aliases that are another account's name. It follows whatever adds accounts in bulk.
func (c *Client) dropShadowedAliases(ctx context.Context) error {
	owners, err := c.aliasOwners(ctx)
	if err != nil || len(owners) == 0 {
		return err
	}
	var shadowed []string
	if err := c.Places(ctx, func(name, _ string) {
		if owner := owners[name]; owner != "" && owner != name {
			shadowed = append(shadowed, name)
		}
	}); err != nil {
		return err
	}
	for _, name := range shadowed {
		if err := c.dropShadowedAlias(ctx, owners[name], name); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) dropShadowedAlias(ctx context.Context, owner, alias string) error {
	if _, err := c.Update(ctx, owner, func(a *Account) error {
		a.dropAlias(alias)
		return nil
	}); err != nil && !errors.Is(err, auth.ErrUnknown) {
		return err
	}
	return c.each(ctx, Account{Name: owner, Aliases: []auth.Alias{{Name: alias}}}.dropAliases())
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
