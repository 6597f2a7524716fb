package directory

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/userdb"
)

// In a fleet the directory is the copy of a database's answers. `twinbox account follow` writes it.

// UseDatabase keeps servers and routers from calling a name unknown that a database has, or may have. It comes before any lookup.
func (c *Client) UseDatabase(db *userdb.DB) { c.database = db }

// BeforeListing is a userdb.Follower's. A record that changes from now on may have a later answer than ours, and is left to the next round.
func (c *Client) BeforeListing(ctx context.Context) error {
	now, err := c.get(ctx, placeKey)
	if err == nil {
		c.listingBegan = now.Header.Revision
	}
	return err
}

// CopyDatabase is a userdb.Copy. Every write is conditional and is worked out afresh in each
// round, so any number of followers may run, and one that is killed leaves nothing half done.
func (c *Client) CopyDatabase(ctx context.Context, answer []auth.Record, leads ...userdb.Lead) (userdb.Plan, error) {
	if err := c.RecallOwners(ctx); err != nil {
		return userdb.Plan{}, err
	}
	hadOwner, err := c.departedNames(ctx)
	if err != nil {
		return userdb.Plan{}, err
	}
	aliases, retired := map[string]string{}, map[string]bool{}
	if _, err := c.scan(ctx, placeKey, func(name string, value []byte, _ int64) error {
		if alias, isAlias := strings.CutPrefix(name, aliasMark); isAlias {
			aliases[alias] = string(value)
		} else if readPlace(string(value)).removed {
			hadOwner[name], retired[name] = true, true
		}
		return nil
	}); err != nil {
		return userdb.Plan{}, err
	}
	accounts, written := map[string]auth.Record{}, map[string]string{}
	if err := c.allAccounts(ctx, func(path string, a Account) {
		accounts[a.Name] = a.Record()
		if c.listingBegan != 0 && a.Revision > c.listingBegan {
			written[a.Name] = path
		}
	}); err != nil {
		return userdb.Plan{}, err
	}

	known, err := c.withBrought(ctx, accounts, retired, hadOwner)
	if err != nil {
		return userdb.Plan{}, err
	}
	plan := userdb.Reconcile(userdb.Known{Accounts: known, HadOwner: func(name string) bool { return hadOwner[name] }}, answer, time.Now(), leads...)
	for _, r := range plan.Aliased {
		if _, placed := accounts[r.Name]; placed {
			plan.Put = append(plan.Put, r)
		}
	}
	if plan.Put, err = c.withoutOvertaken(ctx, plan.Put, accounts, written); err != nil {
		return plan, err
	}
	if err := c.putAll(ctx, plan.Put, accounts); err != nil {
		return plan, err
	}
	refused, err := c.addAll(ctx, plan.Put, accounts)
	if err != nil {
		return plan, err
	}
	var refusal error // which holds up no other account
	for _, r := range plan.Put {
		if refused[r.Name] != nil {
			refusal = cmp.Or(refusal, refused[r.Name])
			continue
		}
		r.MemberPasswords, r.MemberNets = accounts[r.Name].MemberPasswords, accounts[r.Name].MemberNets
		r.MemberRules, r.Named = accounts[r.Name].MemberRules, accounts[r.Name].Named
		accounts[r.Name] = r
	}
	for name, r := range accounts {
		for _, alias := range r.Aliases { // of an account that a command has added: Reconcile sees to the database's own
			if _, isName := accounts[alias.Name]; isName && alias.Name != name && alias.Lost == 0 && !r.FromDatabase {
				if err := c.dropShadowedAlias(ctx, name, alias.Name); err != nil {
					return plan, err
				}
			}
		}
	}
	err = errors.Join(c.placeAliases(ctx, accounts, userdb.Plussed(answer), aliases), c.gatherStalePasswords(ctx, accounts))
	if err == nil && refusal != nil {
		return plan, notAdded{refusal}
	}
	return plan, errors.Join(refusal, err)
}

