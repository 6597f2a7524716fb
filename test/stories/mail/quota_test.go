package mail_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/lmtp"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// oneMessageEach has every account, with room for one message.
type oneMessageEach struct{}

func (oneMessageEach) Find(name string) (auth.Record, error) {
	name, _, _ = strings.Cut(name, "@")
	return auth.Record{Account: auth.Account{Name: name, MessageQuota: 1}}, nil
}

// offerToBouncingSide returns b's reply to a message, where the operator has chosen 552 for full accounts.
func offerToBouncingSide(r *rig.Rig, account string, atRcpt bool) string {
	n := r.Sides[b].Node
	s := lmtp.NewServer(lmtp.Options{Store: n, Recipients: auth.New(oneMessageEach{}), Hostname: "test", Log: slog.New(slog.DiscardHandler),
		Quota:          lmtp.Quota{Usage: n.Usage, Bounce: n.InStep, AtRcpt: atRcpt},
		MaxConnections: 1, MaxRecipients: 1, MaxMessageSize: 1 << 20, IdleTimeout: time.Minute})
	c := r.Connect(s.Serve, func() { s.Shutdown(context.Background()) })
	go io.WriteString(c, fmt.Sprintf("LHLO x\r\nMAIL FROM:<>\r\nRCPT TO:<%s@x>\r\nDATA\r\nnew\r\n.\r\n", account))
	for {
		line, err := c.In.ReadString('\n')
		if r.Must(err); line[0] >= '4' || strings.Contains(line, "Saved") {
			return line
		}
	}
}

// Bug B6.
func TestASideThatLagsBouncesNothingThatThereIsRoomFor(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for home := range 2 {
		for _, atRcpt := range []bool{false, true} {
			rig.Story(t, func(r *rig.Rig) {
				account := rig.AccountAt(home)
				r.Pair()
				r.Must(r.Send(a, account, "old", 10))
				c := rig.RunCommands(r, a, account, `STORE 1 +FLAGS (\Deleted)`)
				r.Settle()
				if got := offerToBouncingSide(r, account, atRcpt); !strings.HasPrefix(got, "552") {
					r.T.Errorf("a full account got %q", got)
				}
				r.Wire.HoldUpAllButSignals(a, 1500*time.Millisecond)
				r.Must(c.Do("CLOSE"))
				if got := offerToBouncingSide(r, account, atRcpt); strings.HasPrefix(got, "5") {
					r.T.Errorf("home %d, at RCPT %v: after its owner had emptied %s, the account got %q", home, atRcpt, mailbox.Inbox, got)
				}
			})
		}
	}
}

// Bug B6. Mail that has been moved to another account counts for a moment longer, and so does a COPY that may yet be refused.
func TestRoomThatIsOnlyTakenForAMomentBouncesNothing(t *testing.T) {
	t.Parallel()
	for _, atRcpt := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint("a MOVE ", atRcpt), func(r *rig.Rig, _ string) {
			r.Must(r.Send(b, "ann", "old", 10))
			rig.RunCommands(r, b, "team", "SETACL INBOX ann lrswit")
			rig.RunCommands(r, b, "ann", "MOVE 1 Shared/team/INBOX")
			if got := offerToBouncingSide(r, "ann", atRcpt); strings.HasPrefix(got, "5") {
				r.T.Errorf("after its owner had moved its only message away, the account got %q", got)
			}
		})
		rig.AtEachHome(t, fmt.Sprint("a COPY ", atRcpt), func(r *rig.Rig, account string) {
			shown, err := r.Look(b, account)
			r.Must(err)
			from, to := r.Sides[b].Open(account), r.Sides[b].Open("ann")
			defer from.Close()
			defer to.Close()
			copier := from.BeginCopy(shown.Ref, backend.Destination{Account: to, Name: mailbox.Inbox})
			defer copier.Close()
			r.Must(copier.Add(r.T.Context(), []mailbox.UID{shown.Listed[0].UID}))
			if got := offerToBouncingSide(r, "ann", atRcpt); !strings.HasPrefix(got, "452") {
				r.T.Errorf("an account with no mail yet got %q", got)
			}
		})
	}
}
