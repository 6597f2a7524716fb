package imapimport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/support/client"
)

// scripts copies the account's Sieve scripts, over ManageSieve.
func (j *job) scripts(ctx context.Context, s Source, l Login) error {
	var secure *tls.Config
	if !s.Plain {
		secure = s.TLS.Clone()
		secure.ServerName, _, _ = net.SplitHostPort(s.Sieve)
	}
	c, err := client.DialSieve(s.Sieve, time.Minute, secure)
	if err != nil {
		return fmt.Errorf("%w; see --sieve, --ca-file and --plain", err)
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if s.Master != "" {
		err = c.Login(l.Name, s.Master, s.MasterPassword)
	} else {
		err = c.Login("", l.Name, l.Password)
	}
	if err != nil {
		return fmt.Errorf("logging in to %s: %w", s.Sieve, err)
	}
	var set merge.ScriptSet
	if set.Texts, set.Active, err = c.Scripts(); err != nil {
		return err
	}
	warnings, err := j.home.ImportScripts(ctx, j.account, set)
	j.Warnings = append(j.Warnings, warnings...)
	return err
}
