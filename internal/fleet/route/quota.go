package route

import (
	"context"
	"net/http"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/frontend/postfix"
	"twinbox.dev/twinbox/internal/frontend/proxy"
)

// quotaPatience is all that a side can add to a sender's wait. Without its word, the delivery itself decides.
const quotaPatience = time.Second

// refusal is for a postfix.Policy. It asks the side that would get the mail.
func (r *Router) refusal(ctx context.Context, recipient string, size int64) string {
	if r.atlas.Foreign(recipient) { // outgoing mail must not wait for the directory
		return ""
	}
	account, _, err := r.addresses.Lookup(recipient)
	if err != nil {
		return ""
	}
	pair, key, err := r.atlas.Place(account.Name)
	if err != nil {
		return ""
	}
	sides, well, err := r.sidesOf(pair, key)
	if err != nil || !well {
		return ""
	}
	answer, text, err := r.ask(ctx, proxy.Side{Pair: pair, Admin: sides[0].Admin}, postfix.RoomPage(recipient, size), quotaPatience)
	if err != nil || answer.StatusCode != http.StatusInsufficientStorage || strings.ContainsAny(text, "\r\n") {
		return ""
	}
	return text
}
