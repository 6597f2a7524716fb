package node_test

// A script's copies are numbered by their rank among the folders that this side files in, so when the sides file one
// retry differently, one identity names copies in two folders. A deletion then takes a copy that its side never saw,
// in another folder, and leaves the one that the user deleted to come back under the other identity.

import (
	"context"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/server/node"
)

// m3Script is `fileinto "Invoices"; keep;`, on both sides.
type m3Script struct{}

func (m3Script) Always() bool { return true }

func (m3Script) Run(context.Context, backend.Case) (mailbox.Filing, error) {
	return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Invoices"}, {Folder: mailbox.Inbox}}}, nil
}

func TestBugM3DeletingOneCopyOfARetryTakesThatCopyAndNoOther(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Run("control: both sides know the folder", func(t *testing.T) { m3Play(t, true, a, b) })
	t.Run("the copy in INBOX is deleted on b", func(t *testing.T) { m3Play(t, false, b) })
	t.Run("the copy in INBOX is deleted on both sides", func(t *testing.T) { m3Play(t, false, a, b) })
}

func m3Play(t *testing.T, folderIsOld bool, deleteOn ...int) {
	story(t, func(r *rig) {
		const text = "Subject: invoice\r\n\r\nplease pay\r\n"
		account, ctx := accountAt(a), r.t.Context()
		r.tweak = func(o *node.Options) { o.Filter = m3Script{} }
		r.pair()
		create := func() {
			h := r.sides[a].Open(account)
			defer h.Close()
			r.must(h.Create(ctx, "Invoices", ""))
		}
		if folderIsOld {
			create()
		}
		r.part()
		if !folderIsOld {
			create()
		}
		r.must(deliver(ctx, r.sides[a].Node, account, text))
		r.must(deliver(ctx, r.sides[b].Node, account, text)) // the MTA's retry
		for _, side := range deleteOn {
			status, messages, err := inbox(ctx, r.sides[side].Node, account)
			r.must(err)
			h := r.sides[side].Open(account)
			r.must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
			h.Close()
		}
		if _, kept, err := readFolder(ctx, r.sides[a].Node, account, "Invoices"); err != nil || len(kept) != 1 {
			t.Fatalf("while apart, a shows %d messages in Invoices (%v)", len(kept), err)
		}
		r.rejoin()
		r.settle()

		for side, s := range r.sides {
			if _, kept, err := readFolder(ctx, s.Node, account, "Invoices"); err != nil || len(kept) != 1 {
				t.Errorf("side %d has %d messages in Invoices, where nobody deleted anything (%v)", side, len(kept), err)
			}
			if _, back, err := inbox(ctx, s.Node, account); err != nil || len(back) != 0 {
				t.Errorf("side %d shows the deleted message in INBOX again (%v)", side, err)
			}
		}
	})
}
