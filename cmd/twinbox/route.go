package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/userdb"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/route"
	"twinbox.dev/twinbox/internal/frontend/listen"
)

type routeCommand struct {
	directoryFlags
	Socketmap []string         `default:"127.0.0.1:7090" placeholder:"ADDR" help:"Where to answer Postfix (${default}). Each address may be a list, and have sockets such as unix:/run/twinbox/route."`
	HTTP      []string         `name:"http" default:"127.0.0.1:7091" placeholder:"ADDR" help:"Where to serve /metrics and /readyz, and to answer nginx (${default})."`
	SASL      []string         `name:"sasl" placeholder:"ADDR" help:"Where Postfix may have senders' passwords checked, such as unix:/var/spool/postfix/twinbox/auth."`
	Quota     []string         `placeholder:"ADDR" help:"Where Postfix may ask whether an account has room, such as 127.0.0.1:7092."`
	Allow     []config.Network `placeholder:"NET" help:"Who may use those four, besides loopback, such as 10.0.5.0/24."`

	IMAP      []string         `name:"imap" placeholder:"ADDR" help:"Pass IMAP clients on to their servers, from an address such as :143. Anybody may connect, as to the next four."`
	IMAPS     []string         `name:"imaps" placeholder:"ADDR" help:"The same for those that begin with TLS, such as :993."`
	POP3      []string         `name:"pop3" placeholder:"ADDR" help:"POP3, such as :110."`
	POP3S     []string         `name:"pop3s" placeholder:"ADDR" help:"POP3 with TLS, such as :995."`
	Sieve     []string         `placeholder:"ADDR" help:"ManageSieve, such as :4190."`
	Cert      string           `aliases:"sieve-cert" and:"tls" placeholder:"FILE" help:"The certificate for those. Without it, only clients on this machine can log in."`
	Key       string           `aliases:"sieve-key" and:"tls" placeholder:"FILE" help:"Its private key."`
	Certs     string           `placeholder:"DIR" help:"Certificates for other names, as NAME/fullchain.pem and NAME/privkey.pem. SIGHUP finds new names."`
	ProxyFrom []config.Network `placeholder:"NET" help:"Load balancers, which must begin each client's connection with a PROXY header."`
	OAuth     bool             `name:"oauth" aliases:"sasl-oauth" help:"Offer OAUTHBEARER and XOAUTH2 too. Use it if the servers have an [oauth] table."`
	Drain     time.Duration    `default:"30s" help:"How long clients may stay after SIGTERM (${default})."`

	MaxFailures        int `default:"5" placeholder:"N" help:"As the servers' login.max_failures, over all that this router passes on (${default})."`
	MaxAddressFailures int `default:"100" placeholder:"N" help:"As login.max_address_failures (${default})."`
	MaxAccountFailures int `default:"20" placeholder:"N" help:"As login.max_account_failures (${default})."`

	Database      string        `placeholder:"FILE" help:"If the accounts come from a database, its settings. Without them, mail for unknown names is deferred."`
	Cache         string        `placeholder:"DIR" help:"Where to keep a copy of the directory, for a restart while that is away (under ~/.cache/twinbox)."`
	DefaultDomain config.Domain `placeholder:"DOMAIN" help:"The domain of users who log in with none: the servers' login.default_domain."`
}

