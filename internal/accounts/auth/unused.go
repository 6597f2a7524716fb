package auth

import (
	"errors"
	"fmt"
	"strings"
)

// Check returns an error for each bad line of a passwd-file. Unlike a server, it looks inside every hash.
func Check(path string) error {
	v, err := readVersion(path)
	problems, number := []error{err}, 0
	for line := range strings.Lines(v.text) {
		if number++; !IsAccountLine(line) {
			continue
		}
		r, _, err := ParseLine(line)
		if r.Password != "" {
			err = CheckHash(r.Password)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("accounts file %s: %w", path, BadLine{number, r.Name, err}))
		}
	}
	return errors.Join(problems...)
}

// Unused returns a sentence for each kind of field in a passwd-file that has no effect, with the line that first has it.
func Unused(path string) ([]string, error) {
	v, err := readVersion(path)
	if err != nil {
		return nil, err
	}
	var kinds []string
	lines, seen := map[string][]int{}, map[string]bool{}
	number := 0
	for line := range strings.Lines(v.text) {
		if number++; !IsAccountLine(line) {
			continue
		}
		unused := []string{"a second line for a name"}
		if !seen[nameOf(line)] {
			unused = v.unusedIn(line)
		}
		seen[nameOf(line)] = true
		for _, kind := range unused {
			if lines[kind] = append(lines[kind], number); len(lines[kind]) == 1 {
				kinds = append(kinds, kind)
			}
		}
	}
	for i, kind := range kinds {
		kinds[i] = fmt.Sprintf("%s, line %d: %s has no effect", path, lines[kind][0], kind)
		if all := len(lines[kind]); all > 1 {
			kinds[i] += fmt.Sprintf(" (%d times in all)", all)
		}
	}
	return kinds, nil
}

func (t *table) unusedIn(line string) (unused []string) {
	fields := strings.Split(strings.TrimRight(line, "\r\n"), ":")
	for i, name := range []string{"uid", "gid", "gecos", "home", "shell"} {
		if at := passwordField + 1 + i; at < len(fields) && fields[at] != "" {
			unused = append(unused, "the field "+name)
		}
	}
	r, extra, err := ParseLine(line)
	if err != nil { // Check says what that does
		return unused
	}
	for pair := range strings.FieldsSeq(extra) {
		key, _ := cutField(pair)
		rule := quotaRuleIn(pair)
		if rule != "" {
			key = quotaKey
		}
		switch key {
		case membersKey, noLoginKey, keyKey, netsKey, aliasesKey, databaseKey, formerKey, heldKey, lastKey, claimantKey, restoredKey:
		case lockKey, denyKey, appsKey, listedPrefix + denyKey, listedPrefix + appsKey, listedPrefix + changedKey, listedPrefix + noAppsKey:
		case quotaKey:
			unused = append(unused, unusedInQuotaRule(rule)...)
		default:
			unused = append(unused, "the field "+key)
		}
	}
	for _, entry := range r.Nets {
		if _, err := parseNet(entry); err != nil && entry != localNet {
			unused = append(unused, fmt.Sprintf("%q in %s is no network, lets nobody in, and so", entry, netsKey))
		}
	}
	for _, key := range r.Members {
		if t.renamed[key] {
			continue
		}
		if member, found, _ := t.find(NameOf(key)); !found {
			unused = append(unused, fmt.Sprintf("the member %s, who has no line,", key))
		} else if member.Key() != key {
			unused = append(unused, fmt.Sprintf("the member %s, whose name now belongs to %s,", key, member.Key()))
		}
	}
	return unused
}

func unusedInQuotaRule(rule string) (unused []string) {
	limits, forAll := strings.CutPrefix(rule, "*:")
	if !forAll {
		return []string{"a " + quotaKey + " for one folder"}
	}
	for limit := range strings.SplitSeq(limits, ":") {
		if key, _, _ := strings.Cut(limit, "="); !isQuotaLimit(key) {
			unused = append(unused, fmt.Sprintf("%q in %s", key, quotaKey))
		}
	}
	return unused
}
