package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/pop3"
)

// The answers to pipelined commands wait in the session's buffer, which dies with the process.
func TestBugB1AQuitChangesNoMailThatHasYetToLeaveTheServer(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, commands := range []string{"RETR 1\r\nDELE 1", "TOP 1 999\r\nDELE 1", "RETR 1"} {
		story(t, func(r *rig) {
			r.pair()
			r.must(r.send(a, "ann", "small", 100))
			s := pop3.NewServer(pop3.Options{Store: r.sides[a], Auth: anyPOP3User{}, Fairness: fairness.NewPool(fairness.Limits{}), Log: slog.New(slog.DiscardHandler)})
			c := r.connect(s.Serve, func() { s.Shutdown(context.Background()) })
			for _, line := range []string{"USER ann", "PASS secret"} {
				fmt.Fprintf(c, "%s\r\n", line)
				r.must(c.await("", "+OK"))
			}
			fmt.Fprintf(c, "%s\r\nQUIT\r\n", commands) // and reads nothing
			time.Sleep(time.Second)
			account := r.sides[b].Open("ann")
			defer account.Close()
			if status, err := account.Status(r.t.Context(), mailbox.Inbox); err != nil || status.Unseen != 1 {
				r.t.Errorf("no byte has been sent for %q, and INBOX has %d messages, %d of them unseen (%v)", commands, status.Messages, status.Unseen, err)
			}
		})
	}
}
