package rig

import (
	"bytes"
	"context"
	"io"
	"math"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

func Deliver(ctx context.Context, n *node.Node, account, text string) error {
	body, err := n.Receive(ctx, strings.NewReader(text))
	if err != nil {
		return err
	}
	defer body.Release()
	return n.Deliver(ctx, backend.Delivery{Account: account, Sender: "s@example.test", Body: body})
}

// Shown is a message as a client sees it.
type Shown struct {
	mailbox.Entry
	Text string
}

func Inbox(ctx context.Context, n *node.Node, account string) (backend.Status, []Shown, error) {
	return ReadFolder(ctx, n, account, mailbox.Inbox)
}

func ReadFolder(ctx context.Context, n *node.Node, account, name string) (backend.Status, []Shown, error) {
	h := n.Open(account)
	defer h.Close()
	status, err := h.Status(ctx, name)
	if err != nil {
		return status, nil, err
	}
	changes, err := h.Changes(ctx, status.Ref, 0, math.MaxInt)
	var all []Shown
	for _, e := range changes.Entries {
		r, err := h.Read(ctx, e)
		if err != nil {
			return status, nil, err
		}
		var text bytes.Buffer
		_, err = text.ReadFrom(io.NewSectionReader(r, 0, e.Size))
		if r.Close(); err != nil {
			return status, nil, err
		}
		all = append(all, Shown{e, text.String()})
	}
	return changes.Status, all, err
}

// Multiply copies an inbox into the Trash until that has 1<<doublings times as much.
func (r *Rig) Multiply(account string, doublings int) {
	h, ctx := r.Sides[A].Open(account), r.T.Context()
	defer h.Close()
	for from := mailbox.Inbox; doublings >= 0; from, doublings = "Trash", doublings-1 {
		status, index, err := h.Select(ctx, from)
		r.Must(err)
		var uids []mailbox.UID
		for _, uid := range index.All.ToArray() {
			uids = append(uids, mailbox.UID(uid))
		}
		_, err = h.Copy(ctx, status.Ref, uids, "Trash", mailbox.Quota{})
		r.Must(err)
	}
}
