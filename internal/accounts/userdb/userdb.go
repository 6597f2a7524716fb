// Package userdb looks accounts up in PostgreSQL, MySQL or LDAP, with the operator's own queries.
//
// A database is never on the mail path for an account that is known. A Follower lists it now and then, and
// brings a copy up to date: a lone side's account file, or a fleet's directory. Deliveries and logins go by that copy.
// The database itself is asked only before a name is called unknown, or a password wrong.
package userdb

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sync/singleflight"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
)

const (
	// patience is for a question that a client waits for.
	patience = 2 * time.Second
	// maxQuestions is how many of those are under way at once.
	maxQuestions = 8
	probeEvery   = 500 * time.Millisecond
)

var (
	errAway     = errors.New("the database of accounts is away")
	errReferred = errors.New("the LDAP server refers to another")
)

// driver is one kind of database.
type driver interface {
	// rows returns the accounts that have a name or alias, or with "" all.
	rows(ctx context.Context, name string) (result, error)
	close()
}

type result struct {
	rows      []row
	referrals []string // where more may be
	leads     []Lead
}

// row is an account in the database's own words.
type row struct {
	name, password, quota, messages, id, nets string
	disabled                                  bool
	idExpected                                bool // the settings ask for ids, so one that is "" is missing
	unjudged                                  bool // the server can't say whether it is disabled
	apps                                      string
	changed                                   string // see auth.Rules
	noApps                                    bool
	denied                                    auth.Services
	aliases, otherNames                       []string
}

// DB is safe for concurrent use.
type DB struct {
	config config.Database
	driver driver
	log    *slog.Logger

	claiming   singleflight.Group
	claimed    sync.Map // the addresses that it had when Claims last got an answer
	failing    sync.Map // those that are being asked about again, as a question has failed and the probe has not
	denied     denials
	questions  chan struct{}
	doubt      chan struct{}                 // asks for a probe
	probed     atomic.Pointer[chan struct{}] // closed at the end of a probe that has not begun yet
	away       atomic.Bool
	turnedAway atomic.Bool // the last probe was answered, with a refusal
	open       context.Context
	closed     context.CancelFunc
}

// Open reads a file of settings. It does not wait for the database, and succeeds while that is away.
func Open(path string, log *slog.Logger) (*DB, error) {
	c, err := config.LoadDatabase(path)
	if err != nil {
		return nil, err
	}
	db := &DB{config: c, log: log, questions: make(chan struct{}, maxQuestions), doubt: make(chan struct{}, 1)}
	if c.Driver == "ldap" {
		db.driver, err = openLDAP(c)
	} else {
		db.driver, err = openSQL(c)
	}
	if err = cmp.Or(err, auth.CheckScheme(c.DefaultScheme)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	db.open, db.closed = context.WithCancel(context.Background())
	db.probed.Store(new(make(chan struct{})))
	go db.watch()
	return db, nil
}

// Close ends the connections.
func (db *DB) Close() {
	db.closed()
	db.driver.close()
}

// Answer is all the accounts that the database has.
type Answer struct {
	Accounts []auth.Record // one that should have an id, and has none, is held as auth.NoID
	Leads    []Lead
	Troubles []auth.Trouble
}

// List returns every account. A database with none is likelier to be broken than right, so that is an error.
func (db *DB) List(ctx context.Context) (a Answer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, db.config.Timeout.Duration)
	defer cancel()
	listed := db.denied.beforeListing()
	found, err := db.driver.rows(ctx, "")
	if err != nil {
		return a, err
	}
	t := auth.Tally{}
	for _, row := range found.rows {
		r, err := db.record(row)
		if r.Name == "" {
			t.Note("left out, as the database gives no name that an account can have", fmt.Sprintf("%.60q", row.name))
			continue
		} else if err != nil {
			t.Note("can't log in, as the database gives "+err.Error(), r.Name)
		} else if advice := auth.CostAdvice(r.Password); advice != "" {
			t.Note(advice, r.Name)
		} else if r.Password != "" && auth.CheckHash(r.Password) != nil {
			t.Note("can't log in, as the database gives a password that is damaged, or in another scheme (see default_scheme)", r.Name)
		}
		if row.idExpected && row.id == "" {
			r.Held = auth.NoID
		}
		r.MayBeAnothers = row.id == "" && !db.config.NamesNeverReused
		a.Accounts = append(a.Accounts, r)
	}
	a.Leads, a.Troubles = found.leads, t.Troubles()
	for _, referral := range found.referrals {
		a.Troubles = append(a.Troubles, auth.Trouble{What: fmt.Sprintf("the LDAP server refers to %s, which is not followed, so mail for unknown names is deferred: "+
			"ask a server that has all accounts or, if none is there, add it to ldap.ignore_referrals", referral)})
	}
	if len(a.Accounts) == 0 {
		return a, errors.New("it lists no account at all")
	}
	listed(a)
	return a, nil
}

