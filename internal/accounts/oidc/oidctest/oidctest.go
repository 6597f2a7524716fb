// Package oidctest gives tests as much of an OpenID provider as a server sees.
package oidctest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Provider publishes one key.
type Provider struct {
	*httptest.Server
	Key atomic.Pointer[ecdsa.PrivateKey]
}

// NewKey returns one to sign with.
func NewKey() *ecdsa.PrivateKey { return must.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// Start returns a provider that ends with the test.
func Start(t testing.TB) *Provider {
	p := new(Provider)
	p.Key.Store(NewKey())
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := any(map[string]string{"issuer": "http://" + r.Host, "jwks_uri": "http://" + r.Host + "/keys"})
		if r.URL.Path == "/keys" {
			answer = jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: p.Key.Load().Public(), Use: "sig"}}}
		}
		json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(p.Close)
	return p
}

// Config returns the lines of a server's configuration that make it trust the provider.
func (p *Provider) Config() string {
	return fmt.Sprintf("oauth.issuer = %q\noauth.audiences = ['imap']\noauth.scope = 'mail'\n", p.URL)
}

// Claims are what a token says.
type Claims map[string]any

// Token returns a good one for ann@x, but for the changes.
func (p *Provider) Token(key *ecdsa.PrivateKey, changes Claims) string {
	all := Claims{"iss": p.URL, "aud": []string{"account", "imap"}, "exp": time.Now().Add(time.Hour).Unix(), "email": "Ann@x", "scope": "openid mail"}
	maps.Copy(all, changes)
	signer := must.Value(jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: key}, nil))
	return must.Value(must.Value(signer.Sign(must.Value(json.Marshal(all)))).CompactSerialize())
}
