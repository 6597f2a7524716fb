package directory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A legal hold is a note in one pair's copy, so an owner that the operator names must be given it. A hold that can't be asked about
// is a hold: the account stays, until the silent pair is excused. But owners are named before the servers may reach a restored directory.
// Such a naming is Unasked. It ends no doubt and settles no claim, so nobody serves the account if another pair turns out to have had it.

// excuseLife is how long accounts may be taken from a silent pair that has been excused.
const excuseLife = time.Hour

// naming is one command's work of giving accounts to an owner.
type naming struct {
	owner  string
	b      *bulletin
	now    int64           // the directory's revision
	silent map[string]bool // the pairs that are not asked again
}

func (c *Client) beginNaming(ctx context.Context, owner string) (naming, error) {
	b, err := c.bulletin(ctx)
	if err != nil {
		return naming{}, err
	}
	now, err := c.get(ctx, idKey)
	if err != nil {
		return naming{}, err
	}
	return naming{owner, b, now.Header.Revision, map[string]bool{}}, nil
}

// unheard reports whether the directory was restored, and neither side of a pair has reported since.
func (n naming) unheard(pair string) bool {
	return max(n.b.reported[sideName(pair, mailbox.A)], n.b.reported[sideName(pair, mailbox.B)]) < n.now-restoreJump
}

// isStillUnasked is for an account that is named again. The directory no longer says which pair had it.
func (n naming) isStillUnasked(a Account) bool {
	if !a.Unasked || a.Assumed < n.now-restoreJump {
		return false
	}
	return slices.ContainsFunc(without(slices.Collect(maps.Keys(n.b.started)), n.owner), n.unheard)
}

// losers returns the other pairs that may have served an account last.
func (n naming) losers(a Account) []string {
	pairs := []string{a.Pair}
	for _, k := range n.b.claims {
		if k.contests(a) && !slices.Contains(pairs, k.pair) {
			pairs = append(pairs, k.pair)
		}
	}
	return without(pairs, n.owner)
}

// carryHold gives the owner, under a key, any legal hold that an account has elsewhere. claimed says that the owner has claimed the account.
func (c *Client) carryHold(ctx context.Context, n naming, a Account, key string, claimed bool) (unasked bool, _ error) {
	unasked = n.isStillUnasked(a)
	for _, pair := range n.losers(a) {
		willReport := n.unheard(pair) && (claimed || n.unheard(n.owner))
		err, limit := ErrNoAnswer, consentPatience
		if willReport || n.b.excused[pair] {
			limit = holdPatience
		}
		if !n.silent[pair] {
			err = c.askWithin(ctx, limit, pair, request{Erase: a.Key()})
		}
		wasSilent := n.silent[pair]
		n.silent[pair] = errors.Is(err, ErrNoAnswer)
		switch _, held := errors.AsType[refusal](err); {
		case err == nil:
		case held:
			if err := c.askConsent(ctx, n.owner, request{Hold: key}); err != nil {
				return false, fmt.Errorf("%s stays on pair %s, as it must keep its legal hold: %w", a.Name, a.Pair, err)
			}
		case !n.silent[pair]:
			return false, err
		case willReport:
			unasked = true
		case !n.b.excused[pair]:
			return false, fmt.Errorf("%s is unchanged, as pair %s may have it under a legal hold, and %w. Try again; "+
				"or run `twinbox pair excuse %[2]s` first, and then set its holds again", a.Name, pair, ErrNoAnswer)
		case !wasSilent:
			slog.Warn("a pair that was excused can't say which of its accounts are under a legal hold: if any was, set that again", "pair", pair)
		}
	}
	return unasked, nil
}