// Lookup returns the account that has a name or alias now. It fails with auth.ErrUnknown only on the database's word.
func (db *DB) Lookup(ctx context.Context, name string) (auth.Record, error) {
	if !isName(name) {
		return auth.Record{}, auth.ErrUnknown
	}
	var found result
	if err := db.ask(ctx, func(ctx context.Context) (err error) {
		found, err = db.driver.rows(ctx, name)
		return err
	}); err != nil {
		return auth.Record{}, err
	}
	for _, row := range found.rows {
		// The database may take more spellings for the same, as MySQL does accents.
		if r, _ := db.record(row); r.Name == name || r.Name != "" && r.HasAlias(name) {
			return r, nil
		}
	}
	if len(found.referrals) > 0 {
		return auth.Record{}, fmt.Errorf("%w: %s may be at %s", errReferred, name, found.referrals[0])
	}
	return auth.Record{}, auth.ErrUnknown
}

// ConfirmsQuota reports whether the database says now what a copy does of an account's quota, or has no say in it.
func (db *DB) ConfirmsQuota(ctx context.Context, copied auth.Follower, name string) bool {
	ours, err := copied.Current(name)
	if db == nil || err != nil || !ours.FromDatabase {
		return err == nil
	}
	now, err := db.Lookup(ctx, name)
	return err == nil && now.Quota == ours.Quota && now.MessageQuota == ours.MessageQuota
}

// Denies reports whether the database says now that there is no such name.
func (db *DB) Denies(name string) bool {
	_, err := db.Lookup(context.Background(), name)
	return errors.Is(err, auth.ErrUnknown)
}

// ask puts a question that a client waits for. While the database is known to be away, nobody waits.
func (db *DB) ask(ctx context.Context, question func(context.Context) error) error {
	if db.away.Load() {
		return errAway
	}
	return db.put(ctx, question)
}

// put is ask, even of a database that is taken to be away.
func (db *DB) put(ctx context.Context, question func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := errCrowded
	select {
	case db.questions <- struct{}{}:
		err = question(ctx)
		<-db.questions
	case <-ctx.Done():
	}
	if err != nil {
		db.askForProbe()
	}
	return err
}

var errCrowded = errors.New("too many questions for the database of accounts")

// askForProbe has a probe begin soon, and returns a channel that is closed at its end.
func (db *DB) askForProbe() <-chan struct{} {
	next := *db.probed.Load()
	select {
	case db.doubt <- struct{}{}:
	default:
	}
	return next
}

// foundAway reports, after a question has failed, whether the database is to blame. It may wait for a probe.
func (db *DB) foundAway(ctx context.Context) bool {
	if !db.away.Load() {
		select {
		case <-db.askForProbe():
		case <-ctx.Done():
		case <-db.open.Done():
		}
	}
	return db.away.Load()
}

// watch probes the database after each failure, and then until it answers.
func (db *DB) watch() {
	for {
		var again <-chan time.Time
		if db.away.Load() {
			again = time.After(probeEvery)
		}
		select {
		case <-db.open.Done():
			return
		case <-db.doubt:
		case <-again:
		}
		this := db.probed.Swap(new(make(chan struct{})))
		db.probe()
		close(*this)
		if db.away.Load() { // which also answers those who wait for the next
			close(*db.probed.Swap(new(make(chan struct{}))))
		}
	}
}

