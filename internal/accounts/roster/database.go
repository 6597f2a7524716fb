package roster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/userdb"
)

// With a database, each side's account file is its copy of the answers. Each side asks for itself,
// and takes from its peer only the lines that it lacks, so a new machine needs no database to begin.

// UseDatabase has Run keep the account file up to date with a database. It comes before Connect.
func (r *Roster) UseDatabase(db *userdb.DB) error {
	r.database, r.listedBefore = db.Follow(r.copyDatabase), readListed(r.files.listedPath())
	held, err := readHolds(r.files.holdsPath())
	r.view.Store(&view{history: r.view.Load().history, held: held})
	return err
}

// idleRound is one that changed nothing. Most are like the one before, and need not read the whole file to find that out.
type idleRound struct {
	from copyInput
	plan userdb.Plan
}

type copyInput struct {
	answer uint64 // the sum of its digests
	view   *view
	alone  bool  // the peer has been declared gone
	hour   int64 // as lost aliases expire
}

var errNeverMet = errors.New("this side has never met its peer, which may know whose the names are")

func (r *Roster) copyDatabase(ctx context.Context, answer []auth.Record, leads ...userdb.Lead) (plan userdb.Plan, err error) {
	r.hearPeer()
	now := copyInput{view: r.review(), alone: r.link.PeerGone(), hour: time.Now().Truncate(time.Hour).Unix()}
	if !now.view.compared && !now.alone {
		return plan, errNeverMet
	}
	defer r.markSuccessors(ctx, now.view)
	defer r.storeIDs()
	for _, account := range answer {
		now.answer += xxhash.Sum64String(account.Line())
	}
	for _, lead := range leads {
		now.answer += xxhash.Sum64String(lead.Alias + " " + lead.Target)
	}
	if now == r.copied.from {
		r.keepListed(false)
		r.noteListing()
		return r.copied.plan, nil
	}
	latest, err := r.laterOwners(ctx, now.view, answer)
	if err != nil {
		return plan, err
	}
	held := holds{}
	r.idsStored = false
	err = r.files.editExisting(func(b book) error {
		known, err := b.known()
		if err != nil {
			return err
		}
		ids, err := readNames(b.idsPath())
		if err != nil {
			return err
		}
		recallIDs(ids, known.Accounts, answer)
		b.PutAll(now.view.held.recall(known.Accounts, answer, b.history))
		b.PutAll(b.history.recallRules(known.Accounts))
		b.history.holdSucceeded(known.Accounts, answer, latest)
		plan = userdb.Reconcile(known, answer, time.Now(), leads...)
		if !now.alone {
			b.history.refuseRemovedIDs(&plan, known)
		}
		for i, account := range plan.Put {
			if _, exists := known.Accounts[account.Name]; !exists {
				plan.Put[i].AssignedKey = auth.FirstKey(account.Name, account.ID)
			}
			plan.Put[i].Rules = account.Rules.With(b.history[plan.Put[i].Key()].Rules.changes()) // the line may have gone missing
			known.Accounts[account.Name] = plan.Put[i]
		}
		b.PutAll(plan.Put)
		for _, account := range plan.Aliased {
			if ours, line := b.Find(account.Name); line != "" && ours.Key() == account.Key() {
				b.Put(auth.WithIndirectAliases(line, account))
			}
		}
		for _, account := range known.Accounts {
			held.note(account, b.history)
		}
		if fresh := idsOf(known.Accounts); fresh != ids {
			if err := r.replaceIDs(fresh); err != nil { // the lines have them too, and a new password must not wait
				r.log.Error("can't keep the copy of the accounts' ids", "error", err)
			}
		}
		return nil
	})
	if r.copied = (idleRound{}); err == nil && len(plan.Put) == 0 {
		r.copied = idleRound{now, plan}
	}
	if err != nil {
		return plan, err
	}
	r.keepListed(len(plan.Put)+len(plan.Aliased) > 0)
	if !maps.Equal(held, r.view.Load().held) {
		r.reviewWith(&news{held: held})
	}
	r.review()
	r.noteListing()
	return plan, nil
}

const removedID = "has the id of an account that was removed here, and that the other side may have renamed, so mail is deferred until the sides are linked"

// refuseRemovedIDs makes no second mailbox for a person whose removal the peer has yet to hear of.
func (h history) refuseRemovedIDs(plan *userdb.Plan, known userdb.Known) {
	ids := map[string]bool{}
	for _, e := range h {
		if e.State == removed && e.Seen == 0 {
			for _, id := range e.ownersIDs() {
				ids[id] = true
			}
		}
	}
	refused := auth.Tally{}
	plan.Put = slices.DeleteFunc(plan.Put, func(r auth.Record) bool {
		_, exists := known.Accounts[r.Name]
		if exists || !ids[r.ID] {
			return false
		}
		plan.Refused[r.Name] = true
		refused.Note(removedID, r.Name)
		return true
	})
	plan.Troubles = append(plan.Troubles, refused.Troubles()...)
}

// editExisting is for the server, which must not take a file that has gone for one that is empty.
func (f Files) editExisting(change func(book) error) error {
	return f.edit(func(b book) error {
		if !b.Exists() {
			return fmt.Errorf("%s: %w", b.Accounts, fs.ErrNotExist)
		}
		return change(b)
	})
}

