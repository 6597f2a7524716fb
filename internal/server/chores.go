package server

import (
	"context"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/junk"
	"twinbox.dev/twinbox/internal/ops/manage"
)

func (s *Server) manager(n *node.Node) manage.Server {
	m := manage.Server{Node: n, Accounts: s.accounts, MaxMessages: s.config.MaxAccountMessages, MailLog: s.mailLog, Sharing: s.sharing()}
	if s.roster != nil {
		m.Names, m.Missing, m.WhileEmptying = s.roster.Names, s.roster.Missing, s.roster.WhileEmptying
	} else {
		m.Names = s.portion.Names
	}
	return m
}

// keepMailLog runs the mail log, and the Junk hook that hears what it does.
func (s *Server) keepMailLog(n *node.Node) (stop func()) {
	c := s.config
	o := maillog.Options{Handler: s.mailLogHandler(), Store: n, Exists: s.accounts.Exists, Domain: auth.DefaultDomain(c.Login.DefaultDomain), Dropped: s.logQueue.Dropped, Warn: s.log}
	var work []func(context.Context)
	if c.Junk != (config.Junk{}) {
		hook := junk.New(junk.Options{SpamURL: c.Junk.SpamURL, HamURL: c.Junk.HamURL, Dir: c.JunkDir(), Replica: n.Replica, Log: s.log})
		o.Tell, o.Intend, work = hook.Did, hook.Intend, append(work, hook.Run)
	}
	s.mailLog = maillog.New(o)
	return inBackground(append(work, s.mailLog.Run)...)
}

func (s *Server) keepExpiring(n *node.Node) (stop func()) {
	ages := manage.Ages{}
	for folder, age := range s.config.Autoexpunge {
		ages[folder] = age.Duration
	}
	return inBackground(manage.NewExpirer(s.manager(n), ages, s.log).Run)
}

// inBackground runs work until stop is first called. That doesn't wait long, as the work may be held by a disk that has hung.
func inBackground(work ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, run := range work {
		all.Go(func() { run(ctx) })
	}
	return sync.OnceFunc(func() {
		cancel()
		_ = unlessStopped(ctx, time.Second, func() error {
			all.Wait()
			return nil
		})
	})
}