// probe asks a question of our own. Only that decides that the database is away, as a client can pick its own to fail.
func (db *DB) probe() {
	ctx, cancel := context.WithTimeout(db.open, patience)
	defer cancel()
	_, err := db.driver.rows(ctx, "probe@twinbox.invalid")
	if db.open.Err() != nil {
		return
	}
	db.turnedAway.Store(turnsAway(err) || overLimit(err))
	switch was := db.away.Swap(err != nil); {
	case err == nil && was:
		db.log.Info("the database of accounts answers again")
	case err != nil && !was:
		db.log.Warn("the database of accounts is away, so mail for unknown names is deferred", "error", err)
	}
}

func isName(name string) bool {
	_, err := auth.Record{Account: auth.Account{Name: name}}.Checked()
	return err == nil && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsSpace)
}

// record has no name if the row has none that will do. With an error it takes mail, but no login.
func (db *DB) record(from row) (r auth.Record, err error) {
	if !isName(from.name) {
		return r, nil
	}
	r.Name, r.FromDatabase, r.ID = auth.Canonical(from.name), true, auth.HashID(from.id)
	for _, alias := range from.aliases {
		if isName(alias) {
			r.Aliases = append(r.Aliases, auth.Alias{Name: auth.Canonical(alias)})
		}
	}
	for _, name := range from.otherNames {
		r.OtherNames = append(r.OtherNames, auth.Canonical(name))
	}
	if nets := strings.FieldsFunc(from.nets, func(c rune) bool { return c == ',' || unicode.IsSpace(c) }); len(nets) > 0 {
		r.Nets = nets
	}
	if r.SetPassword(db.stored(from.password)) != nil {
		err = errors.New("a password in no known scheme (see default_scheme)")
	}
	if setQuota(&r, from) != nil {
		err = errors.New("a quota that can't be read")
	}
	r.Listed = auth.Rules{Deny: from.denied, Changed: from.changed, NoApps: from.noApps}
	if problem := r.Listed.Apps.Add(from.apps); problem != nil {
		r.Listed.Apps, err = nil, problem
	}
	if from.unjudged {
		err = errors.New("no answer to the filter ldap.disabled (check its spelling, and let bind_dn search its attributes)")
	}
	if r.Disabled = r.Disabled || from.disabled || err != nil; r.Disabled {
		r.Password = ""
	}
	return r, err
}

// stored gives a password its scheme, and a form that can't break out of a passwd-file's field.
func (db *DB) stored(password string) string {
	scheme, data := db.config.DefaultScheme, password
	if name, rest, closed := strings.Cut(password, "}"); closed && strings.HasPrefix(name, "{") {
		scheme, data = name[1:], rest
	} else if password == "" || password[0] == '*' || password[0] == '!' {
		return password
	}
	if strings.ContainsFunc(data, func(c rune) bool { return c == ':' || c == utf8.RuneError || unicode.IsControl(c) }) {
		scheme, data = scheme+".B64", base64.StdEncoding.EncodeToString([]byte(data))
	}
	return "{" + scheme + "}" + data
}

// setQuota takes bytes, a size such as 2G, or one of Dovecot's rules. 0 is no limit, and -1 is PostfixAdmin's for none of its own.
func setQuota(r *auth.Record, from row) error {
	var bytes, messages config.Size
	switch {
	case strings.HasPrefix(from.quota, "*:"):
		if err := r.SetQuotaRule(from.quota); err != nil {
			return err
		}
	case from.quota != "" && from.quota != "-1":
		if err := bytes.UnmarshalText(whole(from.quota)); err != nil {
			return err
		}
		r.Quota = cmp.Or(int64(bytes), auth.Unlimited)
	}
	if from.messages == "" {
		return nil
	}
	if err := messages.UnmarshalText(whole(from.messages)); err != nil {
		return err
	}
	r.MessageQuota = cmp.Or(int64(messages), auth.Unlimited)
	return nil
}
