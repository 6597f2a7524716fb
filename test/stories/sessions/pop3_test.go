package sessions_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/pop3"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug B1. The answers to pipelined commands wait in the session's buffer, which dies with the process.
func TestAQuitChangesNoMailThatHasYetToLeaveTheServer(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, commands := range []string{"RETR 1\r\nDELE 1", "TOP 1 999\r\nDELE 1", "RETR 1"} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.Must(r.Send(a, "ann", "small", 100))
			s := pop3.NewServer(pop3.Options{Store: r.Sides[a], Auth: anyPOP3User{}, Fairness: fairness.NewPool(fairness.Limits{}), Log: slog.New(slog.DiscardHandler)})
			c := r.Connect(s.Serve, func() { s.Shutdown(context.Background()) })
			for _, line := range []string{"USER ann", "PASS secret"} {
				fmt.Fprintf(c, "%s\r\n", line)
				r.Must(c.Await("", "+OK"))
			}
			fmt.Fprintf(c, "%s\r\nQUIT\r\n", commands) // and reads nothing
			time.Sleep(time.Second)
			account := r.Sides[b].Open("ann")
			defer account.Close()
			if status, err := account.Status(r.T.Context(), mailbox.Inbox); err != nil || status.Unseen != 1 {
				r.T.Errorf("no byte has been sent for %q, and INBOX has %d messages, %d of them unseen (%v)", commands, status.Messages, status.Unseen, err)
			}
		})
	}
}

// Bug Y2. A guard for the fix of P1: it passes on 101206c and on a right fix. A POP3 client that pipelines sends DELE before it has
// the answer to RETR. If that RETR fails for want of the body, and QUIT then deletes the hidden message, mail that nobody
// has ever read is destroyed on the side that has it.

// Bug Y2.
func TestAQuitDeletesNoMailThatItsSideCouldNotSend(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "RETR, DELE and QUIT", func(r *rig.Rig, account string) {
		r.Strand(b, account, func() {})
		r.Part()
		s := pop3.NewServer(pop3.Options{Store: r.Sides[a], Auth: anyPOP3User{}, Fairness: fairness.NewPool(fairness.Limits{}), Log: slog.New(slog.DiscardHandler)})
		c := r.Connect(s.Serve, func() { s.Shutdown(context.Background()) })
		for _, line := range []string{"USER " + account, "PASS secret"} {
			fmt.Fprintf(c, "%s\r\n", line)
			r.Must(c.Await("", "+OK"))
		}
		fmt.Fprint(c, "RETR 3\r\nDELE 3\r\nQUIT\r\n")
		answers, _ := io.ReadAll(c.In) // the server hangs up
		if strings.Contains(string(answers), "stranded") {
			r.T.Fatal("the story needs a side that lacks the body")
		}
		r.RejoinAtFullSpeed()
		r.Settle()
		for side := range r.Sides {
			if n := r.Copies(side, account, mailbox.Inbox); n != 1 {
				r.T.Errorf("the client got %q, and side %d has the message %d times", answers, side, n)
			}
		}
	})
}
