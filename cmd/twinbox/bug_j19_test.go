package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/support/client"
)

// halfRestored is an account whose INBOX is back, in a restore that has yet to bring the copies of that mail in Work.
type halfRestored struct {
	server      transfer.Client
	from        *backup.Account
	inbox, work []mailbox.Entry
	do          func(commands ...string)
}

func restoreHalf(t *testing.T) halfRestored {
	p, root := pairWithMail(t, 2), t.TempDir()
	session := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	t.Cleanup(func() { session.Close() })
	must.Succeed(t, session.Login(pair.User(0), pair.Password))
	h := halfRestored{do: func(commands ...string) {
		for _, command := range commands {
			must.Get(session.Do("%s", command))(t)
		}
	}}
	h.do("CREATE Work", "SELECT INBOX", "COPY 1:2 Work")
	expect(t, p.A, "backup "+root, 0)
	h.do(`STORE 1:2 +FLAGS (\Deleted)`, "CLOSE", "DELETE Work")

	server := must.Get(adminFlags{configFlag: configFlag{p.A.ConfigFile}}.local())(t)
	h.server = transfer.Client{Address: server.Address, Via: server.Via}
	h.from = must.Get(must.Get(backup.Find(root))(t).OpenAccount(pair.User(0)))(t)
	t.Cleanup(func() { h.from.Close() })
	missing, _, err := h.from.Missing(t.Context(), h.server, "")
	if err != nil || len(missing) != 2 || missing[0].Folder != mailbox.Inbox {
		t.Fatal(missing, err)
	}
	h.inbox, h.work = missing[0].Deleted, missing[1].Deleted
	must.Succeed(t, h.from.Return(t.Context(), h.server, mailbox.Inbox, h.inbox))
	return h
}

func TestBugJ19AUsersCopyIsNotTakenForAnotherRestores(t *testing.T) {
	t.Parallel()
	h := restoreHalf(t)
	h.do("SELECT INBOX", "COPY 1 Sent")
	must.Succeed(t, h.from.Return(t.Context(), h.server, "Work", h.work))
}

// The check holds the account. It once compared each copy with each UIDL, for each entry, which takes minutes for this batch. Only the last entry fails it.
func TestBugJ19ManyCopiesOfOneMessageAreCheckedAtOnce(t *testing.T) {
	t.Parallel()
	h := restoreHalf(t)
	var known []string
	for i := range 40_000 {
		known = append(known, fmt.Sprintf("%032x", i))
	}
	copies := slices.Repeat(h.inbox[:1], 64)
	for i := range copies {
		copies[i].Message = mailbox.ID{1, byte(i)}
		known = append(known, copies[i].Message.String())
	}
	must.Succeed(t, h.from.Return(t.Context(), h.server, mailbox.Inbox, copies))
	known = append(known, h.inbox[0].Message.UIDL(h.inbox[0].UIDL))
	batch := append(slices.Repeat(h.work[:1], 10_000), h.work[1])
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := h.server.Append(ctx, pair.User(0), "Work", batch, nil, known, func(*transfer.Writer) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "coming back already") {
		t.Errorf("the batch got %v, want a refusal for the message that another restore has brought", err)
	}
}
