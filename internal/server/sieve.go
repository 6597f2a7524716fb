package server

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/frontend/sieve/manage"
	"twinbox.dev/twinbox/internal/frontend/sieve/relay"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func (s *Server) sieveSite() sieve.Site {
	c := s.config.Sieve
	return sieve.Site{Relay: c.Relay != "", MaxRedirects: c.MaxRedirects, SpamField: c.SpamHeader, SpamMax: c.SpamMax,
		DuplicatePeriod: c.DuplicatePeriod.Duration, DuplicateMaxPeriod: c.DuplicateMaxPeriod.Duration}
}

func (s *Server) openFilter() (err error) {
	c := s.config.Sieve
	sharing := sync.OnceValue(s.sharing) // the accounts aren't open yet
	s.filter, err = filter.New(filter.Options{
		Site: s.sieveSite(), Before: c.Before, After: c.After, Global: c.Global, Fairness: s.fairness, Log: s.log,
		Keys:    func() []string { return s.keys.Keys().Link },
		Foreign: func(key, folder string) bool { return sharing().Foreign(s.accounts.NameNow(key), folder) },

		StopsForwards: func(key string) (bool, error) { return s.accounts.StopsForwards(key) },
	})
	return err
}

// serveSieve runs ManageSieve and the sender to the relay, if they are configured, until stop is called.
func (s *Server) serveSieve(ps ports, n *node.Node) (stop func()) {
	c := s.config
	stopping, beginStop := context.WithCancel(context.Background())
	aborted, abort := context.WithCancel(context.Background())
	var work sync.WaitGroup
	go s.filter.Watch(stopping)
	broken := s.showBrokenScripts(n)
	work.Go(func() { broken.Watch(stopping, func() []string { return s.keysOf(s.manager(n).Names()) }) })
	if ps.sieve.Listener != nil {
		editors := manage.NewServer(manage.Options{
			Site: s.sieveSite(), Store: n, Auth: s.accounts.For(auth.Sieve), Fairness: s.fairness, TLS: s.tls, Identity: s.identity, MailLog: s.mailLog,
			PlainFrom: s.among(func(c *config.Config) config.Networks { return c.Sieve.PlainFrom }),
			Strangers: c.Login.MaxAddressConnections,
		})
		work.Go(func() { editors.Serve(stopping, ps.sieve.fair()) })
	}
	if c.Sieve.Relay != "" {
		options := relay.Options{Store: n, Address: c.Sieve.Relay, Hostname: hostname(), Log: s.log}
		if host, _, _ := net.SplitHostPort(c.Sieve.Relay); c.Sieve.RelayTLS {
			options.TLS = &tls.Config{ServerName: host}
		}
		sender := relay.New(options)
		s.monitor.RelayQueue = sender.Waiting
		work.Go(func() { sender.Run(stopping, aborted) })
	} else if waiting, _ := n.Posts(backend.PostID{}); len(waiting) > 0 {
		s.log.Warn("redirects or vacation replies are in the queue, and stay there until sieve.relay is set")
	}
	return sync.OnceFunc(func() {
		beginStop()
		time.AfterFunc(stopPatience, abort)
		_ = unlessStopped(aborted, 0, func() error { work.Wait(); return nil }) // what is left waits for a disk that hangs
	})
}

// showBrokenScripts has status name the accounts whose active scripts can't run.
func (s *Server) showBrokenScripts(n *node.Node) *filter.Broken {
	broken := s.filter.NewBroken(func(key string) (set merge.ScriptSet, err error) {
		owner, unknown := s.accounts.Named(s.accounts.NameNow(key))
		if unknown != nil || owner.Key() != key || !n.Owns(key) {
			return set, nil
		}
		err = n.Consult(key, func(a replica.Reader) { set = a.ScriptsInUse() })
		return set, err
	})
	others := s.monitor.Accounts
	s.monitor.Accounts = func() []auth.Trouble {
		tally := auth.Tally{}
		for _, key := range broken.Accounts() {
			tally.Note("the active Sieve script can't run, so none of its rules apply: see the log, and correct it over ManageSieve", s.accounts.NameNow(key))
		}
		return append(others(), tally.Troubles()...)
	}
	return broken
}

func (s *Server) keysOf(names []string) (keys []string) {
	for _, name := range names {
		owner, err := s.accounts.Named(name)
		if err == nil {
			keys = append(keys, owner.Key())
		}
	}
	return keys
}
