package config

import (
	"maps"
	"net/url"
	"slices"
	"time"
)

// Junk is the [junk] table: whom to tell of mail that is moved into Junk, and out of it.
// With it users train the spam filter. The gain was not measured. It is off because it sends their mail to another program. Set it
// if the filter learns over HTTP, as rspamd does. See journal/daily-work.md.
type Junk struct {
	SpamURL string `toml:"spam_url"`
	HamURL  string `toml:"ham_url"`
}

// JunkDir is where the calls wait.
func (c *Config) JunkDir() string { return c.Witness + ".junk" }

// DeletedDir is where an import that has no home saves the mail that it deletes.
func (c *Config) DeletedDir() string { return c.Witness + ".deleted" }

func (k *checker) chores(c *Config) {
	for _, key := range [][2]string{{"junk.spam_url", c.Junk.SpamURL}, {"junk.ham_url", c.Junk.HamURL}} {
		u, err := url.Parse(key[1])
		k.want(key[1] == "" || err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "", key[0], `must be like "http://127.0.0.1:11334/learnspam"`)
	}
	for _, folder := range slices.Sorted(maps.Keys(c.Autoexpunge)) {
		k.want(c.Autoexpunge[folder].Duration >= time.Second, "autoexpunge."+folder, "must be 1s or more; to keep a folder's mail, leave it out")
	}
}
