package auth

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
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
	r.Rules = r.Rules.With(s.Rules.For(*r))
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

// The parts of RuleChanges for settings. That of a member is set once they are out, as the higher value wins a tie.
const (
	bytesPart    = "quota/bytes"
	messagesPart = "quota/messages"
	outPart      = "out/"
)

// OnlyQuotas reports whether the changes have no bearing on who logs in.
func (changes RuleChanges) OnlyQuotas() bool {
	for part := range changes {
		if part != bytesPart && part != messagesPart {
			return false
		}
	}
	return true
}

// Parts returns all that Apply has done to a record, as changes that merge one by one.
func (s Settings) Parts(before, after Record) RuleChanges {
	parts := RuleChanges{}
	maps.Copy(parts, s.Rules.For(before))
	if s.Quota != nil {
		parts[bytesPart] = fmt.Sprint(*s.Quota)
	}
	if s.MessageQuota != nil {
		parts[messagesPart] = fmt.Sprint(*s.MessageQuota)
	}
	for _, key := range slices.Concat(before.Members, after.Members) {
		if in := slices.Contains(after.Members, key); in != slices.Contains(before.Members, key) {
			parts[outPart+url.QueryEscape(key)] = onOrOff[!in]
		}
	}
	return parts
}

// WithParts returns a line with those of Parts that are about its quota and members. One that can't be read stays as it is.
func WithParts(line string, parts RuleChanges) string {
	if len(parts) == 0 {
		return line
	}
	r, _, err := ParseLine(line)
	before := r.Line()
	for _, part := range slices.Sorted(maps.Keys(parts)) {
		limit, _ := strconv.ParseInt(parts[part], 10, 64)
		escaped, ofMember := strings.CutPrefix(part, outPart)
		switch key, _ := url.QueryUnescape(escaped); {
		case part == bytesPart:
			r.Quota = limit
		case part == messagesPart:
			r.MessageQuota = limit
		case ofMember && parts[part] != "":
			r.Members = slices.DeleteFunc(r.Members, func(member string) bool { return member == key })
		case ofMember && !slices.Contains(r.Members, key):
			r.Members = append(r.Members, key)
		}
	}
	if err != nil || r.Line() == before {
		return line
	}
	return WithSettings(line, r)
}

// replaceFields puts some extra fields first, in place of those that are outdated.
func replaceFields(line string, fresh []string, outdated func(pair string) bool) string {
	fields := strings.SplitN(strings.TrimRight(line, "\r\n"), ":", extraField+1)
	fields = append(fields, make([]string, extraField+1-len(fields))...)
	kept := slices.DeleteFunc(strings.Fields(fields[extraField]), outdated)
	fields[extraField] = strings.Join(append(fresh, kept...), " ")
	return strings.Join(fields, ":") + "\n"
}