func (c routeCommand) Run() error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	log, flush := serviceLog()
	defer flush()
	certificates, err := c.certificates(reloads, log)
	if err != nil {
		return err
	}
	if len(c.IMAP)+len(c.IMAPS) > 0 && os.Getenv("GOGC") == "" {
		// This saves a sixth of each idle session. The ballast is never touched, and keeps a small heap from being collected
		// every few logins. See journal/the-front-door.md.
		debug.SetGCPercent(50)
		defer runtime.KeepAlive(make([]byte, 16<<20))
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if c.Database != "" {
			db, err := userdb.Open(c.Database, log)
			if err != nil {
				return err
			}
			d.UseDatabase(db)
		}
		cache := c.cache(log)
		isSuccessor, leave := joinCache(cache)
		defer leave()
		router := route.New(d.Atlas(cache, log), log) // before any port is open, as it reads the cache
		router.DefaultDomain = auth.DefaultDomain(c.DefaultDomain)

		var problems error
		open := func(flag string, addresses []string, rules config.Listener) net.Listener {
			if rules.Listen = addresses; len(addresses) == 0 && flag != "socketmap" && flag != "http" {
				return nil
			}
			l, err := openPorts(rules, isSuccessor, log)
			if err != nil {
				problems = errors.Join(problems, fmt.Errorf("--%s: %w", flag, err))
			}
			return l
		}
		private, public := config.Listener{Allow: c.Allow}, config.Listener{Allow: config.Everyone(), ProxyFrom: c.ProxyFrom}
		socketmap, web := open("socketmap", c.Socketmap, private), open("http", c.HTTP, private)
		router.Quota = open("quota", c.Quota, private)
		router.Doors = route.Doors{IMAP: open("imap", c.IMAP, public), IMAPS: open("imaps", c.IMAPS, public),
			POP3: open("pop3", c.POP3, public), POP3S: open("pop3s", c.POP3S, public), Sieve: open("sieve", c.Sieve, public),
			SASL: open("sasl", c.SASL, private), Failures: auth.FailureLimits{NameAndAddress: c.MaxFailures, Address: c.MaxAddressFailures, Name: c.MaxAccountFailures},
			TLS: certificates.Config, OAuth: c.OAuth, Version: version(), Drain: c.Drain}
		if problems != nil {
			return problems
		}
		log.Info("routing", "socketmap", socketmap.Addr().String(), "http", web.Addr().String(), "cache", cache)
		router.Run(ctx, socketmap, web)
		return nil
	})
}

// cache returns the folder for the copy of a directory. A router that can make none runs all the same.
func (c routeCommand) cache(log *slog.Logger) string {
	if c.Cache != "" {
		return c.Cache
	}
	var err error
	root, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":") // systemd's
	if root == "" {
		root, err = os.UserCacheDir()
		root = filepath.Join(root, "twinbox")
	}
	dir := filepath.Join(root, fmt.Sprintf("route-%.8x", sha256.Sum256(fmt.Append(nil, c.Directory, c.Config))))
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		log.Warn("can't keep a copy of the directory, so after a restart while that is away nobody can log in: give --cache", "error", err)
		return ""
	}
	return dir
}

// joinCache reports whether another router has the same cache, and so the same directory. Later ones see this one until it leaves.
func joinCache(dir string) (shared bool, leave func()) {
	_ = os.MkdirAll(dir, 0o700) // saving the copy will say what is wrong
	folder, err := os.Open(dir)
	if err != nil {
		return false, func() {}
	}
	shared = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == syscall.EWOULDBLOCK
	_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_SH) // without it, a successor is only told that its ports are in use
	return shared, func() { folder.Close() }
}

// openPorts shares them only with a router that this one succeeds. One for another directory would refuse half of all mail as unknown.
func openPorts(rules config.Listener, isSuccessor bool, log *slog.Logger) (net.Listener, error) {
	if !isSuccessor {
		alone, err := listen.Open(rules, log)
		if errors.Is(err, syscall.EADDRINUSE) {
			err = fmt.Errorf("%w; only routers with the same cache can share a port", err)
		}
		if err != nil {
			return nil, err
		}
		alone.Close()
	}
	return listen.OpenShared(rules, log)
}

// certificates reads them now, and looks for other names at each signal. A renewal needs none.
func (c routeCommand) certificates(reloads <-chan os.Signal, log *slog.Logger) (*listen.Certificates, error) {
	if c.Cert == "" && (len(c.IMAPS)+len(c.POP3S) > 0 || c.Certs != "") {
		return nil, errors.New("--imaps, --pop3s and --certs need --cert and --key")
	}
	all, err := listen.TLS(config.TLS{CertFile: c.Cert, KeyFile: c.Key}, log)
	if err != nil || c.Certs == "" {
		return all, err
	}
	go func() {
		for range reloads {
			if err := all.SetNamesIn(c.Certs); err != nil {
				log.Error("keeping the certificates read earlier", "error", err)
			} else {
				log.Info("read the certificates again")
			}
		}
	}()
	return all, all.SetNamesIn(c.Certs)
}