// known has the accounts whose lines have gone missing too, so that they come back under their keys.
func (b book) known() (userdb.Known, error) {
	accounts, left := b.Records(), b.history.leftNames()
	names, err := b.readNames()
	maps.DeleteFunc(accounts, func(name string, r auth.Record) bool {
		return !b.history.allows(name, r.Key()) || b.history.usurps(r, left, names)
	})
	expect := func(name, key string) {
		if _, found := accounts[name]; !found && b.history.allows(name, key) {
			accounts[name] = auth.Record{Account: auth.Account{Name: name, AssignedKey: key}, ID: auth.IDIn(key)}
		}
	}
	hadOwner := map[string]bool{}
	for _, e := range b.history {
		expect(e.Name, e.Key)
		for _, name := range e.names() {
			hadOwner[name] = true
		}
	}
	for name, key := range names.all {
		expect(name, key)
	}
	return userdb.Known{Accounts: accounts, HadOwner: func(name string) bool { return hadOwner[name] }}, err
}

// adopt takes the database's accounts that the peer has a line for, and we have none. At a first meeting it also
// takes them in place of lines that don't say whose they are, as a file from before the database would take any id.
func (r *Roster) adopt(v *view, theirs map[string]listed) error {
	replaces := func(a, ours auth.Record) bool {
		return !v.compared && ours.Key() == a.Key() && ours.ID == "" && (!ours.FromDatabase || a.ID != "")
	}
	var wanted []auth.Record
	for name, l := range theirs {
		account, _, _ := auth.ParseLine(l.Line)
		if ours, found := v.contents.Find(name); account.FromDatabase && (!found || ours.Key() != account.Key() && !v.compared || replaces(account, ours)) {
			wanted = append(wanted, account)
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	err := r.files.editExisting(func(b book) error {
		taken := map[string]bool{} // ids
		records := b.Records()     // follow may have renamed some since v
		for _, ours := range records {
			taken[ours.ID] = ours.ID != ""
		}
		for i, a := range wanted {
			wanted[i].Rules = a.Rules.With(b.history[a.Key()].Rules.changes())
			if ours, found := records[a.Name]; found && !b.history[a.Key()].SetAt.IsZero() { // follow has seen to those
				wanted[i].Members = ours.Members
			}
		}
		b.PutAll(slices.DeleteFunc(wanted, func(a auth.Record) bool {
			ours, found := records[a.Name]
			return found && !replaces(a, ours) || taken[a.ID] || !b.history.allows(a.Name, a.Key())
		}))
		return nil
	})
	if err != nil {
		return notApplied{err}
	}
	return nil
}

// askDatabase has the last word on a name that neither side knows.
func (r *Roster) askDatabase(name string) (auth.Record, error) {
	if r.database == nil {
		return auth.Record{}, auth.ErrUnknown
	}
	ctx := context.Background()
	switch _, err := r.database.Lookup(ctx, name); {
	case err == nil:
		r.database.CatchUp(ctx, name)
		if record, v, err := r.lookUp(name); err == nil && v.vouches(record) {
			return record, nil
		}
	case errors.Is(err, auth.ErrUnknown) && r.database.Failing():
		r.database.Hurry()
	case errors.Is(err, auth.ErrUnknown):
		return auth.Record{}, err
	}
	return auth.Record{}, auth.ErrBusy
}

// Refresh implements auth.Refresher.
func (r *Roster) Refresh(ctx context.Context, name string) {
	ours, err := r.Current(name)
	if err != nil || !ours.FromDatabase || r.database == nil {
		return
	}
	now, err := r.database.Lookup(ctx, name)
	if err == nil && (now.Password != ours.Password || !slices.Equal(now.Nets, ours.Nets) || !now.Listed.Equal(ours.Listed)) {
		r.database.CatchUp(ctx, name)
	}
}

// hurryDatabase is for when the sides' files differ, as one has likely had a newer answer.
func (r *Roster) hurryDatabase() {
	if r.database != nil {
		r.database.Hurry()
	}
}

// formerIDs returns the ids of those who had a name, and have been removed or renamed.
func (b book) formerIDs(name string) (ids []string) {
	for _, former := range b.history.formerOwners(name) {
		e := b.history[former.Key]
		if r, line := b.Find(e.Name); !e.gone() && r.Key() == e.Key {
			e.Line = line
		}
		ids = append(ids, e.ownersIDs()...)
	}
	return ids
}

// ownersIDs is auth.Record's, from the entry's own Line.
func (e entry) ownersIDs() []string {
	r, _, _ := auth.ParseLine(e.Line)
	r.AssignedKey = e.Key
	return append(r.OwnersIDs(), strings.Fields(e.IDs)...)
}

// ForgetID is auth.Record's, for an account that keeps its mail.
func (f Files) ForgetID(name string) error {
	return f.command(func(b book) error {
		r, line := b.Find(name)
		if !b.isAccount(r, line) {
			return b.unknown(name)
		}
		r.ForgetID()
		b.Put(r.Line())
		b.history[r.Key()] = b.entryOf(r.Name, r.Key()).becomes(active)
		return nil
	})
}
