package roster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Commands that were run on a spare must not reach the pair, unless they only shut somebody out or the operator says so. This file implements node.Accounts.

const (
	copyTopic = "roster-copy"
	warnTopic = "roster-spare"
)

// unsharedPaths are where a command may leave word of itself. Beside the witness is better, as nobody copies that folder to a new machine.
func (f Files) unsharedPaths() []string {
	paths := []string{auth.RealPath(f.Accounts) + ".unshared"}
	if f.Memory != "" {
		return append([]string{f.Memory + ".unshared"}, paths...)
	}
	return paths
}

// noteCommand is part of each of the operator's commands.
func (b book) noteCommand() (err error) {
	for _, path := range b.unsharedPaths() {
		if err = b.WriteLike(path, ""); err == nil {
			break
		}
	}
	return err
}

// Unshared reports whether a command has been run here since the peer last answered a round.
func (r *Roster) Unshared() bool {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	recorded := exists(r.files.historyPath()) || exists(r.files.historyCopyPath())
	return recorded && slices.ContainsFunc(r.files.unsharedPaths(), exists)
}

// Compared reports whether this machine has ever heard a peer's names.
func (r *Roster) Compared() bool { return r.files.informed() }

func (r *Roster) noteShared() {
	for _, path := range r.files.unsharedPaths() {
		_ = os.Remove(path) // one that is left can cost only a `twinbox admit`
	}
}

// WarnPeer comes before this spare hands over its mail. Some may be for a key that the pair has removed or erased, and that
// a command here has put to use. The pair must keep that for the operator, and not erase it as the old owner's.
func (r *Roster) WarnPeer(ctx context.Context, side *replica.Replica, keep bool) error {
	v := r.review()
	for some := range slices.Chunk(allBuckets(), bucketsPerCall) {
		all := v.list(some)
		w := warning{answer{History: all.History, New: !v.compared}, keep}
		if keep {
			w.Lines = all.Lines
		}
		if _, err := replica.AskTopicApart[struct{}](ctx, side, warnTopic, w); err != nil {
			return err
		}
	}
	return nil
}

// warning is some buckets of a spare's history, and with Keep of its lines.
type warning struct {
	answer
	Keep bool `json:",omitempty"`
}

func (r *Roster) answerWarning(_ context.Context, spare warning) (struct{}, error) {
	v, ours := r.review(), history{}
	for key := range spare.History {
		if v.history[key].gone() {
			ours[key] = v.history[key]
		}
	}
	markOverruled(spare.History, ours, spare.New)
	if len(ours) > 0 {
		r.reviewWith(&news{history: ours})
	}
	if spare.Keep {
		return struct{}{}, r.takeCommands(spare.answer)
	}
	return struct{}{}, r.takeRestrictions(spare.History)
}

// takeCommands carries out a spare's as if they were the peer's.
func (r *Roster) takeCommands(spare answer) error {
	v, lines := r.review(), map[string]listed{}
	defer r.review()
	maps.DeleteFunc(spare.History, func(key string, e entry) bool { return spare.New && e.mayReuseKeyOf(v.history[key]) })
	for _, l := range spare.Lines {
		lines[l.Name] = l
	}
	return r.follow(v, spare.History, lines)
}

// CountCommands returns how many accounts TakePeers would take back to an earlier state, but for restrictions.
func (r *Roster) CountCommands(ctx context.Context, side *replica.Replica) (n int, _ error) {
	theirs, err := copyPeers(ctx, side)
	if err != nil {
		return 0, err
	}
	for key, e := range r.review().history {
		held := theirs.History[key]
		rules := e.Rules.beyond(held.Rules)
		turned := e.Turn > held.Turn || e.State == erased && held.State != erased
		if turned || e.PasswordAt.After(held.PasswordAt) || e.SetAt.After(held.SetAt) || len(rules) > len(rules.Restrictions()) {
			n++
		}
	}
	return n, nil
}

