package directory

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/trust"
)

// awayAfter is longer than it takes to leave out a silent member.
const awayAfter = 8 * time.Second

// Answers returns an error unless most members do.
func (c *Client) Answers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, awayAfter)
	defer cancel()
	_, err := c.get(ctx, idKey)
	return err
}

// Guide is how a command finds pairs: a Client or, while the directory is away, a Recollection.
type Guide interface {
	PairOf(ctx context.Context, key string) (string, error)
	PairsOrOnly(ctx context.Context, only string) ([]Pair, error)
	PublicKeys(ctx context.Context, pair string) ([]trust.PublicKey, error)
}

// Recollection is what a server has last heard of the fleet. It has no pairs if the server was started while the directory was away.
type Recollection struct {
	Own   string                       `json:"own"` // the server's pair
	Pairs []Pair                       `json:"pairs"`
	Keys  map[string][]trust.PublicKey `json:"keys"`
	// Key is that of the account that was asked for, if the server's pair has it.
	Key string `json:"key,omitempty"`
}

// Recall asks nobody.
func (s *Portion) Recall(k *Keyring, account string) Recollection {
	r := Recollection{Own: s.pair, Keys: map[string][]trust.PublicKey{}}
	k.pairs.mu.RLock()
	names := slices.Sorted(maps.Keys(k.pairs.entries))
	k.pairs.mu.RUnlock()
	for _, name := range names {
		if p, found := k.Pair(name); found {
			r.Pairs, r.Keys[name] = append(r.Pairs, p), k.OfPair(name)
		}
	}
	if a, found := s.Account(auth.Canonical(account)); found && a.Pair == s.pair {
		r.Key = a.Key()
	}
	return r
}

// PairOf implements Guide.
func (r Recollection) PairOf(_ context.Context, key string) (string, error) {
	if key == "" || key != r.Key {
		return "", fmt.Errorf("only the directory knows which pair has %s", auth.NameOf(key))
	}
	return r.Own, nil
}

// PairsOrOnly implements Guide.
func (r Recollection) PairsOrOnly(_ context.Context, only string) ([]Pair, error) {
	if only == "" {
		return r.Pairs, nil
	}
	if i := slices.IndexFunc(r.Pairs, func(p Pair) bool { return p.Name == only }); i >= 0 {
		return r.Pairs[i : i+1], nil
	}
	return nil, fmt.Errorf("the directory is away, and this server has not heard of pair %s", only)
}

// PublicKeys implements Guide.
func (r Recollection) PublicKeys(_ context.Context, pair string) ([]trust.PublicKey, error) {
	return r.Keys[pair], nil
}
