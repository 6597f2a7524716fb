package config

import (
	"fmt"
	"maps"
	"math"
	"net/mail"
	"slices"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/support/domain"
)

// SASL is the [sasl] table: where an MTA has its senders' passwords checked.
// With it Postfix needs no Dovecot for that. The gain was not measured. It is off until it has an address, as it is one more place
// to try passwords. Give it one if users send mail through a Postfix that has no other source of accounts. See journal/postfix.md.
type SASL struct{ Listener }

// Quota is the [quota] table. Its listener is for Postfix's policy service.
type Quota struct {
	// With an address, Postfix refuses mail for a full account while the sender is connected, and has no bounce to send. That gain was
	// not measured; the slowest of 47,878 answers a second took 7 ms. It is off because it is one more port, and Postfix must be told of
	// it. Turn it on if accounts have quotas and Postfix takes mail from the internet. See journal/postfix.md.
	Listener
	// Default keeps an account that has no quota from filling the disk. The gain was not measured. It is off because no one size suits
	// every site. Set it if the accounts don't carry their own. journal/postfix.md says where such mail is refused.
	Default Size `toml:"default"`
	// Domains has the most that all accounts of a domain may hold together; "*" is every other domain, and 0 no limit. It is off as Default is.
	// Set it if you sell space by the domain. journal/domains.md has its cost.
	Domains map[string]Size `toml:"domains"`
	// Grace lets the last message in, so that an account fills up and doesn't just lose its large mail. Extra lets a client that deletes by
	// COPY to Trash work in a full account. Warn has the percentages at which users are told. The gains were not measured. They are off
	// so that an upgrade changes no limit and sends no mail. Set them if accounts have quotas. See journal/domains.md.
	Grace    Margin            `toml:"grace"`
	Extra    map[string]Margin `toml:"extra"`
	Warn     []int             `toml:"warn"`
	WarnFrom string            `toml:"warn_from"`
	Reply    int               `toml:"reply"`
	// AtRcpt refuses mail for a full account before its text is sent. The gain was not measured. It is off because a retry is known
	// only by its text: mail that filled the account may then bounce though it arrived. Turn it on if the MTA's retries of large
	// messages for full accounts load the network. See journal/postfix.md.
	AtRcpt bool `toml:"at_rcpt"`
}

// Margin is room beyond a quota, written as a size or as a percentage of that ("10%").
type Margin struct {
	bytes   Size
	percent uint64
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Margin) UnmarshalText(text []byte) (err error) {
	if digits, relative := strings.CutSuffix(string(text), "%"); relative {
		m.percent, err = strconv.ParseUint(digits, 10, 8)
	} else {
		err = m.bytes.UnmarshalText(text)
	}
	if err != nil || m.percent > 100 || m.bytes > 1<<40 {
		return fmt.Errorf(`%q is neither a size up to 1TiB, such as "100MiB", nor a percentage up to 100, such as "10%%"`, text)
	}
	return nil
}

// Of returns the bytes that it adds to a quota. No limit stays none.
func (m Margin) Of(quota int64) int64 {
	if quota == 0 {
		return 0
	}
	return min(int64(m.bytes)+quota/100*int64(m.percent), math.MaxInt64-quota)
}

// OfDomain returns a domain's quota, or 0.
func (q Quota) OfDomain(name string) int64 {
	size, own := q.Domains[name]
	if !own {
		size, own = q.Domains[domain.OtherForm(name)]
	}
	if !own {
		size = q.Domains["*"]
	}
	return int64(size)
}

// The replies to mail for a full account.
const (
	DeferFull  = 452
	BounceFull = 552
)

func (k *checker) postfix(c *Config) {
	k.mayListen("sasl.listen", c.SASL.Listen)
	k.mayListen("quota.listen", c.Quota.Listen)
	for _, name := range slices.Sorted(maps.Keys(c.Quota.Domains)) {
		k.want(name == "*" || isDomain(name), "quota.domains."+name, `must be a domain in lower case, such as "example.org", or "*"`)
		k.want(c.Quota.Domains[name] >= 0, "quota.domains."+name, "can't be negative")
	}
	k.want(!slices.ContainsFunc(c.Quota.Warn, func(n int) bool { return n < 1 || n > 100 }), "quota.warn", "must list percentages from 1 to 100, such as [80, 95]")
	_, err := mail.ParseAddress(c.Quota.WarnFrom)
	k.want(c.Quota.WarnFrom == "" || err == nil, "quota.warn_from", `must be an address, such as "Support <help@example.org>"`)
	k.want(c.Quota.Reply == DeferFull || c.Quota.Reply == BounceFull, "quota.reply", "must be 452, to defer, or 552, to bounce")
}
