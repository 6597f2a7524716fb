package listen

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug PB7.
func TestACertificateInCertbotsFolderServesAllOfItsNames(t *testing.T) {
	live := t.TempDir()
	write := func(dir string, left time.Duration, names ...string) config.TLS {
		public, key, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{DNSNames: names, NotAfter: time.Now().Add(left)}
		template.Subject.CommonName = filepath.Base(dir)
		files := config.TLS{CertFile: filepath.Join(dir, "fullchain.pem"), KeyFile: filepath.Join(dir, "privkey.pem")}
		must.Succeed(t, os.MkdirAll(dir, 0o700))
		for path, block := range map[string]*pem.Block{
			files.CertFile: {Type: "CERTIFICATE", Bytes: must.Value(x509.CreateCertificate(rand.Reader, template, template, public, key))},
			files.KeyFile:  {Type: "PRIVATE KEY", Bytes: must.Value(x509.MarshalPKCS8PrivateKey(key))},
		} {
			must.Succeed(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		}
		return files
	}
	write(filepath.Join(live, "mail.shop.test"), -time.Hour, "mail.shop.test", "old.shop.test")
	write(filepath.Join(live, "mail.shop.test-0001"), time.Hour, "mail.shop.test", "IMAP.shop.test")
	write(filepath.Join(live, "club.test"), time.Hour, "*.club.test")
	all := must.Get(TLS(write(filepath.Join(t.TempDir(), "default"), time.Hour, "mx.test"), slog.New(slog.DiscardHandler)))(t)
	must.Succeed(t, all.SetNamesIn(live))
	for name, want := range map[string]string{
		"mail.shop.test": "mail.shop.test-0001", "imap.shop.test": "mail.shop.test-0001", "old.shop.test": "mail.shop.test",
		"imap.club.test": "club.test", "other.test": "default", "": "default",
	} {
		if got := must.Value(all.Config.GetCertificate(&tls.ClientHelloInfo{ServerName: name})).Leaf.Subject.CommonName; got != want {
			t.Errorf("%q gets the certificate in %s, want %s", name, got, want)
		}
	}
}
