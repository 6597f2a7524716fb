package auth

import (
	"strconv"
	"strings"
	"time"
)

// An LDAP server that checks passwords itself shows only dates. Rules.Changed is one of these values, or "" if there is none.
const (
	// Guessed is for a password with no date, in an entry that has been changed to note wrong ones.
	Guessed = "guessed"

	ofEntry    = "entry/"
	ofPassword = "password/"
	timeMark   = "@"
)

// PasswordChanged returns the value for a password's date. at is zero if that can't be read.
func PasswordChanged(date string, at time.Time) string { return ofPassword + dated(date, at) }

// EntryChanged is PasswordChanged for an entry's date, which stands in for its password's.
func EntryChanged(date string, at time.Time) string { return ofEntry + dated(date, at) }

func dated(date string, at time.Time) string {
	if at.IsZero() {
		return HashID(date)
	}
	return HashID(date) + timeMark + strconv.FormatInt(at.UnixMilli(), 10)
}

// keepsSessions reports whether a session that began under one value goes on under another.
func keepsSessions(then, now string) bool {
	return then == now || now == Guessed && strings.HasPrefix(then, ofEntry)
}

// keepsPassword is keepsSessions for a password that was noted at some time, and may have been changed unseen since. 1.1.0 noted no value.
func keepsPassword(then, now string, noted time.Time) bool {
	if _, at, timed := strings.Cut(now, timeMark); timed && then == "" {
		millis, err := strconv.ParseInt(at, 10, 64)
		return err == nil && noted.UnixMilli() > millis
	}
	return keepsSessions(then, now)
}
