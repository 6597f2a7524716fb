package mail_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/lmtp"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug LW1. An old disk that is cut off takes mail for INBOX, and defers that for any other folder.
func TestARecipientThatMustBeDeferredHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	staleScripts{}.play(t, func(r *rig.Rig) {
		s := lmtp.NewServer(lmtp.Options{Store: r.Sides[b], Recipients: auth.New(rig.Anybody{}), Hostname: "test", Log: slog.New(slog.DiscardHandler),
			MaxConnections: 1, MaxRecipients: 4, MaxMessageSize: 1 << 20, IdleTimeout: time.Minute})
		c := r.Connect(s.Serve, func() { s.Shutdown(context.Background()) })
		go fmt.Fprint(c, "LHLO x\r\nMAIL FROM:<>\r\nRCPT TO:<ann@x>\r\nRCPT TO:<bob+Work@x>\r\nRCPT TO:<cy@x>\r\nRCPT TO:<di+Work@x>\r\nDATA\r\nHello\r\n.\r\n")
		r.InTime(time.Second/2, "the answers for INBOX", func() error {
			r.Must(c.Await("354", ""))
			r.Must(c.Await("", "250"))
			r.Must(c.Await("", "451"))
			return c.Await("", "250")
		})
		r.Must(c.Await("", "451"))
	}, func(*rig.Rig) {})
}
