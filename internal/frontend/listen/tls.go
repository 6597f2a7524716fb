package listen

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"twinbox.dev/twinbox/internal/config"
)

// TLS returns a server's TLS settings, or nil if it has no certificate. Each handshake
// uses the certificate that is on disk at that moment, so renewing it takes no restart.
func TLS(files config.TLS, log *slog.Logger) (*tls.Config, error) {
	if files.CertFile == "" {
		return nil, nil
	}
	c := &certificate{files: files, log: log}
	if err := c.reload(); err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.get}, nil
}

type certificate struct {
	files config.TLS
	log   *slog.Logger

	mu      sync.Mutex
	pem     [2]string // the certificate and the key, as last read
	current *tls.Certificate
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Halfway through a renewal the two files don't match, and the old pair must do.
	if err := c.reload(); err != nil {
		c.log.Error("keeping the certificate read earlier", "error", err)
	}
	return c.current, nil
}

// reload parses the files if they have changed. It reports each bad version once.
func (c *certificate) reload() error {
	certPEM, certErr := os.ReadFile(c.files.CertFile)
	keyPEM, keyErr := os.ReadFile(c.files.KeyFile)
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
