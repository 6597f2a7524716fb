package imap_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// afar makes clients seem to be on another host, as a PROXY header would.
type afar struct{ net.Listener }

type afarConn struct{ net.Conn }

func (l afar) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return afarConn{conn}, err
}

func (afarConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func TestPasswordsFromAfarNeedTLS(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	l := nodetest.Listen(t)
	s.address = l.Addr().String()
	go s.Serve(afar{l})
	c := s.dial(t)
	if greeting := c.await("* OK"); !strings.Contains(greeting, "STARTTLS LOGINDISABLED") || strings.Contains(greeting, "AUTH=") {
		t.Errorf("the greeting is %s", greeting)
	}
	c.do("LOGIN ann secret", "NO [PRIVACYREQUIRED]")
	c.do("AUTHENTICATE PLAIN", "NO [PRIVACYREQUIRED]")

	c.do("STARTTLS\r\ninjected LOGIN evil secret", "OK")
	c.Conn = tls.Client(c.Conn, s.trust)
	c.in = bufio.NewReader(c.Conn)
	if got := c.do("CAPABILITY", "OK"); !strings.Contains(got, "AUTH=PLAIN") || strings.Contains(got, "STARTTLS") || strings.Contains(got, "injected") {
		t.Errorf("after STARTTLS, got %s", got)
	}
	c.do("STARTTLS", "BAD")
	c.do("LOGIN ann secret", "OK")
}

func TestConnectionLimits(t *testing.T) {
	t.Parallel()
	s := startPair(t, imap.Limits{Connections: 2, AccountConnections: 1}).sides[0]
	first, second := s.login(t), s.dial(t)
	second.do("LOGIN ann secret", "NO [LIMIT]")
	s.dial(t).await("* BYE [UNAVAILABLE]")

	first.do("LOGOUT", "OK")
	must.Await(t, "one connection is left", func() bool { return s.Stats() == imap.Stats{Connections: 1} })
	second.do("LOGIN ann secret", "OK")
}

func TestAnAddressWithTooManyStrangersLosesItsOldest(t *testing.T) {
	t.Parallel()
	s := startPair(t, imap.Limits{Strangers: 2}).sides[0]
	user := s.login(t)
	var strangers [3]*client
	for i := range strangers {
		strangers[i] = s.dial(t)
		strangers[i].await("* OK")
	}
	strangers[0].await("* BYE [LIMIT]")
	strangers[1].do("LOGIN ann secret", "OK")
	strangers[2].do("LOGIN ann secret", "OK")
	user.do("NOOP", "OK")
}

func TestSilentClientsAreDropped(t *testing.T) {
	t.Parallel()
	startPair(t, imap.Limits{LoginTimeout: 10 * time.Millisecond}).sides[0].dial(t).await("* BYE")
	c := startPair(t, imap.Limits{IdleTimeout: 10 * time.Millisecond}).sides[0].login(t)
	c.await("* BYE")
}

// Bug OS8.
func TestAnIdleOutlastsTheLimitOnSilence(t *testing.T) {
	t.Parallel()
	const limit = 5 * time.Second // no stall between two commands is that long
	side := startPair(t, imap.Limits{IdleTimeout: limit}).sides[0]
	idler := side.selected(t, "ann")
	idler.send("t IDLE")
	idler.await("+")
	side.login(t).await("* BYE") // which has been silent for less long
	side.login(t).do("APPEND INBOX {2+}\r\nhi", "OK")
	idler.await("* 1 EXISTS")
	idler.send("DONE")
	idler.await("t OK")
	idler.await("* BYE")
}

func TestAnEndlessLineIsRefusedBeforeItEnds(t *testing.T) {
	t.Parallel()
	c := startPair(t, testLimits()).sides[0].login(t)
	fmt.Fprintf(c, "t CREATE %s", strings.Repeat("x", 2*testLimits().CommandSize))
	c.await("t BAD [LIMIT]")
	c.send("")
	c.do("NOOP", "OK")
	c.send(strings.Repeat("x FROB\r\n", 99) + "x FROB")
	c.await("* BYE")
}

func TestHalfAnAppendAddsNothing(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	c := s.login(t)
	c.send("t APPEND INBOX {100+}\r\nhalf")
	c.Close()
	must.Await(t, "the session ends", func() bool { return s.Stats().Connections == 0 })
	if got := s.login(t).do("STATUS INBOX (MESSAGES)", "OK"); !strings.Contains(got, "MESSAGES 0") {
		t.Error(got)
	}
}

func TestAClientThatStopsReadingBlocksNobody(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	s.deliver(t, "\r\n"+strings.Repeat("x", 1<<20))
	stuck := s.login(t)
	stuck.do("SELECT INBOX", "OK")
	stuck.send(strings.Repeat("x FETCH 1 BODY[]\r\n", 100))
	stuck.await("* 1 FETCH")

	c := s.login(t)
	c.do("SELECT INBOX", "OK")
	c.do("IDLE\r\nDONE", "OK")
	c.do(`STORE 1 +FLAGS (\Deleted)`, "OK")
	c.do("EXPUNGE", "OK")
	c.send("t IDLE")
	s.deliver(t, "\r\nmore")
	c.await("* 1 EXISTS")

	s.Close()
	c.await("* BYE [UNAVAILABLE]")
	if got := s.Stats(); got != (imap.Stats{}) {
		t.Errorf("after Close: %+v", got)
	}
}

// fullStore has no room to change a flag.
type fullStore struct{ backend.Store }

type fullAccount struct{ backend.Account }

func (s fullStore) Open(name string) backend.Account { return fullAccount{s.Store.Open(name)} }

func (fullAccount) Store(context.Context, backend.Ref, []mailbox.UID, mailbox.FlagChange) ([]mailbox.UID, error) {
	return nil, backend.ErrDiskFull
}

func TestMailThatCannotBeMarkedSeenIsStillSent(t *testing.T) {
	a, b := nodetest.Pair(t)
	s := serve(t, testLimits(), fullStore{a}, b).sides[0]
	s.deliver(t, "Subject: hello\r\n\r\n")
	c := s.login(t)
	c.do("SELECT INBOX", "OK")
	if got := c.do("FETCH 1 (FLAGS BODY[])", "OK"); !strings.Contains(got, "hello") || strings.Contains(got, `\Seen`) {
		t.Errorf("got %q", got)
	}
	c.do(`STORE 1 +FLAGS (\Seen)`, "NO [UNAVAILABLE]")
}

// coldStore has every body on a slow disk, and counts those that were not read ahead.
type coldStore struct {
	backend.Store
	cold *atomic.Int64
}

type coldAccount struct {
	backend.Account
	cold  *atomic.Int64
	ahead map[mailbox.UID]bool
}

func (s coldStore) Open(name string) backend.Account {
	return coldAccount{s.Store.Open(name), s.cold, map[mailbox.UID]bool{}}
}

func (a coldAccount) ReadAhead(entries []mailbox.Entry) {
	for _, e := range entries {
		a.ahead[e.UID] = true
	}
	a.Account.ReadAhead(entries)
}

func (a coldAccount) Read(ctx context.Context, e mailbox.Entry) (backend.Reader, error) {
	if !a.ahead[e.UID] {
		a.cold.Add(1)
	}
	time.Sleep(time.Millisecond)
	return a.Account.Read(ctx, e)
}

func TestAFetchFromASlowDiskReadsAhead(t *testing.T) {
	a, b := nodetest.Pair(t)
	var cold atomic.Int64
	s := serve(t, testLimits(), coldStore{a, &cold}, b).sides[0]
	for i := range 50 {
		s.deliver(t, fmt.Sprintf("Subject: hello %d\r\n\r\n", i))
	}
	c := s.login(t)
	c.do("EXAMINE INBOX", "OK")
	if got := c.do("FETCH 1:* BODY[]", "OK"); strings.Count(got, "hello") != 50 || cold.Load() != 2 {
		t.Errorf("%d were not read ahead; got %q", cold.Load(), got)
	}
}

// RFC 2971, section 3.3 allows 30 fields of 30 and 1,024 bytes, and each byte may need a backslash.
func TestTheLongestIDIsTakenBeforeLogin(t *testing.T) {
	t.Parallel()
	c := startPair(t, imap.Limits{}).sides[0].dial(t)
	c.await("* OK")
	field := fmt.Sprintf("%q %q ", strings.Repeat(`"`, 30), strings.Repeat(`"`, 1024))
	c.do("ID ("+strings.TrimSpace(strings.Repeat(field, 30))+")", "OK")
}

func TestRenameKeepsChildrenWithinTheLimitOnNames(t *testing.T) {
	t.Parallel()
	c := startPair(t, imap.Limits{}).sides[0].login(t)
	for parent, child := range map[string]string{"long": strings.Repeat("x", 1000), "deep": strings.Repeat("x/", 62) + "x"} {
		c.do("CREATE "+parent+"/"+child, "OK")
		c.do("RENAME "+parent+" a/"+strings.Repeat("y", 30), "NO [LIMIT]")
		c.do("STATUS "+parent+"/"+child+" (MESSAGES)", "OK")
	}
}

func TestOnlySomeStrangersMayHoldALongCommand(t *testing.T) {
	t.Parallel()
	s := startPair(t, imap.Limits{Strangers: 20}).sides[0]
	quiet, first, second := s.dial(t), s.dial(t), s.dial(t)
	for _, c := range []*client{first, second} {
		fmt.Fprintf(c, "t LOGIN {30000+}\r\n%s {1}\r\n", strings.Repeat("x", 30_000))
		c.await("+")
	}
	first.await("* BYE [LIMIT]")
	quiet.do("LOGIN ann secret", "OK")
}

// relinking has every body on its peer, and no link until it has had to read one.
type relinking struct {
	backend.Store
	read *atomic.Int64
}

type relinkingAccount struct {
	backend.Account
	read *atomic.Int64
}

func (s relinking) Open(name string) backend.Account {
	return relinkingAccount{s.Store.Open(name), s.read}
}

func (relinkingAccount) Skim([]mailbox.Entry, func(int, io.ReaderAt) bool) {}

func (a relinkingAccount) RemoteHeaders(_ context.Context, entries []mailbox.Entry) (map[mailbox.ContentID][]byte, int, bool) {
	if a.read.Load() == 0 {
		return nil, 0, false
	}
	headers := map[mailbox.ContentID][]byte{}
	for _, e := range entries {
		headers[e.Content] = []byte("Subject: hello\r\n\r\n")
	}
	return headers, len(headers), true
}

func (a relinkingAccount) Read(ctx context.Context, e mailbox.Entry) (backend.Reader, error) {
	a.read.Add(1)
	return a.Account.Read(ctx, e)
}

func TestAListingFetchesOnlyHeadersOnceTheLinkIsBack(t *testing.T) {
	a, b := nodetest.Pair(t)
	var read atomic.Int64
	s := serve(t, testLimits(), relinking{a, &read}, b).sides[0]
	for i := range 50 {
		s.deliver(t, fmt.Sprintf("Subject: hello\r\n\r\n%d", i))
	}
	c := s.login(t)
	c.do("EXAMINE INBOX", "OK")
	if got := c.do("FETCH 1:* BODY[HEADER]", "OK"); strings.Count(got, "hello") != 50 || read.Load() != 1 {
		t.Errorf("%d bodies were read; got %q", read.Load(), got)
	}
}
