package imap_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/replication/listed"
)

// openingStore counts the messages that are opened, in either way.
type openingStore struct {
	backend.Store
	opened atomic.Int64
}

type openingAccount struct {
	backend.Account
	store *openingStore
}

func (s *openingStore) Open(name string) backend.Account {
	return openingAccount{s.Store.Open(name), s}
}

func (a openingAccount) Read(ctx context.Context, e mailbox.Entry) (backend.Reader, error) {
	a.store.opened.Add(1)
	return a.Account.Read(ctx, e)
}

func (a openingAccount) Skim(entries []mailbox.Entry, visit func(int, io.ReaderAt) bool) {
	a.store.opened.Add(int64(len(entries)))
	a.Account.Skim(entries, visit)
}

func TestAListingReadsEachMessageOnlyOnce(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t, func(o *node.Options) { o.NoSearchIndex = true }) // which would spare more, once it is made
	store := &openingStore{Store: a}
	s := serve(t, testLimits(), store, b).sides[0]
	for i := range 10 {
		s.deliver(t, fmt.Sprintf("From: ann%d@example.test\r\nSubject: %d\r\nX-Other: 1\r\n\r\nhello\r\n", i, i%3))
	}
	s.deliver(t, "To: "+strings.Repeat("bob@example.test, ", backend.MaxSummary/10)+"\r\n\r\n")
	c := s.login(t)
	c.do("EXAMINE INBOX", "OK")
	for _, test := range []struct {
		command      string
		first, again int64
	}{
		{"FETCH 1:5 ENVELOPE", 5, 0},
		{"FETCH 1:* ENVELOPE", 6, 1}, // the last is too long to keep
		{"FETCH 1:* (BODYSTRUCTURE BODY PREVIEW)", 11, 0},
		{"SEARCH FROM ann3", 11, 1},
		{"SEARCH FROM ann3 BODY hello", 2, 2},
		{"SEARCH HEADER X-Other 1", 11, 11},
		{"SEARCH OR HEADER Subject 1 SUBJECT 2", 11, 1},
		{"FETCH 1:10 BODY.PEEK[HEADER.FIELDS (Subject From)]", 0, 0},
		{"FETCH 1:10 (ENVELOPE BODY.PEEK[HEADER.FIELDS (Subject X-Other)])", 10, 10},
		{"SORT (SIZE ARRIVAL) UTF-8 ALL", 0, 0},
		{"SORT (SUBJECT) UTF-8 ALL", 11, 0},
		{"THREAD REFERENCES UTF-8 ALL", 0, 0},
	} {
		want := c.do(test.command, "OK")
		first := store.opened.Swap(0)
		got := c.do(test.command, "OK")
		if again := store.opened.Swap(0); got != want || first != test.first || again != test.again {
			t.Errorf("%s opened %d messages, and then %d; it answered\n%.500s\nand then\n%.500s", test.command, first, again, want, got)
		}
	}
}

func TestSummariesThatAreMadeAheadGiveTheSameAnswers(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store := &openingStore{Store: b}
	sides := serve(t, testLimits(), a, store).sides
	const messages = 10
	for i := range messages {
		sides[1].deliver(t, fmt.Sprintf("From: ann%d@example.test\r\nSubject: %d\r\n\r\nhello %[1]d\r\n", i, i%3))
	}
	list := func(s *side) (answers string) {
		c := s.login(t)
		c.do("EXAMINE INBOX", "OK")
		for _, command := range []string{"FETCH 1:* (ENVELOPE BODYSTRUCTURE BODY PREVIEW BODY.PEEK[HEADER.FIELDS (Subject)])", "SEARCH FROM ann3", "SORT (SUBJECT) UTF-8 ALL"} {
			answers += c.do(command, "OK")
		}
		return answers
	}
	want := list(sides[0])

	b.Listings().Learn(must.Get(a.Listings().News(t.Context(), listed.Cursor{}))(t))
	ctx, done := context.WithTimeout(t.Context(), time.Minute)
	defer done()
	left := 7 * messages
	b.SummarizeAhead(ctx, func(kind backend.SummaryKind, body io.ReaderAt, size int64) string {
		left--
		if left == 0 {
			defer done()
		}
		return imap.Summarize(kind, body, size)
	})
	if got := list(sides[1]); got != want || store.opened.Load() != 0 {
		t.Errorf("side b opened %d messages, and answered\n%s\nand not\n%s", store.opened.Load(), got, want)
	}
}

