package manage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/amount"
)

var errNotInStep = errors.New("the sides are apart or catching up, and each may have mail that the other lacks: wait until `twinbox status` says OK, or give --alone")

const trash = `\Trash`

// undeletion is that work on one account.
type undeletion struct {
	job
	owner   auth.Account
	account backend.Account
	filings filings

	// What the account has. A message that has been brought back stands only for itself, and any other for all with its bytes.
	lineages map[ledger.Lineage]bool
	bodies   map[mailbox.ContentID]presence
	folders  map[mailbox.FolderID]mailbox.Folder

	returned []mailbox.ContentID
	skipped  int
	telling  sync.Mutex
}

// presence is the best reason that the account's copies of some bytes give for leaving a deleted one alone.
type presence uint8

const (
	backInTrash   presence = iota + 1 // which is enough for a double that the server dropped
	backElsewhere                     // and for a copy in Trash, as many clients delete by copying there
	neverDeleted                      // and for any
)

// needs returns the least presence at which a message is left alone.
func needs(m *ledger.Binned) presence {
	switch {
	case m.Disposal == mailbox.Doubled:
		return backInTrash
	case m.Use == trash:
		return backElsewhere
	}
	return neverDeleted
}

func (u *undeletion) noteBack(content mailbox.ContentID, use string) {
	if use == trash {
		u.bodies[content] = max(u.bodies[content], backInTrash)
	} else {
		u.bodies[content] = max(u.bodies[content], backElsewhere)
	}
}

func (j job) undelete(ctx context.Context, owner auth.Account) error {
	if !j.Apart && !j.Node.InStep() {
		return errNotInStep
	}
	deleted, err := j.Node.Bins().ReadAll(ctx, owner.Key())
	if err != nil && !(j.Apart && errors.Is(err, replica.ErrApart)) {
		return err
	}
	u := &undeletion{job: j, owner: owner, account: j.Node.Open(owner.Key()), filings: findFilings(deleted)}
	defer u.account.Close()
	err = j.Node.Look(ctx, owner.Key(), func(a replica.Reader) {
		u.takeStock(a)
		returns := a.Returns(merge.AllKnown)
		deleted = slices.DeleteFunc(deleted, func(m ledger.Binned) bool { return returns.WasPurged(&m) })
	})
	if err != nil {
		return err
	}
	ctx = backend.WithWatcher(ctx, j.MailLog.Acting(j.client, owner, j.operator).Did)
	if err := u.bringBack(ctx, u.candidates(deleted)); err != nil {
		return fmt.Errorf("%w; running the command again brings back only the rest", err)
	}
	if u.skipped > 0 {
		j.emit(Line{Skipped: u.skipped})
	}
	// A record that stays is skipped, until it expires. Those of filed mail must, as the next run pairs them again.
	_ = j.Node.Bins().Tidy(ctx, owner.Key(), u.filings.others(u.returned))
	return nil
}

func (u *undeletion) takeStock(a replica.Reader) {
	u.lineages, u.bodies, u.folders = map[ledger.Lineage]bool{}, map[mailbox.ContentID]presence{}, a.FolderFacts()
	a.EachMessage(func(m *mailbox.Message) {
		if m.Gone || m.Folder == 0 {
			return
		}
		u.lineages[u.filings.first(ledger.Lineage{Content: m.Content, First: m.ID.First(m.UIDL, m.Content)})] = true
		if m.Restored == 0 {
			u.bodies[m.Content] = neverDeleted
		} else {
			u.noteBack(m.Content, u.folders[m.Folder].Use)
		}
	})
}

// candidates returns the last deletion of each message, if that meets the conditions that need no body.
// They are in order of date, but those that may give way to another copy come last.
func (u *undeletion) candidates(deleted []ledger.Binned) []ledger.Binned {
	matching := slices.DeleteFunc(lastOfEach(deleted, nil), func(m ledger.Binned) bool {
		inFolder := u.Query.takesFolder(m.Folder, m.Use) || u.Query.takesFolder(u.folderOf(&m), m.Use)
		wanted := inFolder && !time.UnixMicro(m.At).Before(u.DeletedSince) && u.Query.takesEntry(m.Entry())
		return !wanted || m.Disposal == mailbox.HandedOff
	})
	matching = u.withoutUndated(matching)
	all := lastOfEach(matching, u.filings)
	u.skipped += len(matching) - len(all)
	slices.SortFunc(all, func(x, y ledger.Binned) int {
		return cmp.Or(cmp.Compare(needs(&y), needs(&x)), cmp.Compare(x.Date, y.Date), cmp.Compare(x.At, y.At), cmp.Compare(x.Serial, y.Serial))
	})
	return all
}

// withoutUndated leaves out, and reports, those of which nobody knows whether they meet DeletedSince.
func (u *undeletion) withoutUndated(all []ledger.Binned) []ledger.Binned {
	dated := slices.DeleteFunc(all, func(m ledger.Binned) bool { return m.Presumed && !u.DeletedSince.IsZero() })
	if left := len(all) - len(dated); left > 0 {
		u.emit(Line{Problem: fmt.Sprintf("%s: left %s that a rebuild found deleted, at a time that isn't known; to take any, leave out --deleted-since",
			u.owner.Name, amount.Count(left, "message"))})
	}
	return dated
}

