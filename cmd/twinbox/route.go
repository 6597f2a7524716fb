package main

import (
	"context"
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/userdb"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/route"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/postfix"
	"twinbox.dev/twinbox/internal/frontend/sieve/manage"
)

type routeCommand struct {
	directoryFlags
	Socketmap []string         `default:"127.0.0.1:7090" placeholder:"ADDR" help:"Where to answer Postfix (${default}). Either may be a list, and have sockets such as unix:/run/twinbox/route."`
	HTTP      []string         `name:"http" default:"127.0.0.1:7091" placeholder:"ADDR" help:"Where to answer nginx (${default})."`
	Allow     []config.Network `placeholder:"NET" help:"Who may ask, besides loopback, such as 10.0.5.0/24."`
	Sieve     []string         `placeholder:"ADDR" help:"Pass ManageSieve clients on to their servers, from an address such as :4190. Anybody may connect."`
	Cert      string           `name:"sieve-cert" and:"tls" placeholder:"FILE" help:"The certificate for that. Without it, only clients on this machine can log in."`
	Key       string           `name:"sieve-key" and:"tls" placeholder:"FILE" help:"Its private key."`
	SASL      []string         `name:"sasl" placeholder:"ADDR" help:"Where Postfix may have senders' passwords checked, such as unix:/var/spool/postfix/twinbox/auth."`
	Tokens    bool             `name:"sasl-oauth" help:"Offer senders OAUTHBEARER and XOAUTH2 too. Use it if the servers have an [oauth] table."`
	Database  string           `placeholder:"FILE" help:"If the accounts come from a database, its settings. Without them, mail for unknown names is deferred."`
	Cache     string           `placeholder:"DIR" help:"Keep a copy of the directory here, so as to answer after a restart while that is away."`

	DefaultDomain config.Domain `placeholder:"DOMAIN" help:"The domain of users who log in with none: the servers' login.default_domain."`
}

func (c routeCommand) Run() error {
	signal.Ignore(syscall.SIGHUP) // a router has no file to read again
	log, flush := serviceLog()
	defer flush()
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if c.Database != "" {
			db, err := userdb.Open(c.Database, log)
			if err != nil {
				return err
			}
			d.UseDatabase(db)
		}
		socketmap, err := listen.Open(config.Listener{Listen: c.Socketmap, Allow: c.Allow}, log)
		if err != nil {
			return fmt.Errorf("--socketmap: %w", err)
		}
		web, err := listen.Open(config.Listener{Listen: c.HTTP, Allow: c.Allow}, log)
		if err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		router := route.New(d.Atlas(c.Cache, log), log)
		router.DefaultDomain = auth.DefaultDomain(c.DefaultDomain)
		if err := c.passSieve(ctx, router, log); err != nil {
			return fmt.Errorf("--sieve: %w", err)
		}
		if err := c.passSASL(ctx, router, log); err != nil {
			return fmt.Errorf("--sasl: %w", err)
		}
		log.Info("routing", "socketmap", socketmap.Addr().String(), "http", web.Addr().String())
		router.Run(ctx, socketmap, web)
		return nil
	})
}

// passSieve starts the proxy for ManageSieve, if there is to be one. It runs until ctx ends.
func (c routeCommand) passSieve(ctx context.Context, router *route.Router, log *slog.Logger) error {
	if len(c.Sieve) == 0 {
		return nil
	}
	secure, err := listen.TLS(config.TLS{CertFile: c.Cert, KeyFile: c.Key}, log)
	if err != nil {
		return err
	}
	l, err := listen.Open(config.Listener{Listen: c.Sieve, Allow: config.Everyone()}, log)
	if err == nil {
		go manage.NewProxy(manage.ProxyOptions{Find: router.SieveServer, TLS: secure.Config, Log: log}).Serve(ctx, listen.Fair(l, nil))
	}
	return err
}

// passSASL does the same for senders' logins.
func (c routeCommand) passSASL(ctx context.Context, router *route.Router, log *slog.Logger) error {
	if len(c.SASL) == 0 {
		return nil
	}
	relay := postfix.NewRelay(router.SASLServers, log)
	sasl := &postfix.SASL{Login: relay.Login}
	if c.Tokens {
		sasl.LoginWithToken = relay.LoginWithToken
	}
	l, err := listen.Open(config.Listener{Listen: c.SASL, Allow: c.Allow}, log)
	if err == nil {
		go sasl.Serve(ctx, l)
	}
	return err
}