// allAccounts visits every portion's records, and so an account that is moving twice.
func (c *Client) allAccounts(ctx context.Context, visit func(path string, a Account)) error {
	_, err := c.scan(ctx, portionKey, func(path string, value []byte, revision int64) error {
		_, name, _ := strings.Cut(path, "/")
		a, err := decodeAccount(name, value, revision)
		visit(portionKey+path, a)
		return err
	})
	return err
}

// withBrought adds the accounts that lone pairs have brought and that have no place yet, so that each keeps its key, and no other id gets it.
func (c *Client) withBrought(ctx context.Context, accounts map[string]auth.Record, retired, hadOwner map[string]bool) (map[string]auth.Record, error) {
	o, err := readOrigins(ctx, c)
	if err != nil {
		return nil, err
	}
	all, taken := maps.Clone(accounts), map[string]bool{}
	for _, r := range accounts {
		taken[r.ID] = r.ID != ""
	}
	for name := range o.brought {
		if _, found := accounts[name]; found || retired[name] {
			continue
		}
		if hadOwner[name] {
			left, err := c.departures(ctx, name)
			if err != nil {
				return nil, err
			}
			o.forget(name, left)
		}
		a := Account{Name: name}
		if len(o.brought[name]) > 0 && o.keep(&a) == nil {
			a.ID = auth.IDIn(a.Key())
			if taken[a.ID] { // a pair's word must not put that account on hold
				a.ID = standInID(a.Key(), a.ID)
			}
			all[name] = a.Record()
		}
	}
	return all, nil
}

// withoutOvertaken leaves out the accounts whose lines have changed since the listing began. written has the paths of the records
// that have been written since. That alone doesn't count, as a move that waits may write its record for ever.
func (c *Client) withoutOvertaken(ctx context.Context, put []auth.Record, accounts map[string]auth.Record, written map[string]string) ([]auth.Record, error) {
	overtaken := map[string]bool{}
	for _, r := range put {
		if written[r.Name] == "" {
			continue
		}
		changed, err := c.changedDuringListing(ctx, written[r.Name], accounts[r.Name])
		if err != nil {
			return nil, err
		}
		if changed {
			overtaken[r.Name] = true
		}
	}
	// An alias goes from one record to another, so none changes hands on an answer that is outdated.
	return slices.DeleteFunc(put, func(r auth.Record) bool {
		return overtaken[r.Name] || len(overtaken) > 0 && !slices.Equal(r.Aliases, accounts[r.Name].Aliases)
	}), nil
}

// changedDuringListing looks at each version of a record, back to the listing's start, as a change may have been undone since.
func (c *Client) changedDuringListing(ctx context.Context, path string, now auth.Record) (bool, error) {
	for revision := int64(0); revision == 0 || revision >= c.listingBegan; {
		got, err := c.get(ctx, path, etcd.WithRev(revision))
		if err != nil || len(got.Kvs) == 0 {
			return true, err
		}
		then, _ := decodeAccount(now.Name, got.Kvs[0].Value, 0) // one that was damaged differs
		if then.Record().Line() != now.Line() {
			return true, nil
		}
		revision = got.Kvs[0].ModRevision - 1
	}
	return false, nil
}

var errOvertaken = errors.New("a command has changed the account since it was read")

// putAll changes the accounts that the directory had before.
func (c *Client) putAll(ctx context.Context, records []auth.Record, before map[string]auth.Record) error {
	writers, writing := errgroup.WithContext(ctx)
	writers.SetLimit(importWriters)
	for _, r := range records {
		old, exists := before[r.Name]
		if !exists {
			continue
		}
		writers.Go(func() error {
			_, err := c.Update(writing, r.Name, func(a *Account) error {
				if a.Record().Line() != old.Line() {
					return errOvertaken
				}
				a.take(r)
				return nil
			})
			if errors.Is(err, errOvertaken) || errors.Is(err, auth.ErrUnknown) {
				return nil // the next round sees to it
			}
			return err
		})
	}
	return writers.Wait()
}

