package admin

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/trust"
)

// sidePatience is a second more than a server gives its peer.
const sidePatience = statusPatience + time.Second

// AskPair returns how a pair stands, even if that is that neither side answers, and a server to ask more of.
func AskPair(name string, addresses [2]string, first mailbox.Side, via *trust.Channel) (status.Pair, Client) {
	var silent [2]status.Side
	for _, side := range []mailbox.Side{first, first.Peer()} {
		ctx, cancel := context.WithTimeout(context.Background(), sidePatience)
		server := Client{Address: addresses[side], Via: via}
		found, err := server.Status(ctx)
		if cancel(); err == nil {
			return found, server
		}
		silent[side] = status.Unasked(side, err)
	}
	return status.Judge(name, silent), Client{Address: addresses[first], Via: via}
}
