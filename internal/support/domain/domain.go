// Package domain reads the domain in an account's name, and the pattern '*@example.org' that stands for all accounts of one.
package domain

import (
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/net/idna"
)

// Of returns what follows a name's last "@", or "".
func Of(name string) string {
	if at := strings.LastIndexByte(name, '@'); at >= 0 {
		return name[at+1:]
	}
	return ""
}

var shape = regexp.MustCompile(`^[\pL\pM\pN_-]+(\.[\pL\pM\pN_-]+)*$`)

// Parse returns the one spelling of a domain, or of a host's name.
func Parse(text string) (string, error) {
	if len(text) > 253 || !shape.MatchString(text) {
		return "", fmt.Errorf("%q is not a domain, such as example.org", text)
	}
	return strings.ToLower(text), nil
}

// OtherForm returns the xn-- form of a domain in lower case that has letters beyond ASCII, and the reverse (RFC 5890). Any other has only "".
func OtherForm(name string) string {
	convert := idna.ToASCII
	if strings.Contains(name, "xn--") {
		convert = idna.ToUnicode
	}
	if other, err := convert(name); err == nil && other != name {
		return other
	}
	return ""
}

// InPattern returns the domain of a pattern, or "" for an account's name, which never has a "*".
// It refuses any other use of one, so that a slip can't take in more accounts than were meant.
func InPattern(name string) (string, error) {
	if !strings.Contains(name, "*") {
		return "", nil
	}
	rest, whole := strings.CutPrefix(name, "*@")
	domain, err := Parse(rest)
	if !whole || err != nil {
		return "", fmt.Errorf("%q is neither an account nor a whole domain, such as '*@example.org'", name)
	}
	return domain, nil
}

// Empty is the error for a domain that has no accounts.
func Empty(domain string) error { return fmt.Errorf("no account has the domain %s", domain) }
