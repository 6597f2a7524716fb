package node_test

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
	"twinbox.dev/twinbox/internal/mail/backend"
)

// oneMessageEach has every account, with room for one message.
type oneMessageEach struct{}

func (oneMessageEach) Find(name string) (auth.Record, error) {
	name, _, _ = strings.Cut(name, "@")
	return auth.Record{Account: auth.Account{Name: name, MessageQuota: 1}}, nil
}

// offerToBouncingSide returns b's reply to a message, where the operator has chosen 552 for full accounts.
func offerToBouncingSide(r *rig, account string, atRcpt bool) string {
	n := r.sides[b].Node
	s := lmtp.NewServer(lmtp.Options{Store: n, Recipients: auth.New(oneMessageEach{}), Hostname: "test", Log: slog.New(slog.DiscardHandler),
		Quota:          lmtp.Quota{Usage: n.Usage, Bounce: n.InStep, AtRcpt: atRcpt},
		MaxConnections: 1, MaxRecipients: 1, MaxMessageSize: 1 << 20, IdleTimeout: time.Minute})
	c := r.connect(s.Serve, func() { s.Shutdown(context.Background()) })
	go io.WriteString(c, fmt.Sprintf("LHLO x\r\nMAIL FROM:<>\r\nRCPT TO:<%s@x>\r\nDATA\r\nnew\r\n.\r\n", account))
	for {
		line, err := c.in.ReadString('\n')
		if r.must(err); line[0] >= '4' || strings.Contains(line, "Saved") {
			return line
		}
	}
}

func TestBugB6ASideThatLagsBouncesNothingThatThereIsRoomFor(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		for _, atRcpt := range []bool{false, true} {
			story(t, func(r *rig) {
				account := accountAt(home)
				r.pair()
				r.must(r.send(a, account, "old", 10))
				c := runCommands(r, a, account, `STORE 1 +FLAGS (\Deleted)`)
				r.settle()
				if got := offerToBouncingSide(r, account, atRcpt); !strings.HasPrefix(got, "552") {
					r.t.Errorf("a full account got %q", got)
				}
				r.wire.holdUpAllButSignals(a, 1500*time.Millisecond)
				r.must(c.do("CLOSE"))
				if got := offerToBouncingSide(r, account, atRcpt); strings.HasPrefix(got, "5") {
					r.t.Errorf("home %d, at RCPT %v: after its owner had emptied %s, the account got %q", home, atRcpt, mailbox.Inbox, got)
				}
			})
		}
	}
}

// Mail that has been moved to another account counts for a moment longer, and so does a COPY that may yet be refused.
func TestBugB6RoomThatIsOnlyTakenForAMomentBouncesNothing(t *testing.T) {
	t.Parallel()
	for _, atRcpt := range []bool{false, true} {
		atEachHome(t, fmt.Sprint("a MOVE ", atRcpt), func(r *rig, _ string) {
			r.must(r.send(b, "ann", "old", 10))
			runCommands(r, b, "team", "SETACL INBOX ann lrswit")
			runCommands(r, b, "ann", "MOVE 1 Shared/team/INBOX")
			if got := offerToBouncingSide(r, "ann", atRcpt); strings.HasPrefix(got, "5") {
				r.t.Errorf("after its owner had moved its only message away, the account got %q", got)
			}
		})
		atEachHome(t, fmt.Sprint("a COPY ", atRcpt), func(r *rig, account string) {
			shown, err := r.look(b, account)
			r.must(err)
			from, to := r.sides[b].Open(account), r.sides[b].Open("ann")
			defer from.Close()
			defer to.Close()
			copier := from.BeginCopy(shown.Ref, backend.Destination{Account: to, Name: mailbox.Inbox})
			defer copier.Close()
			r.must(copier.Add(r.t.Context(), []mailbox.UID{shown.messages[0].UID}))
			if got := offerToBouncingSide(r, "ann", atRcpt); !strings.HasPrefix(got, "452") {
				r.t.Errorf("an account with no mail yet got %q", got)
			}
		})
	}
}