func TestSummariesThatAreMadeTogetherAreTheSame(t *testing.T) {
	t.Parallel()
	text := strings.NewReader("From: ann@example.test\r\nSubject: both\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n" +
		"--b\r\n\r\nhello\r\n--b\r\nContent-Type: message/rfc822\r\n\r\nSubject: inner\r\n\r\nbye\r\n--b--\r\n")
	all := imap.SummarizeAll(text, text.Size())
	for kind := range backend.SummaryKind(255) {
		if want := imap.Summarize(kind, text, text.Size()); all[kind] != want {
			t.Errorf("kind %d is %q, and by itself %q", kind, all[kind], want)
		}
	}
}

// appendAll adds messages with one command.
func (c *client) appendAll(status string, n int, message func(i int) string) {
	c.t.Helper()
	var command strings.Builder
	for i := range n {
		text := message(i)
		fmt.Fprintf(&command, " {%d+}\r\n%s", len(text), text)
	}
	c.do("APPEND INBOX"+command.String(), status)
}

func TestThreadsOfAnyDepth(t *testing.T) {
	t.Parallel()
	const messages, missing = 300, 200 // between each and its parent, which is more than is kept
	c := startPair(t, imap.Limits{}).sides[0].login(t)
	c.appendAll("OK", messages, func(i int) string {
		references := fmt.Sprintf("<%d@x>", i-1)
		for k := range missing {
			references += fmt.Sprintf(" <%d.%d@x>", i, k)
		}
		return fmt.Sprintf("Message-ID: <%d@x>\r\nReferences: %s\r\n\r\n", i, references)
	})
	c.do("EXAMINE INBOX", "OK")
	want := "* THREAD (1"
	for i := 2; i <= messages; i++ {
		want += fmt.Sprint(" ", i)
	}
	if got := c.do("THREAD REFERENCES UTF-8 ALL", "OK"); !strings.Contains(got, want+")\n") {
		t.Errorf("got %s", got)
	}
}

// References may loop and contradict each other, and Message-IDs may repeat.
func TestEveryMessageIsInOneThread(t *testing.T) {
	t.Parallel()
	const messages = 200
	c, r := startPair(t, imap.Limits{}).sides[0].login(t), rand.New(rand.NewPCG(1, 2))
	id := func() string { return fmt.Sprintf("<%d@x>", r.IntN(60)) }
	c.appendAll("OK", messages, func(int) string {
		references := ""
		for range r.IntN(5) {
			references += id()
		}
		return fmt.Sprintf("Message-ID: %s\r\nReferences: %s\r\nSubject: %s%d\r\n\r\n", id(), references, "Re: "[:4*r.IntN(2)], r.IntN(5))
	})
	c.do("EXAMINE INBOX", "OK")
	for range 300 {
		first := 1 + r.IntN(messages)
		last := min(messages, first+r.IntN(60))
		_, got, _ := strings.Cut(c.do(fmt.Sprintf("THREAD REFERENCES UTF-8 %d:%d", first, last), "OK"), "* THREAD ")
		numbers := slices.Sorted(strings.FieldsFuncSeq(got, func(c rune) bool { return c < '0' || c > '9' }))
		if len(numbers) != last-first+1 || len(slices.Compact(numbers)) != len(numbers) || strings.Count(got, "(") != strings.Count(got, ")") {
			t.Fatalf("%d:%d: got %s", first, last, got)
		}
	}
}

func TestAnAppendIsNoLargerThanOneChange(t *testing.T) {
	t.Parallel()
	c := startPair(t, imap.Limits{}).sides[0].login(t)
	c.do("APPEND INBOX"+strings.Repeat(" ("+heavy+") {1+}\r\nx", 200), "NO [LIMIT]")
	c.says("STATUS INBOX (MESSAGES)", "MESSAGES 0", 1)
}

// Bug CL7.
func TestASummaryThatIsMadeAheadStopsWithTheServer(t *testing.T) {
	t.Parallel()
	a, n := nodetest.Pair(t)
	c := serve(t, testLimits(), a, n).sides[0].selected(t, "ann")
	c.appendAll("OK", 100, func(i int) string { return fmt.Sprintf("Subject: %d\r\n\r\n", i) })
	c.do("FETCH 1:* ENVELOPE", "OK")
	n.Listings().Learn(must.Get(a.Listings().News(t.Context(), listed.Cursor{}))(t))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var err error
	n.SummarizeAhead(ctx, func(_ backend.SummaryKind, body io.ReaderAt, _ int64) string {
		stop()
		_, err = body.ReadAt(make([]byte, 1), 0)
		return ""
	})
	if err != context.Canceled {
		t.Errorf("after the stop, a read of the message gives %v", err)
	}
}
