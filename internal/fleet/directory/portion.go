package directory

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/access"
)

// Portion is a server's durable copy of its pair's accounts, and of those that are moving in or out.
// It implements auth.Source.
type Portion struct {
	Stopgaps Stopgaps

	pair string
	copy *mirror

	// These say which record to look at, and are never pruned. They are under the copy's lock.
	aliases map[string][]string // to the names of the accounts that have had it
	renamed map[string]string   // by key
	held    map[string]bool     // by name
	costly  map[string]string   // by name, what status says of its hash
	plussed map[string]bool     // the names that have a "+"

	denied          auth.Denials // by the directory
	absences        absences
	silent, probing atomic.Bool // see askUnlessSilent

	sawRestore bool // this process followed the directory until its last restore; under the copy's lock
	unreported atomic.Pointer[latecomers]
	vanished   atomic.Pointer[auth.Trouble]
}

// anyKey stands in the copy's lost for all that the pair may have had before the copy began. No account has that key.
const anyKey = "*"

// Portion reads the copy in a file, if there is one. Run keeps it up to date.
func (c *Client) Portion(pair, path string, log *slog.Logger) *Portion {
	s := &Portion{pair: pair, aliases: map[string][]string{}, renamed: map[string]string{}, held: map[string]bool{}, plussed: map[string]bool{}}
	s.costly = map[string]string{}
	s.Stopgaps.portion, s.Stopgaps.log = s, log
	if path != "" {
		s.denied.Keep(path+".details", log)
		s.Stopgaps.path = path + ".locks"
	}
	s.Stopgaps.read()
	s.copy = c.mirror(portionOf(pair), path, 20*time.Millisecond, s.index, log)
	if !s.Loaded() {
		s.copy.lost[anyKey] = time.Now().UnixNano()
	}
	s.copy.dropped = func(name, record, successor string) {
		// One that is damaged goes by its name.
		old, _ := decodeAccount(name, []byte(record), 0)
		if next, _ := decodeAccount(name, []byte(successor), 0); successor == "" || next.Key() != old.Key() {
			s.copy.lost[old.Key()] = time.Now().UnixNano()
			if id := old.Record().ExpectedID(); id != "" {
				s.copy.owners.left[old.Key()] = id
			}
		}
	}
	s.copy.named = func(name, record string) {
		s.index(name, record)
		s.settleOwner(name, record)
		s.Stopgaps.settle(name, record)
	}
	s.absences.bell, s.copy.reached = make(chan struct{}, 1), s.absences.note
	s.copy.reloading, s.copy.strict = s.noteReload, true
	// A restore is made in the directory, and passes no admin port.
	s.copy.added = func(name, record string) {
		if a, err := decodeAccount(name, []byte(record), 0); err == nil && a.RestoredBy != "" && a.Move == nil {
			access.Audit(log, "action", "account restore", "account", name, "by", a.RestoredBy)
		}
	}
	return s
}

func (s *Portion) index(name, record string) {
	if strings.Contains(name, "+") {
		s.plussed[name] = true
	}
	delete(s.held, name)
	delete(s.costly, name)
	_, stored, _ := strings.Cut(record, `"password":"`)
	stored, _, _ = strings.Cut(stored, `"`)
	if advice := auth.CostAdvice(stored); advice != "" {
		s.costly[name] = advice
	}
	if !hasAssignedKey(record) && !strings.Contains(record, `aliases":[`) && !strings.Contains(record, `"held":"`) {
		return
	}
	a, _ := decodeAccount(name, []byte(record), 0) // one that is damaged has none of them
	for _, alias := range a.Aliases {
		if !slices.Contains(s.aliases[alias.Name], name) {
			s.aliases[alias.Name] = append(s.aliases[alias.Name], name)
		}
	}
	if delete(s.renamed, a.Key()); auth.NameOf(a.Key()) != name {
		s.renamed[a.Key()] = name
	}
	if a.Held != "" {
		s.held[name] = true
	}
}

// NameNow implements auth.Renamer.
func (s *Portion) NameNow(key string) string {
	last, first := s.lastName(key), auth.NameOf(key)
	if last != first { // it may have got its first name back, which leaves no trace in its record
		if a, found := s.WithKey(key); found {
			return a.Name
		}
	}
	return last
}