// addAll adds the others. It returns why some can't be added now, by name.
func (c *Client) addAll(ctx context.Context, records []auth.Record, before map[string]auth.Record) (refused map[string]error, _ error) {
	records = slices.DeleteFunc(slices.Clone(records), func(r auth.Record) bool { return before[r.Name].Name != "" })
	if len(records) == 0 {
		return nil, nil
	}
	placer, err := newPlacer(ctx, c)
	if err != nil {
		return nil, err
	}
	recalled, err := c.recollect(ctx, placer.origins.known)
	if err != nil {
		return nil, err
	}
	refused = map[string]error{}
	var added []Account
	for _, r := range records {
		// Even a fleet's only pair is waited for: a database doesn't have its keys, as its account file does.
		if o := placer.origins; o.silent != "" && len(o.brought[r.Name]) == 0 {
			refused[r.Name] = o.errSilent(r.Name)
			continue
		}
		a := newAccount(r, "")
		if err := c.keepWithForgotten(ctx, recalled, &a); err != nil {
			refused[r.Name] = err
			continue
		}
		switch err := placer.assign(ctx, &a); {
		case err != nil:
			refused[r.Name] = err
		case auth.NameOf(a.Key()) != a.Name:
			_, refused[r.Name] = c.importChecked(ctx, a, "")
		default:
			added = append(added, a)
		}
	}
	writers, writing := errgroup.WithContext(ctx)
	writers.SetLimit(importWriters)
	for batch := range slices.Chunk(added, importBatch) {
		writers.Go(func() error {
			_, err := c.create(writing, batch)
			return err
		})
	}
	return refused, cmp.Or(writers.Wait(), placer.colleagues.save(ctx, c))
}

// placeAliases tells routers of the accounts' aliases. placed is what they know now.
func (c *Client) placeAliases(ctx context.Context, accounts map[string]auth.Record, plussed map[string]bool, placed map[string]string) error {
	owners := map[string]string{}
	for name, r := range accounts {
		for _, alias := range r.Aliases {
			owners[alias.Name] = max(owners[alias.Name], name)
		}
	}
	// One that no account has yet, as before a rename, leads nowhere. So it is deferred, and not taken for a detail.
	for address := range plussed {
		if _, isName := accounts[address]; !isName && owners[address] == "" {
			owners[address] = address
		}
	}
	var ops []etcd.Op
	for alias, name := range owners {
		if placed[alias] != name {
			ops = append(ops, etcd.OpPut(aliasPath(alias), name))
		}
	}
	for alias := range placed {
		if owners[alias] == "" {
			ops = append(ops, etcd.OpDelete(aliasPath(alias)))
		}
	}
	return c.each(ctx, ops)
}

// gatherStalePasswords updates the shared mailboxes that carry something else than their members now have.
func (c *Client) gatherStalePasswords(ctx context.Context, accounts map[string]auth.Record) error {
	renamed := map[string]string{}
	for name, r := range accounts {
		if auth.NameOf(r.Key()) != name {
			renamed[r.Key()] = name
		}
	}
	for name, shared := range accounts {
		if len(shared.Members) == 0 {
			continue
		}
		passwords, nets, rules := carried(shared.Members, func(key string) auth.Record { return accounts[cmp.Or(renamed[key], auth.NameOf(key))] })
		if !maps.Equal(passwords, shared.MemberPasswords) || !maps.EqualFunc(nets, shared.MemberNets, slices.Equal) || !maps.EqualFunc(rules, shared.MemberRules, auth.Rules.Equal) {
			if err := c.gatherPasswords(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// ForgetID is auth.Record's, for an account that keeps its mail.
func (c *Client) ForgetID(ctx context.Context, name string) error {
	_, err := c.Update(ctx, name, func(a *Account) error {
		r := a.Record()
		if a.ID != "" {
			a.GaveUp = append(without(a.GaveUp, a.ID), a.ID)
		}
		r.ForgetID()
		a.take(r)
		return nil
	})
	return err
}
