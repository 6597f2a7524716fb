package doveconf

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// needless matches the settings that only tune Dovecot's own processes, storage and replication, or ask for what Twinbox always does.
var needless = regexp.MustCompile(`^(service (aggregator|replicator|doveadm|stats|anvil|dict|config|log|indexer.*|auth-worker): .*|` +
	`service .*: (process_.*|client_limit|service_count|vsz_limit|user|group|mode|executable|idle_kill)|` +
	`plugin: sieve(_dir)?|mail_(location|home|uid|gid|privileged_group|fsync|temp_dir)|(first|last)_valid_[ug]id|base_dir|mmap_disable|(maildir|mdbox|mbox|replication)_.*|` +
	`default_(vsz_limit|process_limit|client_limit)|doveadm_(password|port)|ssl_dh|auth_cache_.*|` +
	`namespace inbox: (inbox|mailbox (Drafts|Junk|Sent|Trash): (special_use|auto)))$`)

// secret matches the keys whose values may be passwords, which the configuration must not repeat.
var secret = regexp.MustCompile(`password|_key|secret|args|url|_fields`)

func (c *conversion) text() (string, error) {
	keys, err := toml.Marshal(c.keys)
	var notCarried, notNeeded []string
	c.left(nil, func(headers []string, set *setting) {
		line := strings.Join(append(headers, set.key), ": ")
		switch {
		case set.key == "executable" && strings.Contains(set.value, "script"): // a post-login script may turn users away
			notCarried = append(notCarried, line+" = "+set.value)
		case needless.MatchString(line), set.value == "" && len(headers) > 0:
			notNeeded = append(notNeeded, line)
		case secret.MatchString(set.key), set.value == hidden:
			notCarried = append(notCarried, line+" = ...")
		default:
			notCarried = append(notCarried, line+" = "+set.value)
		}
	})
	grave, others, slight := ranked(notCarried)
	var text strings.Builder
	fmt.Fprintf(&text, "# Made from `doveconf -n`. docs/configuration.md describes the keys. Read the notes at the end.\n%s", keys)
	for _, notes := range []struct {
		title string
		lines []string
	}{
		{"TO DO, and then run `twinbox config check`:", c.byHand},
		{"NOT CARRIED, and to be weighed before you switch, the gravest first:", grave},
		{"NOT CARRIED, as these have no counterpart, or none that means just the same:", others},
		{"NOT CARRIED, but only of logging and tuning:", slight},
		{"Not needed:", notNeeded},
	} {
		if len(notes.lines) > 0 {
			fmt.Fprintf(&text, "\n# %s\n#   %s\n", notes.title, strings.Join(notes.lines, "\n#   "))
		}
	}
	return text.String(), err
}