// takeRestrictions repeats here the locks, denials and revoked app passwords of a spare, unless a later command has undone them.
func (r *Roster) takeRestrictions(spare history) error {
	ours := r.review().history
	maps.DeleteFunc(spare, func(key string, e entry) bool { return len(e.Rules.beyond(ours[key].Rules).Restrictions()) == 0 })
	if len(spare) == 0 {
		return nil
	}
	defer r.review()
	return r.files.edit(func(b book) error {
		for key, theirs := range spare {
			record, line := b.Find(cmp.Or(b.history[key].Name, theirs.Name))
			if line == "" || record.Key() != key || b.history[key].gone() {
				continue
			}
			e := b.entryOf(record.Name, key)
			changes := theirs.Rules.beyond(e.Rules).Restrictions()
			if record.Rules.Lock && !record.Rules.ByDomain { // a domain's lock would weaken that
				delete(changes, auth.LockPart)
			}
			b.Put(auth.WithRules(line, changes))
			e.State, e.Rules = active, e.Rules.after(changes)
			b.history[key] = e
		}
		return nil
	})
}

func allBuckets() (all []int) {
	for i := range len(digests{}) {
		all = append(all, i)
	}
	return all
}

// accountsCopy is some buckets of a side's accounts.
type accountsCopy struct {
	Lines   map[string]string // by name
	History history
}

func (r *Roster) answerCopy(_ context.Context, wanted []int) (accountsCopy, error) {
	v := r.review()
	c := accountsCopy{Lines: map[string]string{}, History: v.list(wanted).History}
	for record, line := range v.contents.All() {
		if slices.Contains(wanted, bucketOf(record.Name)) {
			c.Lines[record.Name] = auth.WithPassword(line, auth.PasswordIn(line)) // which ends it with a line break
		}
	}
	return c, nil
}

func copyPeers(ctx context.Context, side *replica.Replica) (accountsCopy, error) {
	theirs := accountsCopy{map[string]string{}, history{}}
	for some := range slices.Chunk(allBuckets(), bucketsPerCall) {
		part, err := replica.AskTopicApart[accountsCopy](ctx, side, copyTopic, some)
		if err != nil {
			return theirs, fmt.Errorf("asking for the other side's accounts: %w", err)
		}
		maps.Copy(theirs.Lines, part.Lines)
		maps.Copy(theirs.History, part.History)
	}
	return theirs, nil
}

// TakePeers makes our accounts and their history the same as the peer's. The account file is first copied, for the operator.
func (r *Roster) TakePeers(ctx context.Context, side *replica.Replica) error {
	theirs, err := copyPeers(ctx, side)
	if err != nil {
		return err
	}
	if err := r.replaceWith(theirs); err != nil {
		return fmt.Errorf("the server must be able to write the account file and its folder: %w", err)
	}
	r.noteShared()
	r.reviewWith(new(news))
	return nil
}

func (r *Roster) replaceWith(theirs accountsCopy) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.files.edit(func(b book) error {
		if err := b.keepCopy(); err != nil {
			return err
		}
		ours := b.Records()
		for name := range ours {
			if theirs.Lines[name] == "" {
				b.Delete(name)
			}
		}
		for name, line := range theirs.Lines {
			record, _, _ := auth.ParseLine(line)
			if ours[name].Line() != record.Line() {
				b.Put(line)
			}
		}
		clear(b.history)
		maps.Copy(b.history, theirs.History)
		return errors.Join(r.remember(&view{history: theirs.History}, "", ""), r.replaceIDs(""))
	})
	if err == nil {
		r.view.Store(&view{history: theirs.History})
	}
	return err
}

// keepCopy does nothing if there is one, as that may be from a try that broke off.
func (b book) keepCopy() error {
	path := auth.RealPath(b.Accounts) + ".before-admit"
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text, err := os.ReadFile(b.Accounts)
	if err != nil {
		return err
	}
	return b.WriteLike(path, string(text))
}
