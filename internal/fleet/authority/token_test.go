package authority

import (
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/trust"
)

func someToken(t testing.TB) Token {
	s := must.Get(Folder(t.TempDir()).found())(t)
	key := must.Get(trust.KeyOfToken("secret").Parse())(t)
	return Token{Endpoints: []string{"https://etcd:2379"}, Secret: "secret", Certificate: must.Get(s.sign(newTemplate("join", time.Hour), key))(t)}
}

func TestATokenExpiresAndIsNoGoodForAServer(t *testing.T) {
	token := someToken(t)
	must.Get(ParseToken(token.String()+"\n", time.Now()))(t)
	must.Get(ParseToken("\ufeff"+token.String()[:40]+" \r\n  "+token.String()[40:], time.Now()))(t) // Bug PB9.
	if _, err := ParseToken(token.String(), time.Now().Add(2*time.Hour)); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("an old token: %v", err)
	}
	if c := must.Get(x509.ParseCertificate(token.Certificate))(t); c.IsCA || len(c.ExtKeyUsage) != 1 || c.ExtKeyUsage[0] != x509.ExtKeyUsageClientAuth {
		t.Errorf("its certificate is good for %v", c.ExtKeyUsage)
	}
}

func TestAnEtcdWithoutTLSMustBeOnLoopback(t *testing.T) {
	for endpoints, good := range map[string]bool{"https://a:1 https://b:1": true, "http://127.0.0.1:1": true, "http://etcd.invalid:1": false, "https://a:1 http://127.0.0.1:1": false, "a:1": false, "": false} {
		if err := checkEndpoints(strings.Fields(endpoints)); (err == nil) != good {
			t.Errorf("%q: %v", endpoints, err)
		}
	}
}

func FuzzToken(f *testing.F) {
	f.Add(someToken(f).String())
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text, time.Time{}); err == nil {
			must.Get(ParseToken(token.String(), time.Time{}))(t)
		}
	})
}