// lastOfEach returns each message's last deletion. With filings, an original and its copy count as one.
func lastOfEach(deleted []ledger.Binned, f filings) []ledger.Binned {
	last := make(map[ledger.Lineage]ledger.Binned, len(deleted))
	for _, m := range deleted {
		key := f.first(m.Lineage())
		if earlier, found := last[key]; !found || supersedes(&m, &earlier) {
			last[key] = m
		}
	}
	return slices.Collect(maps.Values(last))
}

// supersedes prefers a user's deletion to the server's, one from outside Trash, a filed copy's to its original's, and then the later.
func supersedes(m, other *ledger.Binned) bool {
	isDouble, otherIsDouble := m.Disposal == mailbox.Doubled, other.Disposal == mailbox.Doubled
	if isDouble != otherIsDouble {
		return otherIsDouble
	}
	switch {
	case m.Lineage() == other.Lineage():
		return m.Supersedes(other)
	case (m.Use == trash) != (other.Use == trash):
		return other.Use == trash
	}
	return m.Arrived > other.Arrived
}

// folderOf returns the name that a message's folder has now, or had if it is gone.
func (u *undeletion) folderOf(m *ledger.Binned) string {
	if f := u.folders[m.FolderID]; f.Exists {
		return f.Name
	}
	return m.Folder
}

// skips reports whether the account still has a message, and counts those.
func (u *undeletion) skips(m ledger.Binned) bool {
	has := u.lineages[u.filings.first(m.Lineage())] || u.bodies[m.Content] >= needs(&m)
	if has {
		u.skipped++
	}
	return has
}

// choice is a deleted message that meets all the conditions.
type choice struct {
	ledger.Binned
	result  *Message
	isNew   bool // no other run has brought it back meanwhile
	refusal error
}

// bringBack reads each batch while the one before it is filed.
func (u *undeletion) bringBack(ctx context.Context, candidates []ledger.Binned) error {
	filing, ctx := errgroup.WithContext(ctx)
	filing.SetLimit(1)
	for batch := range slices.Chunk(candidates, batchSize) {
		batch = slices.DeleteFunc(batch, u.skips)
		pins, err := u.Node.Bins().Pin(ctx, batch)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			body.ReleaseAll(pins)
			return cmp.Or(filing.Wait(), err)
		}
		chosen := u.choose(ctx, batch, pins)
		filing.Go(func() error {
			defer body.ReleaseAll(pins)
			return u.file(ctx, chosen)
		})
	}
	return filing.Wait()
}

func (u *undeletion) tell(line Line) {
	u.telling.Lock()
	defer u.telling.Unlock()
	u.emit(line)
}

var errNoCopy = errors.New("no side that answers has a sound copy: try again once both do, or use `twinbox restore account`")

func (u *undeletion) choose(ctx context.Context, batch []ledger.Binned, pins []*body.Pin) (chosen []choice) {
	matcher := u.Query.matcher()
	for i, m := range batch {
		if u.skips(m) {
			continue
		}
		result, err := (*Message)(nil), errNoCopy
		if pins[i] != nil {
			result, err = matcher.match(ctx, u.account, m.Entry())
		}
		if err != nil {
			u.complain(&m, err)
		} else if result != nil {
			result.Account, result.Deleted = u.owner.Name, time.UnixMicro(m.At).UTC()
			chosen = append(chosen, choice{Binned: m, result: result})
			u.noteBack(m.Content, m.Use)
		}
	}
	return chosen
}

func (u *undeletion) complain(m *ledger.Binned, err error) {
	u.tell(Line{Problem: fmt.Sprintf("%s, folder %s, message %s: %v", u.owner.Name, m.Folder, m.Content.Name(), err)})
}

// file makes one change of them all. A folder that can't be made stops only its own mail.
func (u *undeletion) file(ctx context.Context, chosen []choice) error {
	var err error
	into, knows := mailbox.FolderName(u.Into), u.Node.Knowledge()
	if u.DryRun {
		err = u.Node.Look(ctx, u.owner.Key(), func(a replica.Reader) {
			returns := a.Returns(knows)
			for _, c := range chosen {
				c.result.Folder = returns.FolderFor(&c.Binned, into)
			}
		})
	} else if len(chosen) > 0 {
		err = u.Node.Change(ctx, u.owner.Key(), func(a replica.Editor) error {
			returner := a.Returner(knows)
			for i := range chosen {
				c := &chosen[i]
				c.result.Folder, c.isNew, c.refusal = returner.Undelete(&c.Binned, into)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	for _, c := range chosen {
		switch {
		case c.refusal != nil:
			u.complain(&c.Binned, fmt.Errorf("its folder can't be made, so name another with --into: %w", c.refusal))
		case c.isNew:
			u.returned = append(u.returned, c.Content)
			u.tell(Line{Message: c.result})
		case u.DryRun:
			u.tell(Line{Message: c.result})
		}
	}
	return nil
}
