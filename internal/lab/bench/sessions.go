package bench

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

type sessions struct {
	Count int           `default:"5000" help:"Sessions, each idling in its own account's inbox."`
	Rest  time.Duration `default:"3s" help:"How long to leave the server alone before each measurement."`
}

func (s *sessions) accounts() int { return s.Count }

func (s *sessions) run(ctx context.Context, r *rig) error {
	if r.pair == nil {
		return errNotOurs
	}
	if r.RivalOnly {
		return errors.New("this benchmark is for Twinbox only: Dovecot's processes share too much memory to add up")
	}
	if err := r.furnish(ctx, func(int) int { return 1 }); err != nil {
		return err
	}
	// The restart also gives back the heap that the sessions could have moved into unseen.
	if err := r.pair.A.Stop(); err != nil {
		return err
	}
	address, secure, err := offerTLS(r.pair.A, r.Config)
	if err != nil {
		return err
	}
	if err := errors.Join(r.start(ctx), load.Sleep(ctx, s.Rest)); err != nil {
		return err
	}
	before := r.pair.A.Usage().RSS

	idle := make([]*client.IMAP, s.Count)
	defer func() {
		for _, c := range idle {
			if c != nil {
				c.Close()
			}
		}
	}()
	err = r.each(ctx, "opening sessions", s.Count, func(_ context.Context, account int) (err error) {
		if idle[account], err = client.DialIMAPS(address, r.Patience, secure); err != nil {
			return err
		}
		c := idle[account]
		opened, err := do(c, fmt.Sprintf("LOGIN %s %s", r.user(account), pair.Password), "SELECT INBOX")
		if err != nil {
			return err
		}
		if n := opened.Folder().Messages; n != 1 {
			return fmt.Errorf("%w: %s has %d messages, not 1", errWrong, r.user(account), n)
		}
		_, err = c.Idle()
		return err
	})
	if err := errors.Join(err, load.Sleep(ctx, s.Rest)); err != nil {
		return err
	}
	after := r.pair.A.Usage().RSS
	r.figures.add("sessions", s.Count)
	r.figures.add("rss_before_mib", float64(before)/mebibyte)
	r.figures.add("rss_after_mib", float64(after)/mebibyte)
	r.figures.add("session_kb", float64(after-before)/1000/float64(s.Count))
	return r.each(ctx, "checking that the sessions still answer", s.Count, func(_ context.Context, account int) error {
		_, err := idle[account].Done()
		return err
	})
}

// offerTLS gives a server a new certificate and a port for it, from its next start.
func offerTLS(s *pair.Server, config string) (address string, trust *tls.Config, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", nil, err
	}
	return offerTLSWith(s, config, key)
}

func offerTLSWith(s *pair.Server, config string, key crypto.Signer) (address string, trust *tls.Config, err error) {
	const name = "twinbox.test"
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err1 := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secret, err2 := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(err1, err2); err != nil {
		return "", nil, err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	trust = &tls.Config{ServerName: name, RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(text)
	file := filepath.Join(s.Dir, "tls.pem")
	if err := os.WriteFile(file, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...), 0o600); err != nil {
		return "", nil, err
	}
	return s.IMAPS, trust, s.Configure(fmt.Sprintf("tls = { cert_file = %[1]q, key_file = %[1]q }\nimap.listen_tls = %[2]q\n%[3]s", file, s.IMAPS, config))
}
