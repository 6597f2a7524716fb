package imapimport

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/manage"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/domain"
)

// root is one of the source's quotas (RFC 9208). A limit of 0 is none.
type root struct {
	name            string
	bytes, messages int64
}

// quotaUnit is that of STORAGE (section 5.1). Servers round to it either way.
const quotaUnit = 1024

// differsFrom reports whether it limits storage, and to something else.
func (r root) differsFrom(limit int64) bool {
	return r.bytes > 0 && max(r.bytes-limit, limit-r.bytes) >= quotaUnit
}

// roots returns the inbox's, in the source's order.
func (c *session) roots() (roots []root, err error) {
	result, err := c.do("GETQUOTAROOT", mailbox.Inbox)
	named := func(name string) *root {
		i := slices.IndexFunc(roots, func(r root) bool { return r.name == name })
		if i < 0 {
			i, roots = len(roots), append(roots, root{name: name})
		}
		return &roots[i]
	}
	for _, answer := range result.Untagged {
		switch answer.Kind {
		case "QUOTAROOT":
			for i := 1; i < len(answer.Fields); i++ {
				named(answer.Fields[i].String())
			}
		case "QUOTA":
			r := named(answer.Fields.At(0).String())
			for resource := range slices.Chunk(answer.Fields.At(1).List, 3) { // its name, its usage and its limit
				switch strings.ToUpper(resource.At(0).String()) {
				case "STORAGE":
					r.bytes = int64(resource.At(2).Uint()) * quotaUnit
				case "MESSAGE":
					r.messages = int64(resource.At(2).Uint())
				}
			}
		}
	}
	return roots, err
}

// compareQuota finds Dovecot's global quota too, which is in no passwd-file.
func (j *job) compareQuota(ctx context.Context, name string) {
	var ours manage.Quota
	var roots []root
	err := manage.Client(j.home).Do(ctx, manage.Request{Verb: manage.ShowQuota, Account: name}, func(line manage.Line) {
		if line.Quota != nil {
			ours = *line.Quota
		}
	})
	if ours.Limit > 0 && ours.Bytes >= ours.Limit {
		j.notef("it holds %s, and its quota here is %v, so its new mail will be refused", amount.Size(ours.Bytes), config.Size(ours.Limit))
	}
	if !j.source.caps["QUOTA"] {
		return
	}
	if err == nil {
		roots, err = j.source.roots()
	}
	if err != nil {
		j.notef("its quota couldn't be compared with the source's: %v", err)
		return
	}
	j.Warnings = append(j.Warnings, quotaAdvice(name, roots, ours)...)
}

// IMAP doesn't say whose a quota is. The user's is taken to be the first whose name doesn't say that it is shared.
var sharedRoot = regexp.MustCompile(`(?i)^(domain|group|shared|public|customer|tenant)([ _=-]|quota|$)`)

// quotaAdvice says how to give an account the source's limits.
func quotaAdvice(account string, roots []root, ours manage.Quota) (notes []string) {
	var theirs root
	own := slices.IndexFunc(roots, func(r root) bool { return !sharedRoot.MatchString(r.name) })
	for i, r := range roots {
		if i == own {
			theirs = r
			continue
		}
		shared := fmt.Sprintf("the source's quota %q seems to be shared with other accounts", r.name)
		if r.differsFrom(ours.DomainLimit) {
			notes = append(notes, fmt.Sprintf("%s: if it is the domain's, write %q = %q under [quota.domains]", shared, domain.Of(account), config.Size(r.bytes)))
		}
		if r.messages > 0 {
			notes = append(notes, shared+", and its limit on messages has no counterpart here")
		}
	}
	advise := func(difference, flag string, value any) {
		notes = append(notes, fmt.Sprintf("%s: run `twinbox account set %s %s %v` or, if the account comes from a database, set it there (0 is no limit)", difference, account, flag, value))
	}
	switch {
	case theirs.bytes == 0 && ours.Limit > 0:
		advise(fmt.Sprintf("it has no quota at the source, but one of %v here", config.Size(ours.Limit)), "--quota", "unlimited")
	case theirs.differsFrom(ours.Limit):
		advise(fmt.Sprintf("the source's quota of %v was not carried", config.Size(theirs.bytes)), "--quota", config.Size(theirs.bytes))
	}
	if theirs.messages > 0 && theirs.messages != ours.MessageLimit {
		advise(fmt.Sprintf("the source's limit of %d messages was not carried", theirs.messages), "--messages", theirs.messages)
	}
	return notes
}
