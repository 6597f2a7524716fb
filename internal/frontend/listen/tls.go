package listen

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/support/domain"
	"twinbox.dev/twinbox/internal/support/textfile"
)

// Certificates are a server's. Each handshake uses what is on disk at that moment, so a renewal takes no restart.
type Certificates struct {
	// Config is nil if there is no certificate.
	Config *tls.Config

	main  *certificate
	named atomic.Pointer[map[string][]*certificate]
}

// TLS reads them all.
func TLS(files config.TLS, log *slog.Logger) (*Certificates, error) {
	cs := &Certificates{main: &certificate{files: config.Certificate{CertFile: files.CertFile, KeyFile: files.KeyFile}, log: log}}
	if files.CertFile == "" {
		return cs, nil
	}
	cs.Config = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: cs.choose}
	return cs, errors.Join(cs.main.reload(), cs.SetNames(files.Names))
}

// SetNames replaces those that clients ask for by name, unless one of them can't be read.
func (cs *Certificates) SetNames(names map[string]config.Certificate) error {
	named, err := cs.read(names)
	if err == nil {
		cs.named.Store(&named)
	}
	return err
}

func (cs *Certificates) read(names map[string]config.Certificate) (_ map[string][]*certificate, problems error) {
	named := map[string][]*certificate{}
	for name, files := range names {
		c := &certificate{files: files, log: cs.main.log}
		named[name], problems = []*certificate{c}, errors.Join(problems, c.reload())
	}
	return named, problems
}

// SetNamesIn is SetNames for a folder like certbot's, with NAME/fullchain.pem and NAME/privkey.pem. Each also serves the other names that it has.
func (cs *Certificates) SetNamesIn(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	folders := map[string]config.Certificate{}
	for _, e := range entries {
		if in := filepath.Join(dir, e.Name()); !e.Type().IsRegular() && !strings.HasPrefix(e.Name(), ".") {
			folders[strings.ToLower(e.Name())] = config.Certificate{CertFile: filepath.Join(in, "fullchain.pem"), KeyFile: filepath.Join(in, "privkey.pem")}
		}
	}
	named, err := cs.read(folders)
	if err != nil {
		return err
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		c := named[folder][0]
		for _, name := range c.current.Leaf.DNSNames {
			if name = strings.ToLower(name); name != folder {
				named[name] = append(named[name], c)
			}
		}
	}
	cs.named.Store(&named)
	return nil
}

// choose goes by the name that the client asks for (RFC 6066, section 3), and prefers one that the client will take.
func (cs *Certificates) choose(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	name, named := strings.ToLower(hello.ServerName), *cs.named.Load()
	_, parent, _ := strings.Cut(name, ".")
	candidates := slices.Concat(named[name], named[domain.OtherForm(name)], named["*."+parent], named["*."+domain.OtherForm(parent)], []*certificate{cs.main})
	if len(candidates) > 1 {
		for _, candidate := range candidates {
			if c, now := candidate.get(), time.Now(); now.After(c.Leaf.NotBefore) && now.Before(c.Leaf.NotAfter) && c.Leaf.VerifyHostname(name) == nil {
				return c, nil
			}
		}
	}
	return candidates[0].get(), nil
}

type certificate struct {
	files config.Certificate
	log   *slog.Logger

	mu      sync.Mutex
	pem     [2]string // the certificate and the key, as last read
	current *tls.Certificate
}

func (c *certificate) get() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Halfway through a renewal the two files don't match, and the old pair must do.
	if err := c.reload(); err != nil {
		c.log.Error("keeping the certificate read earlier", "error", err)
	}
	return c.current
}

// reload parses the files if they have changed. It reports each bad version once.
func (c *certificate) reload() error {
	certPEM, certErr := textfile.ReadPEM(c.files.CertFile)
	keyPEM, keyErr := textfile.Read(c.files.KeyFile)
	if c.current != nil && string(certPEM) == c.pem[0] && string(keyPEM) == c.pem[1] {
		return nil
	}
	c.pem = [2]string{string(certPEM), string(keyPEM)}
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err := cmp.Or(certErr, keyErr, err); err != nil {
		return fmt.Errorf("certificate %s with key %s: %w", c.files.CertFile, c.files.KeyFile, err)
	}
	c.current = &pair
	return nil
}
