package config

import "time"

// Sieve is the [sieve] table. Its listener is for ManageSieve.
type Sieve struct {
	// With an address, users can edit their own filters. The gain was not measured. Their scripts cost 4 to 6% more CPU for a delivery.
	// It is off because it is one more port that takes passwords. Turn it on for webmail or clients that speak ManageSieve. See
	// journal/sieve.md.
	Listener
	PlainFrom Networks `toml:"plain_from"`
	// The operator's scripts.
	// They filter everybody's mail, as to file spam. The gain was not measured. Ten rules cost 3 to 12% more CPU, which was within the
	// noise. There are none by default, as the rules are a site's own. Set them where Dovecot had sieve_before, sieve_after or global
	// scripts. See journal/sieve.md.
	Before []string `toml:"before"`
	After  []string `toml:"after"`
	Global string   `toml:"global"`
	// For how long the duplicate test remembers a message if its script doesn't say, and at the longest.
	DuplicatePeriod    Duration `toml:"duplicate_period"`
	DuplicateMaxPeriod Duration `toml:"duplicate_max_period"`

	// Relay lets scripts redirect mail and send vacation replies. The gain was not measured. It is off because only the operator knows
	// an MTA that will send them. Set it if users forward mail. See journal/sieve.md.
	Relay string `toml:"relay"`
	// RelayTLS keeps that mail from being read on its way, and checks whom it is given to. The gain was not measured. It is off because
	// a relay on this machine seldom has a certificate, and nothing is sent without one. Turn it on if the relay is elsewhere.
	// journal/sieve.md has the queue; no entry weighs this key.
	RelayTLS     bool `toml:"relay_tls"`
	MaxRedirects int  `toml:"max_redirects"`
	// SpamHeader gives scripts a score for spamtest. The gain was not measured. It is off because each spam filter has its own header,
	// and a sender can forge one that none rewrites. Set it to yours if scripts use that test. journal/sieve.md has the filters; no
	// entry weighs this key.
	SpamHeader string  `toml:"spam_header"`
	SpamMax    float64 `toml:"spam_max"`
}

// locate makes its paths absolute.
func (s *Sieve) locate(dir string) {
	locate(dir, &s.Global)
	for _, paths := range [][]string{s.Before, s.After} {
		for i := range paths {
			locate(dir, &paths[i])
		}
	}
}

func (k *checker) sieve(s Sieve) {
	k.mayListen("sieve.listen", s.Listen)
	if s.Relay != "" || s.RelayTLS {
		k.address("sieve.relay", s.Relay)
	}
	k.want(s.MaxRedirects >= 0 && s.MaxRedirects <= 100, "sieve.max_redirects", "must be between 0 and 100")
	k.want(s.DuplicatePeriod.Duration >= time.Second, "sieve.duplicate_period", "must be at least 1s")
	k.want(s.DuplicateMaxPeriod.Duration >= time.Second, "sieve.duplicate_max_period", "must be at least 1s")
	k.want(s.SpamMax > 0, "sieve.spam_max", "must be above 0")
}
