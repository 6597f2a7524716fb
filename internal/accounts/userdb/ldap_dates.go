package userdb

import (
	"strconv"
	"strings"
	"time"

	"github.com/go-ldap/ldap/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// The attributes in which the usual servers date a new password, a login, a wrong password, and any change.
var (
	passwordDates = []string{"pwdChangedTime", "pwdLastSet", "krbLastPwdChange", "pwdUpdateTime"}
	loginDates    = []string{"pwdLastSuccess", "authTimestamp", "lastLoginTime"}
	failureDates  = []string{"pwdFailureTime", "pwdAccountLockedTime"}
	entryDates    = []string{"entryCSN", "modifyTimestamp"}
)

// passwordChanged returns what differs once an entry's password does. Where a login or a guess may change the entry, its date would end each session.
func passwordChanged(e *ldap.Entry) string {
	all := func(attributes []string) (values string) {
		for _, attribute := range attributes {
			values += e.GetEqualFoldAttributeValue(attribute)
		}
		return values
	}
	switch {
	case all(passwordDates) != "":
		return auth.PasswordChanged(all(passwordDates), latest(e, passwordDates))
	case all(loginDates) != "", all(entryDates) == "":
		return ""
	case all(failureDates) != "":
		return auth.Guessed
	}
	return auth.EntryChanged(all(entryDates), latest(e, entryDates))
}

// latest returns the latest of some dates, or zero if any can't be read.
func latest(e *ldap.Entry, attributes []string) (last time.Time) {
	for _, attribute := range attributes {
		date := e.GetEqualFoldAttributeValue(attribute)
		at, err := readDate(date)
		if date != "" && err != nil {
			return time.Time{}
		}
		if at.After(last) {
			last = at
		}
	}
	return last
}

// readDate takes a GeneralizedTime (RFC 4517, section 3.3.13), an entryCSN, or Active Directory's count of 100 ns since 1601.
func readDate(date string) (time.Time, error) {
	const millisBefore1970 = 11_644_473_600_000
	if ticks, err := strconv.ParseInt(date, 10, 64); err == nil && ticks/10_000 > millisBefore1970 {
		return time.UnixMilli(ticks/10_000 - millisBefore1970), nil
	}
	date, _, _ = strings.Cut(date, "#")
	return time.Parse("20060102150405Z0700", date)
}
