package proxy

import (
	"encoding/base64"
	"errors"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// PairTLS is our own STARTTLS, in which the server proves its pair's key. So that needs no certificate, and no password goes to an impostor.
const PairTLS = "XPAIRTLS"

// Receipt begins a line by which a router says how many of the server's bytes, since PairTLS, the client's machine has.
const Receipt = "XRECEIPT "

// A Dialect is how a protocol says the few things that a router needs before it relays.
type Dialect struct {
	Service string // as in the configuration
	Tag     string // what comes before each command
	// Harmless is a command that gets an OK.
	Harmless string
	// Authenticate is the format of a login, given a mechanism and a response in base64.
	Authenticate func(mechanism, response string) string
	// Greets says that the greeting reads as an OK, and GreetsAgain that another follows the handshake.
	Greets, GreetsAgain bool
	// Commits, if set, recognises the last command of a session, which needs Receipts. Clients' input must be all lines.
	Commits func(line string) bool
	// Proxied, if set, is a command that says that the Receipts will only be those of another proxy.
	Proxied string
	// Read takes a line of the server's, without its end.
	Read func(line string) Reply
}

// A Reply is a line from a server.
type Reply struct {
	Kind Kind
	Text string // after the word that gives its kind
}

// A Kind is what a line means.
type Kind int

const (
	Chatter Kind = iota // the answer is yet to come
	OK
	Refusal
	Later     // a refusal that says nothing of the password
	Challenge // to a login, this refuses a token (RFC 7628, section 3.2.2)
	Bye
)

const referral = "XOWNER "

// Referral is for a server to which a router has brought a token with no name. It takes the outcome of that login, and returns
// the text for a Later that names the token's owner, or "" if the token is no good. Only the router knows where the owner is served.
func Referral(grant auth.Grant, err error) string {
	owner := grant.Name
	if elsewhere, ok := errors.AsType[auth.NotHere](err); ok {
		owner = elsewhere.Owner
	} else if err != nil {
		return ""
	}
	return referral + base64.StdEncoding.EncodeToString([]byte(owner))
}

func ownerIn(r Reply) (string, bool) {
	_, encoded, found := strings.Cut(r.Text, referral)
	owner, err := base64.StdEncoding.DecodeString(strings.TrimSuffix(encoded, `"`))
	return string(owner), r.Kind == Later && found && err == nil
}