// lastName returns the name that an account last had here by a rename, or else its first.
func (s *Portion) lastName(key string) string {
	s.copy.mu.RLock()
	defer s.copy.mu.RUnlock()
	return cmp.Or(s.renamed[key], auth.NameOf(key))
}

// Troubles returns the accounts that are on hold or withheld, or whose hashes are refused, and says if the copy may be out of date.
func (s *Portion) Troubles() []auth.Trouble {
	s.copy.mu.RLock()
	names, costly := slices.Collect(maps.Keys(s.held)), maps.Clone(s.costly)
	s.copy.mu.RUnlock()
	holds := auth.Tally{}
	for name, advice := range costly {
		if _, found := s.Account(name); found {
			holds.Note(advice, name)
		}
	}
	for _, name := range names {
		a, _ := s.Account(name)
		holds.Note(a.Held.Advice(), name)
	}
	return slices.Concat(s.copy.troubles(), holds.Troubles(), s.Stopgaps.troubles(), s.restoreTroubles())
}

// WithAddress returns the account that has a canonical name, or else that has it as an alias or has lately lost it.
func (s *Portion) WithAddress(address string) (Account, bool) {
	if a, found := s.Account(address); found {
		return a, true
	}
	switch owners := s.withAlias(address); len(owners) {
	case 0:
		return Account{}, false
	case 1:
		return owners[0], true
	default:
		return s.routed(address, owners)
	}
}

func (s *Portion) withAlias(alias string) (owners []Account) {
	s.copy.mu.RLock()
	names := s.aliases[alias]
	s.copy.mu.RUnlock()
	for _, name := range names {
		if a, found := s.Account(name); found && a.Record().HasAlias(alias) {
			owners = append(owners, a)
		}
	}
	return owners
}

// routed picks among accounts that have one alias, as after an earlier release's import. It picks none while the directory is away.
func (s *Portion) routed(alias string, owners []Account) (Account, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), askPatience)
	defer cancel()
	got, err := s.copy.client.get(ctx, aliasPath(alias))
	if err != nil {
		return Account{}, false
	}
	for _, a := range owners {
		if len(got.Kvs) > 0 && a.Name == string(got.Kvs[0].Value) {
			return a, true
		}
	}
	// Routers know no better, and all servers must agree.
	return slices.MinFunc(owners, func(x, y Account) int { return strings.Compare(x.Name, y.Name) }), true
}

// Run follows the directory until ctx ends.
func (s *Portion) Run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { s.absences.watchForPauses(ctx) })
	work.Go(func() { s.keepCatchingUp(ctx) })
	s.copy.run(ctx)
	work.Wait()
}

// Pair returns the name of the pair whose portion it is.
func (s *Portion) Pair() string { return s.pair }

// Loaded reports whether there is a copy at all. Without one the server takes no mail.
func (s *Portion) Loaded() bool { return s.copy.at() > 0 }

// Empty reports whether the pair has a part in no account.
func (s *Portion) Empty() bool {
	s.copy.mu.RLock()
	defer s.copy.mu.RUnlock()
	return len(s.copy.entries) == 0
}

// Account returns what the copy says of a canonical name.
func (s *Portion) Account(name string) (Account, bool) {
	value, found := s.copy.get(name)
	if !found {
		return Account{}, false
	}
	a, err := decodeAccount(name, []byte(value), 0)
	return a, err == nil
}

// WithKey returns the account that has a key now.
func (s *Portion) WithKey(key string) (Account, bool) {
	a, found := s.Account(s.lastName(key))
	if !found || a.Key() != key { // it has its first name back, or an earlier release gave that name its key again
		a, found = s.Account(auth.NameOf(key))
	}
	return a, found && a.Key() == key
}

// liveSince reports whether a key that the portion no longer has may have been in it after t. removals says when each was seen.
func (s *Portion) liveSince(key string, t int64, removals ...int64) bool {
	return s.copy.lostSince(key, t, removals) || s.copy.lostSince(anyKey, t, removals)
}

