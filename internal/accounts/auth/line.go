package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// A line of a passwd-file is user:password:uid:gid:gecos:home:shell:extra. The fields after
// the password are optional, and only the last matters here: key=value pairs, split by spaces.
const (
	passwordField = 1
	extraField    = 7

	quotaKey    = "userdb_quota_rule"
	membersKey  = "members"
	noLoginKey  = "nologin"
	keyKey      = "key"
	netsKey     = "allow_nets"
	aliasesKey  = "aliases"
	indirectKey = "indirect_" + aliasesKey
	databaseKey = "database" // with the hashed id, if there is one
	formerKey   = "former_ids"
	heldKey     = "held"
	restoredKey = "restored"
	lastKey     = "last_password"
	claimantKey = "claimant"
)

// IsAccountLine tells an account's line from a blank one or a comment.
func IsAccountLine(line string) bool { return strings.TrimSpace(line) != "" && line[0] != '#' }

func nameOf(line string) string {
	name, _, _ := strings.Cut(line, ":")
	return Canonical(name)
}

// ParseLine reads an account's line. It also returns the extra fields as they are.
// A bad line whose name can be read comes back with its error, as an account that takes mail and no login.
func ParseLine(line string) (Record, string, error) {
	var fields [extraField]string
	rest := strings.TrimRight(line, "\r\n")
	if !strings.Contains(rest, ":") {
		return Record{}, "", errors.New("want user:{SCHEME}password")
	}
	for i := range extraField {
		fields[i], rest, _ = strings.Cut(rest, ":")
	}
	r := Record{Account: Account{Name: Canonical(fields[0])}}
	if err := checkName(r.Name); err != nil {
		return Record{}, "", err
	}
	err := checkSpelling(r.Name)
	if err != nil {
		err = fmt.Errorf("%w. If it has mail, use `twinbox account rename`, as an edited name is a new account", err)
	}
	err = cmp.Or(r.SetPassword(fields[passwordField]), err)
	for pair := range strings.FieldsSeq(rest) {
		err = cmp.Or(err, r.parseField(pair))
	}
	if r.Disabled = r.Disabled || err != nil; r.Disabled {
		r.Password = ""
	}
	return r, rest, err
}

// SetPassword takes a password as it is stored. As in shadow(5), "*" is none, and "!" locks the account.
func (r *Record) SetPassword(stored string) (err error) {
	switch r.Password = ""; {
	case stored == "", stored[0] == '*':
	case stored[0] == '!':
		r.Locked = true
	default:
		if _, _, err = findScheme(stored); err == nil {
			r.Password = stored
		}
	}
	return err
}

// cutField splits an extra field. Dovecot's suffixes only say whether another source may change it.
func cutField(pair string) (key, value string) {
	key, value, _ = strings.Cut(pair, "=")
	return strings.TrimSuffix(strings.TrimSuffix(key, ":protected"), ":default"), value
}

func (r *Record) parseField(pair string) error {
	switch key, value := cutField(pair); key {
	case "fail", "noauthenticate", "allow_real_nets", "delay_until", "userdb_tempfail", "check_client_fp", "check_client_cert_fp", "check_client_pubkey_fp":
		return fmt.Errorf("the field %s limits logins in Dovecot, and can't be obeyed here; take it out, or use %s or %s", key, noLoginKey, netsKey)
	case quotaKey:
		return r.setQuotaField(value)
	case membersKey:
		r.Members = strings.Split(Canonical(value), ",")
	case keyKey:
		if err := checkKey(value); err != nil {
			r.Held = UnreadableKey
			return err
		}
		r.AssignedKey = Canonical(value)
	case netsKey:
		r.Nets = strings.Split(value, ",")
	case noLoginKey:
		r.Disabled = true
	case lockKey, noForwardsKey, denyKey, appsKey:
		return r.Rules.parseField(key, value)
	case listedPrefix + denyKey, listedPrefix + appsKey, listedPrefix + changedKey, listedPrefix + noAppsKey:
		return r.Listed.parseField(strings.TrimPrefix(key, listedPrefix), value)
	case aliasesKey, indirectKey:
		for alias := range strings.SplitSeq(value, ",") {
			r.Aliases = append(r.Aliases, parseAlias(alias, key == indirectKey))
		}
	case databaseKey:
		r.FromDatabase, r.ID = true, value
	case formerKey:
		r.FormerIDs = strings.Split(value, ",")
	case lastKey:
		r.LastPassword = value
	case claimantKey:
		r.Claimant = value
	case heldKey:
		r.Held = cmp.Or(r.Held, Hold(value))
	default:
		return r.setLimits(quotaRuleIn(pair))
	}
	return nil
}

// PasswordIn returns a line's password as it is written, even if it is locked.
func PasswordIn(line string) string {
	_, rest, _ := strings.Cut(strings.TrimRight(line, "\r\n"), ":")
	stored, _, _ := strings.Cut(rest, ":")
	return stored
}

// WithPassword returns a line with another stored password, and the rest as it was.
func WithPassword(line, stored string) string {
	name, rest, _ := strings.Cut(strings.TrimRight(line, "\r\n"), ":")
	return name + ":" + stored + rest[len(PasswordIn(line)):] + "\n"
}

