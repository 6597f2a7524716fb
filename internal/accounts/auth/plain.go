package auth

import "strings"

// Plain is a client's response for the SASL mechanism PLAIN (RFC 4616).
type Plain struct{ Identity, Name, Password string }

// PlainRefusal is what to tell a client whose response can't be read.
const PlainRefusal = "PLAIN takes an identity, a name and a password"

// ParsePlain reads such a response.
func ParsePlain(response string) (_ Plain, ok bool) {
	fields := strings.Split(response, "\x00")
	if len(fields) != 3 {
		return Plain{}, false
	}
	return Plain{fields[0], fields[1], fields[2]}, true
}
