package server

import (
	"context"
	"net/netip"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/lastlogin"
	"twinbox.dev/twinbox/internal/accounts/oidc"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// openLogins sets up all of logins but an account's own password.
func (s *Server) openLogins() (err error) {
	c := s.config
	s.lastLogins = lastlogin.Open(c.LoginsFile(), s.log)
	s.accounts.NoteLogins(s.lastLogins.Note)
	s.accounts.SetDefaultDomain(auth.DefaultDomain(c.Login.DefaultDomain))
	if c.OAuth.Issuer != "" {
		s.accounts.SetTokens(oidc.New(c.OAuth, s.log))
	}
	if s.database != nil {
		s.accounts.SetBinds(auth.Binds{Binder: s.database.Binder(), Folder: c.BindFolder(), Log: s.log})
	}
	if c.Login.Masters == "" {
		return nil
	}
	if s.masters, err = auth.OpenFile(c.Login.Masters, s.log); err != nil {
		return err
	}
	s.accounts.SetMasters(auth.Masters{File: s.masters, Opened: func(master string, account auth.Account, from netip.Addr) {
		access.Audit(s.log, "action", "master login", "account", account.Name, "by", master, "remote", from)
	}})
	return nil
}

// followMasters rings whenever the file of master users has changed, until ctx ends.
func (s *Server) followMasters(ctx context.Context, changed bell) {
	for last := (auth.Contents{}); s.masters != nil && sleep.For(ctx, time.Second); {
		if now := s.masters.Look(); now != last {
			last = now
			changed.ring()
		}
	}
}

// mastersTroubles is for status.
func (s *Server) mastersTroubles() []auth.Trouble {
	if s.masters == nil {
		return nil
	}
	if err := s.masters.Unreadable(); err != nil {
		return []auth.Trouble{{What: "no master user can log in, and the server would not start again: mend the file, or take login.masters out: " + err.Error()}}
	}
	return nil
}