// Claims implements auth.Claimer.
func (s *Portion) Claims(address string) (bool, error) {
	known, err := s.knows(address)
	if db := s.copy.client.database; !known && err == nil && db != nil {
		return db.Claims(address)
	}
	return known, err
}

// knows is Claims, without the database. Another pair's account is known only to the directory,
// and while that is away its last word on the address stands.
func (s *Portion) knows(address string) (bool, error) {
	if err := s.AwaitNews(address); err != nil {
		return false, err
	}
	if _, found := s.WithAddress(address); found {
		return true, nil
	}
	if f, err := s.askUnlessSilent(address); err == nil {
		k := s.copy.client.keyring.Load()
		b, unread := k.bulletinSoon()
		known := f.inUse() || f.removed || s.copy.hasVanished(address, f, b)
		if !known && (unread != nil || len(without(k.mayKnowMore(b, s.copy.at()-restoreJump), s.pair)) > 0) {
			return false, auth.ErrBusy
		}
		if known {
			s.denied.Withdraw(address)
		} else {
			s.denied.Add(address)
		}
		return known, nil
	}
	s.copy.mu.RLock()
	defer s.copy.mu.RUnlock()
	had := s.plussed[address] || len(s.aliases[address]) > 0 || s.copy.reserve.vanished[address] != 0
	if !had && !s.denied.Has(address) {
		return false, auth.ErrBusy
	}
	return had, nil
}

// askUnlessSilent lets a directory that hangs hold up one lookup, and not each until the connection is given up.
// From then on it is asked aside, one question at a time, until it answers.
func (s *Portion) askUnlessSilent(address string) (finding, error) {
	ask := func() (finding, error) {
		f, _, err := s.copy.ask(address)
		s.silent.Store(errors.Is(err, errSilent))
		return f, err
	}
	if !s.silent.Load() {
		return ask()
	}
	if s.probing.CompareAndSwap(false, true) {
		go func() {
			defer s.probing.Store(false)
			_, err := ask()
			for errors.Is(err, errSilent) { // each try takes its time, and a closed client fails at once
				_, err = ask()
			}
		}()
	}
	return finding{}, errAway
}

// Current implements auth.Follower.
func (s *Portion) Current(name string) (auth.Record, error) {
	a, found := s.Account(name)
	if !found {
		return auth.Record{}, auth.ErrUnknown
	}
	return s.Stopgaps.on(a), nil
}

// Changed returns the copy's revision, once that is beyond after.
func (s *Portion) Changed(ctx context.Context, after int64) (int64, error) {
	return s.copy.beyond(ctx, after)
}

// Wait returns when the copy on disk has the change of a revision, so that no restart
// forgets it. The change must be of an account that is, or was until then, in this portion.
func (s *Portion) Wait(ctx context.Context, revision int64) error {
	return s.copy.wait(ctx, func() bool { return s.copy.saved >= revision })
}

// Find returns the accounts that the pair owns. Only the directory's own word makes a
// name unknown; for another pair's account, and in any doubt, the answer is auth.ErrBusy.
func (s *Portion) Find(name string) (auth.Record, error) {
	return s.copy.client.database.Resolve(name, s.find)
}

func (s *Portion) find(name string) (auth.Record, error) {
	if err := s.AwaitNews(name); err != nil {
		return auth.Record{}, err
	}
	if a, found := s.WithAddress(name); found && a.Pair == s.pair {
		if s.Withheld(a.Key()) != nil {
			return auth.Record{}, auth.ErrBusy
		}
		return s.Stopgaps.on(a).At(name), nil
	}
	p, revision, err := s.copy.place(name)
	if err == nil && p.pair == "" && len(s.withAlias(name)) < 2 {
		return auth.Record{}, auth.ErrUnknown
	}
	if p.pair == s.pair { // it has only just come
		ctx, cancel := context.WithTimeout(context.Background(), askPatience)
		defer cancel()
		_ = s.copy.wait(ctx, func() bool { return s.copy.revision >= revision })
		if a, found := s.Account(name); found && a.Pair == s.pair && s.Withheld(a.Key()) == nil {
			return s.Stopgaps.on(a), nil
		}
	}
	return auth.Record{}, auth.ErrBusy
}
