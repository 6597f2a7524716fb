package oidc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// We keep the keys ourselves. The library's set never forgets one that the provider
// has withdrawn, and lets anybody with a forged token have it call the provider.
const (
	patience = 5 * time.Second
	// keysLast is how long a withdrawn key may still be believed, while the provider answers.
	keysLast = 10 * time.Minute
	// failureLasts is how long no login waits for a provider that has not answered.
	failureLasts = time.Minute
	// fetchEvery is the most that forged tokens cost the provider.
	fetchEvery = time.Second
	maxKeySet  = 1 << 20
)

type keys struct {
	set     *oidc.StaticKeySet
	fetched time.Time
}

// currentKeys returns nil before the first fetch. Old keys serve only beside a provider that has just failed to answer.
func (p *Provider) currentKeys(ctx context.Context) (*keys, error) {
	k := p.keys.Load()
	if k == nil || time.Since(k.fetched) <= keysLast {
		return k, nil
	}
	if failed := p.failed.Load(); failed != nil && time.Since(*failed) < failureLasts {
		p.fetching.DoChan("", p.fetch)
		return k, nil
	}
	k, _ = p.newerKeys(ctx) // after a failure those are the old ones
	return k, ctx.Err()
}

// newerKeys is for a token that may be signed with a new key. All who wait share one fetch.
func (p *Provider) newerKeys(ctx context.Context) (*keys, error) {
	select {
	case result := <-p.fetching.DoChan("", p.fetch):
		return p.keys.Load(), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Provider) fetch() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchEvery+patience)
	defer cancel()
	sleep.For(ctx, fetchEvery-time.Since(p.tried))
	set, err := download(ctx, p.config.Issuer)
	if p.tried = time.Now(); err != nil {
		p.failed.Store(new(p.tried))
		p.quiet.Do(func() {
			p.log.Warn("can't fetch the keys of the OAuth provider", "issuer", p.config.Issuer, "error", err)
		})
		return nil, err
	}
	p.keys.Store(&keys{set, p.tried})
	return nil, nil
}

func download(ctx context.Context, issuer string) (*oidc.StaticKeySet, error) {
	provider, err := oidc.NewProvider(ctx, issuer)
	if err != nil {
		return nil, err
	}
	var where struct {
		Keys string `json:"jwks_uri"`
	}
	if err := provider.Claims(&where); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, where.Keys, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var published struct{ Keys []json.RawMessage }
	_ = json.NewDecoder(io.LimitReader(response.Body, maxKeySet)).Decode(&published) // there are then no keys
	set := new(oidc.StaticKeySet)
	for _, text := range published.Keys {
		// A kind of key that we don't know is passed over (RFC 7517, section 5).
		if key := new(jose.JSONWebKey); key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" {
			set.PublicKeys = append(set.PublicKeys, key.Key)
		}
	}
	if len(set.PublicKeys) == 0 {
		return nil, fmt.Errorf("%s answers %s, with no key for signing", where.Keys, response.Status)
	}
	return set, nil
}
