package auth

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Unlimited is the Quota or MessageQuota of a Record that is exempt from the server's default, which 0 stands for.
// It is a number that no account reaches, so a release that doesn't know it obeys it all the same. See journal/unlimited-quota.md.
const Unlimited = 1 << 60

// OwnLimit returns a Record's Quota or MessageQuota, or 0 if that sets no limit.
func OwnLimit(quota int64) int64 {
	if quota == Unlimited {
		return 0
	}
	return quota
}

// Limit returns the account's quota, on a server that allows so many messages by default.
func (a Account) Limit(messages int64) mailbox.Quota {
	return mailbox.Quota{Bytes: a.Quota, Messages: OwnLimit(cmp.Or(a.MessageQuota, messages))}
}

// quotaOf returns the most bytes that an account may hold on this server, or 0 for no limit.
func (a *Accounts) quotaOf(r Record) int64 { return OwnLimit(cmp.Or(r.Quota, a.quota)) }

// messagesOnly is how Line writes a limit on messages beside the default quota. It is the one rule that Dovecot reads otherwise.
var messagesOnly = regexp.MustCompile(`^\*:bytes=0:messages=[1-9][0-9]*$`)

// setQuotaField is SetQuotaRule for a passwd-file.
func (a *Account) setQuotaField(rule string) error {
	err := a.SetQuotaRule(rule)
	if a.Quota == Unlimited && messagesOnly.MatchString(rule) {
		a.Quota = 0
	}
	return err
}

// quotaRuleIn returns the rule that an extra field amounts to, or "". Dovecot numbers further rules, and from 2.4 has a field for each limit.
func quotaRuleIn(pair string) string {
	key, value := cutField(pair)
	limit := strings.Replace(value, "unlimited", "0", 1)
	switch strings.TrimRight(key, "0123456789") {
	case quotaKey:
		return value
	case "userdb_quota_storage_size":
		return "*:bytes=" + limit
	case "userdb_quota_message_count":
		return "*:messages=" + limit
	}
	return ""
}

func isQuotaLimit(key string) bool { return key == "storage" || key == "bytes" || key == "messages" }

// SetQuotaRule reads a rule such as *:storage=2G:messages=100000. A number without a unit
// counts kilobytes after storage=, and bytes after bytes=. Other limits are passed over.
// As in Dovecot, 0 is Unlimited, and so are the bytes of a rule that names none.
func (a *Account) SetQuotaRule(rule string) error {
	if strings.HasPrefix(rule, "*:") {
		a.Quota = cmp.Or(a.Quota, Unlimited)
	}
	return a.setLimits(rule)
}

// setLimits changes only those that a rule names.
func (a *Account) setLimits(rule string) error {
	limits, ok := strings.CutPrefix(rule, "*:")
	if !ok {
		return nil // a rule for one folder
	}
	for limit := range strings.SplitSeq(limits, ":") {
		key, value, _ := strings.Cut(limit, "=")
		if !isQuotaLimit(key) {
			continue
		}
		digits := strings.TrimRightFunc(value, unicode.IsLetter)
		unit := strings.ToUpper(value[len(digits):])
		if unit == "" && key == "storage" {
			unit = "K"
		}
		power := strings.Index("BKMGT", strings.TrimSuffix(strings.TrimSuffix(unit, "B"), "I"))
		n, err := strconv.ParseInt(digits, 10, 64)
		if err != nil || n < 0 || power < 0 || n > math.MaxInt64>>(10*power) {
			return fmt.Errorf("bad quota %q; write it as *:storage=2G", rule)
		}
		n = cmp.Or(n<<(10*power), Unlimited)
		if key == "messages" {
			a.MessageQuota = n
		} else {
			a.Quota = n
		}
	}
	return nil
}
