package postfix

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// Policy is a policy service (Postfix's SMTPD_POLICY_README) that refuses mail for a full account.
// Of any other recipient it has no opinion, so it never makes Postfix accept or bounce a name.
type Policy struct {
	// Refusal returns the SMTP reply for a message that wouldn't fit, and otherwise "". A size of 0 is unknown.
	Refusal func(ctx context.Context, recipient string, size int64) string
}

// Serve answers until ctx ends, or the listener fails.
func (p *Policy) Serve(ctx context.Context, l net.Listener) error { return serve(ctx, l, p.converse) }

// converse reads requests, each a line for each attribute and then an empty one.
func (p *Policy) converse(ctx context.Context, c lines) {
	var recipient string
	var size uint64
	for line, ok := c.read(true); ok; line, ok = c.read(line == "") {
		switch key, value, _ := strings.Cut(line, "="); key {
		case "recipient":
			recipient = value
		case "size":
			size, _ = strconv.ParseUint(value, 10, 48) // the sender's claim; too large a one gives the most
		case "":
			c.send("action=%s\n", p.action(ctx, recipient, int64(size)))
			recipient, size = "", 0
		}
	}
}

func (p *Policy) action(ctx context.Context, recipient string, size int64) string {
	const noOpinion = "DUNNO"
	if recipient == "" { // as at the end of a message that has several
		return noOpinion
	}
	return cmp.Or(p.Refusal(ctx, recipient, size), noOpinion)
}

// RoomPath is where a router asks a server's admin port what Postfix has asked it.
const RoomPath = "/room"

// RoomPage is that with a question.
func RoomPage(recipient string, size int64) string {
	return RoomPath + "?" + url.Values{"recipient": {recipient}, "size": {strconv.FormatInt(size, 10)}}.Encode()
}

// ServeHTTP answers a RoomPage: with 507 and the refusal, if there is one.
func (p *Policy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	size, _ := strconv.ParseUint(r.FormValue("size"), 10, 48)
	if refusal := p.Refusal(r.Context(), r.FormValue("recipient"), int64(size)); refusal != "" {
		w.WriteHeader(http.StatusInsufficientStorage)
		_, _ = io.WriteString(w, refusal) // the router has gone
	}
}
