package config

import "path/filepath"

// Sieve is the [sieve] table. Its listener is for ManageSieve.
type Sieve struct {
	Listener
	PlainFrom Networks `toml:"plain_from"`
	// The operator's scripts.
	Before []string `toml:"before"`
	After  []string `toml:"after"`
	Global string   `toml:"global"`

	Relay        string  `toml:"relay"`
	RelayTLS     bool    `toml:"relay_tls"`
	MaxRedirects int     `toml:"max_redirects"`
	SpamHeader   string  `toml:"spam_header"`
	SpamMax      float64 `toml:"spam_max"`
}

// locate makes its paths absolute.
func (s *Sieve) locate(dir string) {
	absolute := func(path *string) {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	absolute(&s.Global)
	for _, paths := range [][]string{s.Before, s.After} {
		for i := range paths {
			absolute(&paths[i])
		}
	}
}

func (k *checker) sieve(s Sieve) {
	k.mayListen("sieve.listen", s.Listen)
	if s.Relay != "" || s.RelayTLS {
		k.address("sieve.relay", s.Relay)
	}
	k.want(s.MaxRedirects >= 0 && s.MaxRedirects <= 100, "sieve.max_redirects", "must be between 0 and 100")
	k.want(s.SpamMax > 0, "sieve.spam_max", "must be above 0")
}
