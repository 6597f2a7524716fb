package imap_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// skimStore passes each skimmed body through spoil, which may return nil to leave it out. It counts the other
// reads, and recalls no summaries.
type skimStore struct {
	backend.Store
	spoil func(mailbox.Entry, io.ReaderAt) io.ReaderAt
	reads atomic.Int64
}

type skimAccount struct {
	backend.Account
	store *skimStore
}

func (s *skimStore) Open(name string) backend.Account { return skimAccount{s.Store.Open(name), s} }

func (a skimAccount) Read(ctx context.Context, e mailbox.Entry) (backend.Reader, error) {
	a.store.reads.Add(1)
	return a.Account.Read(ctx, e)
}

func (skimAccount) Summaries(_ mailbox.FolderID, _ backend.SummaryKind, entries []mailbox.Entry) []string {
	return make([]string, len(entries))
}

func (a skimAccount) Skim(entries []mailbox.Entry, visit func(int, io.ReaderAt) bool) {
	a.Account.Skim(entries, func(i int, body io.ReaderAt) bool {
		body = a.store.spoil(entries[i], body)
		return body == nil || visit(i, body)
	})
}

// damagedAt is a body of which only the beginning can be read.
type damagedAt struct {
	io.ReaderAt
	offset int64
}

func (d damagedAt) ReadAt(p []byte, offset int64) (int, error) {
	sound := max(0, d.offset-offset)
	n, err := d.ReaderAt.ReadAt(p[:min(int64(len(p)), sound)], offset)
	if err == nil && n < len(p) {
		err = errors.New("damaged")
	}
	return n, err
}

type buggy struct{}

func (buggy) ReadAt([]byte, int64) (int, error) { panic("a bug") }

func TestPreparedAnswersAreThoseOfOneMessageAtATime(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	open := func(spoil func(mailbox.Entry, io.ReaderAt) io.ReaderAt) (*side, *skimStore) {
		store := &skimStore{Store: a, spoil: spoil}
		return serve(t, testLimits(), store, store).sides[0], store
	}
	plain, _ := open(func(mailbox.Entry, io.ReaderAt) io.ReaderAt { return nil })
	// A helper that finds no spare core leaves the rest of its group to the session. This server always has one, whatever the machine's load.
	quickStore := &skimStore{Store: a, spoil: func(_ mailbox.Entry, body io.ReaderAt) io.ReaderAt { return body }}
	quick := serveSharing(t, testLimits(), fairness.Limits{Cores: 1000}, quickStore, quickStore).sides[0]
	spoilt, _ := open(func(e mailbox.Entry, body io.ReaderAt) io.ReaderAt {
		return []io.ReaderAt{body, nil, damagedAt{body, e.Size / 3}, damagedAt{body, e.Size - 1}, body, body, buggy{}}[e.UID%7]
	})
	for i := range 40 {
		plain.deliver(t, fmt.Sprintf("Subject: long %d\r\nX-Long: %s\r\n\r\n", i, strings.Repeat("x", 20_000)))
	}
	for _, m := range awkward.Messages() {
		plain.deliver(t, string(m.Data))
	}
	filler := plain.login(t)
	filler.do("SELECT INBOX", "OK")
	filler.do("COPY 41:* INBOX", "OK")
	filler.do("COPY 41:* INBOX", "OK")
	clients := [...]*client{plain.login(t), quick.login(t), spoilt.login(t), serve(t, testLimits(), a, a).sides[0].login(t)} // the last has summaries
	for _, c := range clients {
		c.do("EXAMINE INBOX", "OK")
	}
	filler.do(`STORE 7,50:60 +FLAGS (\Deleted)`, "OK")
	filler.do("EXPUNGE", "OK")

	for _, test := range []struct {
		command, status string
		allPrepared     bool
	}{
		{"FETCH 1:* (BODY[HEADER.FIELDS (Subject To)] UID FLAGS)", "OK", true},
		{"FETCH 1:* (ENVELOPE BODYSTRUCTURE BODY RFC822.SIZE BODY[2.MIME] BODY[TEXT]<3.200>)", "OK", true},
		{"FETCH 1:* RFC822.HEADER", "OK", false}, // too long for a group
		{"FETCH 1:* BINARY.SIZE[1]", "NO [UNKNOWN-CTE]", false},
		{"SEARCH OR SUBJECT a HEADER Content-Type multipart", "OK", true},
		{"SEARCH OR LARGER 1000 NOT TEXT the", "OK", true},
		{"SEARCH SENTSINCE 1-Jan-2000 SMALLER 900", "OK", true},
		{"SEARCH FROM a NOT BODY the", "OK", true},
		{"FETCH 1:* (PREVIEW BODY.PEEK[HEADER.FIELDS (Date Content-Type)]<5.30>)", "OK", true},
		{"SORT (DISPLAYFROM REVERSE DATE) UTF-8 ALL", "OK", true},
		{"THREAD REFERENCES UTF-8 NOT SUBJECT long", "OK", true},
	} {
		quickStore.reads.Store(0)
		want := clients[0].do(test.command, test.status)
		for i, c := range clients[1:] {
			if got := c.do(test.command, test.status); got != want {
				at := 0
				for at < min(len(got), len(want)) && got[at] == want[at] {
					at++
				}
				at = max(0, at-100)
				t.Errorf("%s: client %d got\n%.200q, not\n%.200q", test.command, i+1, got[at:], want[at:])
			}
		}
		if n := quickStore.reads.Load(); (n == 0) != test.allPrepared {
			t.Errorf("%s: %d messages were read one at a time", test.command, n)
		}
	}
}
