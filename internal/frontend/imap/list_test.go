package imap_test

import (
	"context"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// stuckStore never gets to serve a host's folders.
type stuckStore struct{ backend.Store }

type stuckAccount struct{ backend.Account }

func (s stuckStore) Visit(host string, guest mailbox.Guest) backend.Account {
	return stuckAccount{s.Store.Visit(host, guest)}
}

func (stuckAccount) Tree(ctx context.Context) (backend.Tree, error) {
	<-ctx.Done()
	return backend.Tree{}, ctx.Err()
}

// Bug CL12.
func TestAListGoesOnWithoutAHostThatCannotBeServed(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	p := serve(t, testLimits(), a, stuckStore{b})
	p.sides[0].login(t).do("SETACL Sent bob lrx", "OK")
	guest := p.sides[1].selected(t, "bob")
	if got := guest.do(`LIST "" *`, "OK"); !strings.Contains(got, "* NO [UNAVAILABLE]") || !strings.Contains(got, "INBOX") {
		t.Errorf("got %q", got)
	}
	guest.do("DELETE Shared/ann/Sent", "NO [UNAVAILABLE]")
	guest.do("SUBSCRIBE Shared/ann/Sent", "NO [UNAVAILABLE]")
}
