package postfix

import (
	"context"
	"net"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Policy is a policy service (Postfix's SMTPD_POLICY_README) that refuses mail for a full account.
// Of any other recipient it has no opinion, so it never makes Postfix accept or bounce a name.
type Policy struct {
	// Lookup is as in auth.Accounts.
	Lookup func(address string) (account auth.Account, detail string, err error)
	// Refusal returns the SMTP reply for a message that wouldn't fit, and otherwise "". A size of 0 is unknown.
	Refusal func(account auth.Account, size int64) string
}

// Serve answers until ctx ends, or the listener fails.
func (p *Policy) Serve(ctx context.Context, l net.Listener) error { return serve(ctx, l, p.converse) }

// converse reads requests, each a line for each attribute and then an empty one.
func (p *Policy) converse(_ context.Context, c lines) {
	var recipient string
	var size uint64
	for line, ok := c.next(); ok; line, ok = c.next() {
		switch key, value, _ := strings.Cut(line, "="); key {
		case "recipient":
			recipient = value
		case "size":
			size, _ = strconv.ParseUint(value, 10, 48) // the sender's claim; too large a one gives the most
		case "":
			c.send("action=%s\n", p.action(recipient, int64(size)))
			recipient, size = "", 0
		}
	}
}

func (p *Policy) action(recipient string, size int64) string {
	const noOpinion = "DUNNO"
	if recipient == "" { // as at the end of a message that has several
		return noOpinion
	}
	if account, _, err := p.Lookup(recipient); err == nil {
		if refusal := p.Refusal(account, size); refusal != "" {
			return refusal
		}
	}
	return noOpinion
}
