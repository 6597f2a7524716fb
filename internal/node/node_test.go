package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

func deliver(ctx context.Context, n *node.Node, account, text string) error {
	body, err := n.Receive(ctx, strings.NewReader(text))
	if err != nil {
		return err
	}
	defer body.Release()
	return n.Deliver(ctx, backend.Delivery{Account: account, Sender: "s@example.test", Body: body})
}

// shown is a message as a client sees it.
type shown struct {
	mailbox.Entry
	text string
}

func inbox(ctx context.Context, n *node.Node, account string) (backend.Status, []shown, error) {
	return readFolder(ctx, n, account, mailbox.Inbox)
}

func readFolder(ctx context.Context, n *node.Node, account, name string) (backend.Status, []shown, error) {
	h := n.Open(account)
	defer h.Close()
	status, err := h.Status(ctx, name)
	if err != nil {
		return status, nil, err
	}
	changes, err := h.Changes(ctx, status.Ref, 0, math.MaxInt)
	var all []shown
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
		all = append(all, shown{e, text.String()})
	}
	return changes.Status, all, err
}

// It is on the real clock, so it runs by itself: under the race detector the stories share one thread, and leave none for a handshake.
func TestLinkedPairLooksLikeOneServer(t *testing.T) {
	a, b := nodetest.Pair(t)
	sides := []*node.Node{a, b}
	for i := range 40 {
		account, text := fmt.Sprint("u", i%4), fmt.Sprint("message ", i)
		if err := deliver(t.Context(), sides[i/4%2], account, text); err != nil {
			t.Fatal(err)
		}
		var views [2]string
		for side, n := range sides {
			status, all, err := inbox(t.Context(), n, account)
			if err != nil || len(all) != i/4+1 || all[i/4].text != text {
				t.Fatalf("side %d shows %v (%v) after %q", side, all, err, text)
			}
			views[side] = fmt.Sprint(status, all)
		}
		if views[0] != views[1] {
			t.Fatalf("the sides differ:\n%s\n%s", views[0], views[1])
		}
	}
}

// Clients write such UIDs as one range. imaplib and Roundcube fail on long lists.
func TestOrdinaryMailGetsConsecutiveUIDsFromOne(t *testing.T) {
	t.Parallel()
	atEachHome(t, "deliveries to both sides", func(r *rig, account string) {
		for i := range 20 {
			r.must(r.send(i%2, account, fmt.Sprint(i), 10))
			r.must(r.read(i/2%2, account))
		}
		v, err := r.list(b, account)
		r.must(err)
		for i, m := range v.messages {
			if m.UID != mailbox.UID(i+1) {
				r.t.Fatalf("message %d has UID %d", i+1, m.UID)
			}
		}
	})
}
