package directory

import (
	"context"
	"log/slog"
	"time"

	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/frontend/auth"
)

// Share is a server's durable copy of its pair's accounts, and of those that are moving in or out.
// It implements auth.Source.
type Share struct {
	pair string
	copy *mirror
}

// Share reads the copy in a file, if there is one. Run keeps it up to date.
func (c *Client) Share(pair, path string, log *slog.Logger) *Share {
	s := &Share{pair, c.mirror(shareOf(pair), path, 20*time.Millisecond, func(string) {}, log)}
	// A restore is made in the directory, and passes no admin port.
	s.copy.added = func(name, record string) {
		if a, err := decodeAccount(name, []byte(record), 0); err == nil && a.RestoredBy != "" && a.Move == nil {
			access.Audit(log, "action", "account restore", "account", name, "by", a.RestoredBy)
		}
	}
	return s
}

// Run follows the directory until ctx ends.
func (s *Share) Run(ctx context.Context) { s.copy.run(ctx) }

// Loaded reports whether there is a copy at all. Without one the server takes no mail.
func (s *Share) Loaded() bool { return s.copy.at() > 0 }

// Account returns what the copy says of a canonical name.
func (s *Share) Account(name string) (Account, bool) {
	value, found := s.copy.get(name)
	if !found {
		return Account{}, false
	}
	a, err := decodeAccount(name, []byte(value), 0)
	return a, err == nil
}

// WithKey returns the account that has a key now.
func (s *Share) WithKey(key string) (Account, bool) {
	a, found := s.Account(auth.NameOf(key))
	return a, found && a.Key() == key
}

// Current implements auth.Follower.
func (s *Share) Current(name string) (auth.Record, error) {
	a, found := s.Account(name)
	if !found {
		return auth.Record{}, auth.ErrUnknown
	}
	return a.Record(), nil
}

// Changed returns the copy's revision, once that is beyond after.
func (s *Share) Changed(ctx context.Context, after int64) (int64, error) {
	return s.copy.beyond(ctx, after)
}

// Wait returns when the copy on disk has the change of a revision, so that no restart
// forgets it. The change must be of an account that is, or was until then, in this share.
func (s *Share) Wait(ctx context.Context, revision int64) error {
	return s.copy.wait(ctx, func() bool { return s.copy.saved >= revision })
}

// Find returns the accounts that the pair owns. Only the directory's own word makes a
// name unknown; for another pair's account, and in any doubt, the answer is auth.ErrBusy.
func (s *Share) Find(name string) (auth.Record, error) {
	if a, found := s.Account(name); found && a.Pair == s.pair {
		return a.Record(), nil
	}
	p, revision, err := s.copy.place(name)
	if err == nil && p.pair == "" {
		return auth.Record{}, auth.ErrUnknown
	}
	if p.pair == s.pair { // it has only just come
		ctx, cancel := context.WithTimeout(context.Background(), askPatience)
		defer cancel()
		_ = s.copy.wait(ctx, func() bool { return s.copy.revision >= revision })
		if a, found := s.Account(name); found && a.Pair == s.pair {
			return a.Record(), nil
		}
	}
	return auth.Record{}, auth.ErrBusy
}
