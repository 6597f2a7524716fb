package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestEachNameHasItsCertificate(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	dirs := map[string]string{}
	table := func(name string) string {
		dirs[name] = t.TempDir()
		cert, key, err := pair.WriteCertificate(dirs[name])
		must.Succeed(t, err)
		return fmt.Sprintf("[%s]\ncert_file = %q\nkey_file = %q\n", name, cert, key)
	}
	shows := func(asked, table string) {
		t.Helper()
		trusted := x509.NewCertPool()
		trusted.AppendCertsFromPEM(must.Get(os.ReadFile(dirs[table] + "/cert.pem"))(t))
		c, err := client.DialIMAPS(p.A.IMAPS, patience, &tls.Config{ServerName: asked, InsecureSkipVerify: true, // they are all for localhost
			VerifyConnection: func(s tls.ConnectionState) error {
				_, err := s.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: trusted})
				return err
			}})
		if err != nil {
			t.Fatalf("%q didn't get the certificate of [%s]: %v", asked, table, err)
		}
		must.Succeed(t, errors.Join(c.Login(pair.User(0), pair.Password), c.Close()))
	}
	const exact, wild, added = `tls.names."mail.acme.test"`, `tls.names."*.acme.test"`, `tls.names."beta.test"`
	config := fmt.Sprintf("imap.listen_tls = %q\n", p.A.IMAPS) + table("tls") + table(exact) + table(wild)
	must.Succeed(t, p.A.Configure(config))
	pairtest.Link(t, p)
	for asked, want := range map[string]string{"MAIL.acme.test": exact, "imap.acme.test": wild, "acme.test": "tls", "a.b.acme.test": "tls", "beta.test": "tls", "": "tls"} {
		shows(asked, want)
	}
	_, _, err := pair.WriteCertificate(dirs[exact])
	must.Succeed(t, err)
	shows("mail.acme.test", exact)

	config += table(added)
	for _, bad := range []string{"[tls.names.'c.test']\ncert_file = 'none'\nkey_file = 'none'", "[tls.names.'c.test']\nkey_file = 'none'", table("tls.names.'C test'")} {
		reload(t, p.A, config+bad, "was not reloaded")
		shows("beta.test", "tls")
	}
	reload(t, p.A, config, "applied=tls.names")
	shows("beta.test", added)
}
