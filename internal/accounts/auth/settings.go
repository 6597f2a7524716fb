package auth

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrNoMember refuses to shut out somebody who isn't in.
var ErrNoMember = errors.New("no member")

// Settings is a change to an account. What is nil stays as it is.
type Settings struct {
	Quota, MessageQuota *int64
	Add, Remove         []string // members' names
	Rules               RuleChanges
}

// ChangesQuotaOrMembers reports whether it has more than Rules.
func (s Settings) ChangesQuotaOrMembers() bool {
	return s.Quota != nil || s.MessageQuota != nil || len(s.Add)+len(s.Remove) > 0
}

// Apply changes a record. keyOf returns the key of the account that has a name.
func (s Settings) Apply(r *Record, keyOf func(name string) (string, error)) error {
	if r.FromDatabase && (s.Quota != nil || s.MessageQuota != nil) {
		return ErrFromDatabase
	}
	if err := s.Rules.check(*r); err != nil {
		return err
	}
	r.Rules = r.Rules.With(s.Rules)
	if s.Quota != nil {
		r.Quota = *s.Quota
	}
	if s.MessageQuota != nil {
		r.MessageQuota = *s.MessageQuota
	}
	r.Members = slices.Clone(r.Members)
	for _, name := range s.Remove {
		key, _ := keyOf(Canonical(name)) // the member may have been removed since
		before := len(r.Members)
		r.Members = slices.DeleteFunc(r.Members, func(member string) bool { return member == key || key == "" && NameOf(member) == Canonical(name) })
		if len(r.Members) == before { // a slip of the pen must not pass for shutting somebody out
			return fmt.Errorf("%s is %w of %s", name, ErrNoMember, r.Name)
		}
	}
	for _, name := range s.Add {
		key, err := keyOf(Canonical(name))
		if err != nil {
			return err
		}
		if !slices.Contains(r.Members, key) {
			r.Members = append(r.Members, key)
		}
	}
	return nil
}

// WithSettings returns a line with the quota and the members of a record, and the rest as it was.
func WithSettings(line string, r Record) string {
	_, settings, _ := ParseLine(Record{Account: Account{Name: r.Name, Quota: r.Quota, MessageQuota: r.MessageQuota}, Members: r.Members}.Line())
	return replaceFields(line, strings.Fields(settings), func(pair string) bool {
		return strings.HasPrefix(quotaRuleIn(pair), "*:") || strings.HasPrefix(pair, membersKey+"=")
	})
}

// replaceFields puts some extra fields first, in place of those that are outdated.
func replaceFields(line string, fresh []string, outdated func(pair string) bool) string {
	fields := strings.SplitN(strings.TrimRight(line, "\r\n"), ":", extraField+1)
	fields = append(fields, make([]string, extraField+1-len(fields))...)
	kept := slices.DeleteFunc(strings.Fields(fields[extraField]), outdated)
	fields[extraField] = strings.Join(append(fresh, kept...), " ")
	return strings.Join(fields, ":") + "\n"
}