// Restored returns a line that also bears the dates of a removal which has been undone, or of the command that added its account.
// They only serve as names: a side that has missed the restore can tell from any of them that this is the account which it has as removed.
func Restored(line string, dates ...time.Time) string {
	fields := strings.SplitN(strings.TrimRight(line, "\r\n"), ":", extraField+1)
	fields = append(fields, make([]string, extraField+1-len(fields))...)
	extra := strings.Fields(fields[extraField])
	for _, date := range dates {
		if mark := restoredKey + "=" + dateID(date); !date.IsZero() && !slices.Contains(extra, mark) {
			extra = append(extra, mark)
		}
	}
	fields[extraField] = strings.Join(extra, " ")
	return strings.Join(fields, ":") + "\n"
}

// RestoredLike returns a line with the dates that another has from Restored.
func RestoredLike(line, other string) string {
	for id := range strings.FieldsSeq(RestoredIn(other)) {
		nanoseconds, _ := strconv.ParseInt(id, 10, 64) // a damaged one names no removal either way
		line = Restored(line, time.Unix(0, nanoseconds))
	}
	return line
}

func dateID(date time.Time) string { return strconv.FormatInt(date.UnixNano(), 10) }

// RestoredIn returns the dates in a line that Restored has made, with spaces between, or "".
func RestoredIn(line string) string {
	var ids []string
	if fields := strings.SplitN(line, ":", extraField+1); len(fields) > extraField {
		for pair := range strings.FieldsSeq(fields[extraField]) {
			if id, found := strings.CutPrefix(pair, restoredKey+"="); found {
				ids = append(ids, id)
			}
		}
	}
	return strings.Join(ids, " ")
}

// RestoredAs reports whether the line that RestoredIn has read is this account's.
func (r Removed) RestoredAs(restored string) bool {
	ids := strings.Fields(restored)
	return slices.Contains(ids, dateID(r.At)) || !r.Added.IsZero() && slices.Contains(ids, dateID(r.Added))
}

// Renamed returns a line under another name, with its key written out and the rest as it was.
func Renamed(line, name string) string {
	r, extra, _ := ParseLine(line)
	fields := strings.SplitN(strings.TrimRight(line, "\r\n")+strings.Repeat(":", extraField), ":", extraField+1)
	if r.AssignedKey == "" {
		extra = strings.TrimSpace(extra + " " + keyKey + "=" + r.Key())
	}
	fields[0], fields[extraField] = name, extra
	return strings.Join(fields, ":") + "\n"
}

// Line returns the record as a line of a passwd-file.
func (r Record) Line() string {
	var extra []string
	if r.MessageQuota > 0 {
		extra = append(extra, fmt.Sprintf("%s=*:bytes=%d:messages=%d", quotaKey, r.Quota, r.MessageQuota))
	} else if r.Quota > 0 {
		extra = append(extra, fmt.Sprintf("%s=*:bytes=%d", quotaKey, r.Quota))
	}
	if len(r.Members) > 0 {
		extra = append(extra, membersKey+"="+strings.Join(r.Members, ","))
	}
	if r.Nets != nil {
		extra = append(extra, netsKey+"="+strings.Join(r.Nets, ","))
	}
	if r.Key() != r.Name {
		extra = append(extra, keyKey+"="+r.Key())
	}
	if r.Disabled {
		extra = append(extra, noLoginKey)
	}
	extra = append(append(extra, r.aliasField(aliasesKey)...), r.aliasField(indirectKey)...)
	if r.FromDatabase {
		extra = append(extra, strings.TrimSuffix(databaseKey+"="+r.ID, "="))
	}
	if len(r.FormerIDs) > 0 {
		extra = append(extra, formerKey+"="+strings.Join(r.FormerIDs, ","))
	}
	if r.Held != "" {
		extra = append(extra, heldKey+"="+string(r.Held))
	}
	if r.LastPassword != "" {
		extra = append(extra, lastKey+"="+r.LastPassword)
	}
	if r.Claimant != "" {
		extra = append(extra, claimantKey+"="+r.Claimant)
	}
	extra = append(append(extra, r.Rules.fields("")...), r.Listed.fields(listedPrefix)...)
	line := r.Name + ":" + r.Password
	if r.Locked {
		line = r.Name + ":!"
	}
	if len(extra) > 0 {
		line += strings.Repeat(":", extraField-passwordField) + strings.Join(extra, " ")
	}
	return line + "\n"
}

const maxName = 254 // the longest address that fits a path (RFC 5321, section 4.5.3.1.3)

func checkName(name string) error {
	reserved := func(r rune) bool { return r <= ' ' || r == ':' || r == '*' || r == ',' || unicode.IsControl(r) }
	if name == "" || name[0] == '#' || len(name) > maxName || strings.ContainsFunc(name, reserved) {
		return fmt.Errorf(`an account's name has 1 to %d bytes, with no space, ":", "*" or "," and no leading "#"`, maxName)
	}
	return nil
}

// checkSpelling refuses a canonical name that looks like an address, and that no mail would find.
func checkSpelling(name string) error {
	unseen := func(c rune) bool { return !unicode.IsPrint(c) && !unicode.Is(unicode.Join_Control, c) }
	switch {
	case misencoded(name):
		return errors.New("the name is not in UTF-8; save the file as that")
	case strings.ContainsFunc(name, unseen):
		return fmt.Errorf("the name has a character that can't be seen: %+q", name)
	case strings.ContainsAny(name, `"<>`), strings.TrimRight(name, ".';") != name:
		return errors.New("the name has quotes or brackets around it, or punctuation at its end")
	}
	return nil
}

// misencoded goes by what Canonical makes of bytes that aren't UTF-8.
func misencoded(name string) bool { return strings.ContainsRune(name, unicode.ReplacementChar) }
