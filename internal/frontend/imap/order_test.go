package imap_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// entryStore counts the entries that are read.
type entryStore struct {
	backend.Store
	read atomic.Int64
}

type entryAccount struct {
	backend.Account
	store *entryStore
}

func (s *entryStore) Open(name string) backend.Account { return entryAccount{s.Store.Open(name), s} }

func (a entryAccount) Entries(ctx context.Context, f backend.Ref, uids []mailbox.UID) ([]mailbox.Entry, error) {
	a.store.read.Add(int64(len(uids)))
	return a.Account.Entries(ctx, f, uids)
}

func TestARememberedOrderIsTheOneThatSortingGives(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store, r := &entryStore{Store: a}, rand.New(rand.NewPCG(1, 1))
	p := serve(t, imap.Limits{}, store, b)
	writer := p.sides[1].login(t)
	letter := func(int) string { return fmt.Sprintf("Subject: %d\r\nFrom: %d@x\r\n\r\n", r.IntN(20), r.IntN(5)) }
	writer.appendAll("OK", 80, letter)
	writer.do("SELECT INBOX", "OK")
	for range 3 {
		writer.do("COPY 1:* INBOX", "OK")
	}
	const messages, sort = 640, "UID SORT (REVERSE SUBJECT FROM) UTF-8 "
	check := func(keys string, afresh bool) {
		t.Helper()
		c, forgetful := p.sides[0].login(t), serve(t, imap.Limits{}, b, b).sides[0].login(t)
		c.do("EXAMINE INBOX", "OK")
		forgetful.do("EXAMINE INBOX", "OK")
		store.read.Store(0)
		if got, want := c.do(sort+keys, "OK"), forgetful.do(sort+keys, "OK"); got != want {
			t.Fatalf("%s: got %s\nwant %s", keys, got, want)
		}
		if n := store.read.Load(); n > messages/10 != afresh {
			t.Errorf("%s read %d entries", keys, n)
		}
	}
	check("ALL", true)
	check("ALL", false)
	for range 3 {
		writer.appendAll("OK", 2, letter)
		writer.do(fmt.Sprintf(`STORE %d +FLAGS (\Deleted)`, 1+r.IntN(messages/2)), "OK")
		check("UNDELETED", false)
		check("ALL", false)
		writer.do("EXPUNGE", "OK")
		check("2:100", false)
	}
	writer.appendAll("OK", 10, letter)
	check("ALL", true)

	// Another account has the same UIDs for other mail.
	other := p.sides[0].dial(t)
	other.do("LOGIN bob secret", "OK")
	other.appendAll("OK", 2, func(i int) string { return fmt.Sprintf("Subject: %d\r\n\r\n", i) })
	other.do("EXAMINE INBOX", "OK")
	other.says("SORT (REVERSE SUBJECT FROM) UTF-8 ALL", "* SORT 2 1\n", 1)
}
