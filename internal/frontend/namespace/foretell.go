package namespace

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Intend hears of mail that is about to go into or out of Junk. done says whether that may have happened with no word to the watcher, or may yet.
type Intend func(owner auth.Account, deeds []mailbox.Deed) (done func(mayYet bool))

type intendKey struct{}

// WithIntend returns a context whose transfers are foretold, unless intend is nil.
func WithIntend(ctx context.Context, intend Intend) context.Context {
	return context.WithValue(ctx, intendKey{}, intend)
}

// Transfer is both ends of a MOVE or a COPY.
type Transfer struct {
	From   backend.Account
	Folder backend.Ref
	To     backend.Destination
	Owner  auth.Account // of that
}

// Foretold makes a transfer of some messages, once Intend has heard of it.
func Foretold(ctx context.Context, t Transfer, uids []mailbox.UID, transfer func() error) error {
	done, err := foretell(ctx, t, uids)
	if err != nil {
		return err
	}
	err = transfer()
	done(errors.Is(err, backend.ErrUnconfirmed) || errors.Is(err, backend.ErrStopped))
	return err
}

// foretell fails only if the transfer would have the same wait in vain. Any other refusal is left to that.
func foretell(ctx context.Context, t Transfer, uids []mailbox.UID) (done func(mayYet bool), _ error) {
	intend, _ := ctx.Value(intendKey{}).(Intend)
	if intend == nil {
		return func(bool) {}, nil
	}
	deeds, err := t.junkDeeds(ctx, uids)
	if errors.Is(err, backend.ErrUnavailable) {
		return nil, err
	}
	return intend(t.Owner, deeds), nil
}

// junkDeeds returns none unless either end is Junk.
func (t Transfer) junkDeeds(ctx context.Context, uids []mailbox.UID) (deeds []mailbox.Deed, _ error) {
	tree, err := t.From.Tree(ctx)
	from := placeIn(tree, func(f backend.Folder) bool { return f.ID == t.Folder.Folder })
	if err == nil && t.To.Account != t.From {
		tree, err = t.To.Account.Tree(ctx)
	}
	to := placeIn(tree, func(f backend.Folder) bool { return f.Name == t.To.Name })
	if err != nil || from.Use != `\Junk` && to.Use != `\Junk` {
		return nil, err
	}
	entries, err := t.From.Entries(ctx, t.Folder, uids)
	for _, e := range entries {
		deeds = append(deeds, mailbox.Deed{Verb: mailbox.Moved, From: from, To: to, Content: e.Content, Size: e.Size})
	}
	return deeds, err
}

func placeIn(tree backend.Tree, is func(backend.Folder) bool) mailbox.Place {
	if i := slices.IndexFunc(tree.Folders, is); i >= 0 {
		return mailbox.Place{Name: tree.Folders[i].Name, Use: tree.Folders[i].Use}
	}
	return mailbox.Place{}
}

func (r route) transfer() Transfer { return Transfer{r.from.handle, r.folder, r.to, r.owner} }

// foretoldCopier is Foretold for a COPY in parts, which the server finishes even after a crash.
type foretoldCopier struct {
	backend.Copier
	transfer Transfer
	parts    []func(mayYet bool)
	filed    bool // all of it
}

func (c *foretoldCopier) Add(ctx context.Context, uids []mailbox.UID) error {
	done, err := foretell(ctx, c.transfer, uids)
	if err != nil {
		return err
	}
	c.parts = append(c.parts, done)
	return c.Copier.Add(ctx, uids)
}

func (c *foretoldCopier) File(ctx context.Context) (backend.Placed, bool, error) {
	p, more, err := c.Copier.File(ctx)
	c.filed = err == nil && !more
	return p, more, err
}

func (c *foretoldCopier) Close() bool {
	committed := c.Copier.Close()
	for _, done := range c.parts {
		done(committed && !c.filed)
	}
	return committed
}
