package imap_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

func (s *side) selected(t testing.TB, user string) *client {
	t.Helper()
	c := s.dial(t)
	c.do("LOGIN "+user+" secret", "OK")
	c.do("SELECT INBOX", "OK")
	return c
}

// fill appends a message, and doubles the selected INBOX so many times.
func (c *client) fill(flags, text string, doublings int) {
	c.t.Helper()
	c.do(fmt.Sprintf("APPEND INBOX (%s) {%d+}\r\n%s", flags, len(text), text), "OK")
	for range doublings {
		c.do("COPY 1:* INBOX", "OK")
	}
}

// says runs a command, whose answer must hold some text so many times.
func (c *client) says(command, text string, times int) {
	c.t.Helper()
	if got := c.do(command, "OK"); strings.Count(got, text) != times {
		c.t.Errorf("%s: %q comes %d times, not %d, in %.300q", command, text, strings.Count(got, text), times, got)
	}
}

func TestWorkStopsWhenTheClientHasGone(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	c := s.selected(t, "ann")
	c.fill("", "\r\n"+strings.Repeat("x", 1<<20-2), 8)
	for i := range 300 {
		c.send(fmt.Sprintf("c CREATE %d%s", i, strings.Repeat("/"+strings.Repeat("a", 15), 60)))
	}
	c.do("LOGOUT", "OK")
	// Each would take many minutes.
	for _, command := range []string{"SEARCH " + strings.Repeat("NOT BODY y ", 2000) + "ALL", `LIST "" ` + strings.Repeat("*a", 2000) + "b"} {
		for range 4 {
			c := s.selected(t, "ann")
			c.send("t " + command + "\r\nt NOOP")
			c.Close()
		}
		s.selected(t, "bob").do("LOGOUT", "OK")
		must.Await(t, "the sessions end", func() bool { return s.Stats() == imap.Stats{} })
	}
}

// endlessStore takes for ever to read entries, and says when it has begun.
type endlessStore struct {
	backend.Store
	begun chan struct{}
}

type endlessAccount struct {
	backend.Account
	begun chan struct{}
}

func (s endlessStore) Open(key string) backend.Account {
	return endlessAccount{s.Store.Open(key), s.begun}
}

func (a endlessAccount) Entries(ctx context.Context, _ backend.Ref, _ []mailbox.UID) ([]mailbox.Entry, error) {
	close(a.begun)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestIdleStopsWorkingWhenTheClientHasGone(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	begun := make(chan struct{})
	sides := serve(t, testLimits(), endlessStore{a, begun}, b).sides
	changer := sides[1].selected(t, "ann")
	changer.fill("", "x", 11)
	idler := sides[0].selected(t, "ann")
	changer.do(`STORE 1:* +FLAGS.SILENT (\Seen)`, "OK")
	idler.send("t IDLE")
	<-begun
	idler.Close()
	must.Await(t, "the session ends", func() bool { return sides[0].Stats() == imap.Stats{} })
}

func TestAClientThatHasOnlyStoppedSendingGetsItsAnswer(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	s := serve(t, testLimits(), coldStore{a, new(atomic.Int64)}, b).sides[0]
	c := s.selected(t, "ann")
	c.fill("", "\r\nhello", 9)
	c.send("t FETCH 1:* BODY.PEEK[]")
	must.Succeed(t, c.Conn.(*net.TCPConn).CloseWrite())
	if got := c.await("t OK"); strings.Count(got, "hello") != 512 || !strings.Contains(got, "\n* OK Still working\n") {
		t.Errorf("got %q", got)
	}
}

func TestAnAppendThatWillNotFitIsNeverSent(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	first, second := s.selected(t, "small"), s.selected(t, "small")
	first.send("t APPEND INBOX {1025}")
	if line, _ := first.read(); !strings.HasPrefix(line, "t NO [OVERQUOTA]") {
		t.Fatalf("got %q", line)
	}
	first.send("t APPEND INBOX {600}")
	first.await("+")
	second.send("t APPEND INBOX {600}")
	second.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if line, err := second.in.ReadString('\n'); err == nil {
		t.Fatalf("while the room may be taken, got %q", line)
	}
	first.send(strings.Repeat("x", 600))
	first.await("t OK")
	if line, _ := second.read(); !strings.HasPrefix(line, "t NO [OVERQUOTA]") {
		t.Errorf("once it is, got %q", line)
	}
}

func TestDeletedFoldersAreNotFree(t *testing.T) {
	t.Parallel()
	c, long := startPair(t, testLimits()).sides[0].selected(t, "small"), strings.Repeat("x", 1000)
	c.do("CREATE Kept/Old", "OK")
	for i := range 417 { // each leaves two records, which makes 1 MiB
		c.do(fmt.Sprintf("CREATE %03d%s", i, long), "OK")
		c.do(fmt.Sprintf("DELETE %03d%s", i, long), "OK")
	}
	for _, command := range []string{"CREATE New", "RENAME Kept New", "SUBSCRIBE Kept"} {
		c.do(command, "NO [OVERQUOTA]")
	}
	c.do("SUBSCRIBE Kept/Old", "OK")
	c.says(`GETQUOTA ""`, `(STORAGE 0 1)`, 1)
	c.do("APPEND INBOX {1+}\r\nx", "OK")
}

// heavy is so many keywords that a part has 6 messages.
var heavy = func() string {
	var names []string
	for i := range 57 {
		names = append(names, fmt.Sprintf("k%0254d", i))
	}
	return strings.Join(names, " ")
}()

// partStore notes the most messages in one change, and fails a COPY once it has made so many.
type partStore struct {
	backend.Store
	most, copiesLeft, removals atomic.Int64
	failsToFile                atomic.Bool
}

type partAccount struct {
	backend.Account
	store *partStore
}

func (s *partStore) Open(name string) backend.Account { return partAccount{s.Store.Open(name), s} }

type partCopier struct {
	backend.Copier
	store *partStore
}

func (a partAccount) BeginCopy(f backend.Ref, to backend.Destination) backend.Copier {
	to.Account = a.Account
	return partCopier{a.Account.BeginCopy(f, to), a.store}
}

func (c partCopier) Add(ctx context.Context, uids []mailbox.UID) error {
	if c.store.most.Store(max(c.store.most.Load(), int64(len(uids)))); c.store.copiesLeft.Add(-int64(len(uids))) < 0 {
		return backend.ErrUnavailable
	}
	return c.Copier.Add(ctx, uids)
}

func (c partCopier) File(ctx context.Context) (backend.Placed, bool, error) {
	p, more, err := c.Copier.File(ctx)
	if c.store.failsToFile.Load() {
		err = backend.ErrUnavailable
	}
	return p, more, err
}

func (a partAccount) DeletePart(ctx context.Context, name string, f backend.Ref, uids []mailbox.UID) error {
	if len(uids) > 0 {
		a.store.removals.Add(1)
	}
	return a.Account.DeletePart(ctx, name, f, uids)
}

func TestLargeChangesAreMadeInParts(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store := &partStore{Store: a}
	store.copiesLeft.Store(100)
	p := serve(t, testLimits(), store, b)
	c := p.sides[0].selected(t, "ann")
	c.fill(heavy, "x", 7)
	far := p.sides[1].selected(t, "ann")

	c.do("COPY 1:* Trash", "NO [UNAVAILABLE]")
	far.says("STATUS Trash (MESSAGES)", "MESSAGES 0", 1)
	store.copiesLeft.Store(128)
	c.says("COPY 1:* Trash", "[COPYUID ", 1)
	far.says("STATUS Trash (MESSAGES)", "MESSAGES 128", 1)
	if most := store.most.Load(); most == 0 || most >= 128 {
		t.Errorf("%d messages were copied at once", store.most.Load())
	}

	c.says(`STORE 2:* +FLAGS.SILENT (\Deleted)`, "FETCH", 0)
	c.says("EXPUNGE", " EXPUNGE\n", 127)
	c.do("SELECT Trash", "OK")
	c.says("MOVE 1:* INBOX", "[COPYUID ", 1)
	c.do("RENAME INBOX Old", "OK")
	far.says(`LIST "" (INBOX Old Trash) RETURN (STATUS (MESSAGES))`, "MESSAGES 0", 2)
	far.says("STATUS Old (MESSAGES)", "MESSAGES 129", 1)

	far.fill("", "x", 12) // which makes the account large
	removals := store.removals.Load()
	if c.do("DELETE Old", "OK"); store.removals.Load() != removals+22 {
		t.Errorf("it was emptied in %d parts", store.removals.Load()-removals)
	}
	far.do("STATUS Old (MESSAGES)", "NO")
}

func TestACopyThatFailsHalfWayEndsWithByeAndIsFinished(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store := &partStore{Store: a}
	store.copiesLeft.Store(128)
	s := serve(t, testLimits(), store, b).sides[0]
	c := s.selected(t, "ann")
	c.fill(heavy, "x", 7)
	store.failsToFile.Store(true)
	c.send("t COPY 1:* Trash")
	c.await("* BYE [UNAVAILABLE]")
	s.selected(t, "ann").says("STATUS Trash (MESSAGES)", "MESSAGES 128", 1)
}

func TestTheQuotaOnMessages(t *testing.T) {
	t.Parallel()
	c := startPair(t, testLimits()).sides[0].selected(t, "few")
	c.fill(heavy, "x", 7)
	c.do("COPY 1:* INBOX", "NO [OVERQUOTA]")
	c.says(`GETQUOTA ""`, `* QUOTA "" (MESSAGE 128 200)`, 1)
	c.do("COPY 1:72 INBOX", "OK")
	c.do("APPEND INBOX {1}", "NO [OVERQUOTA]")

	c = startPair(t, imap.Limits{AccountMessages: 2}).sides[0].selected(t, "ann")
	c.fill("", "x", 1)
	c.do("COPY 1 INBOX", "NO [OVERQUOTA]")
}

func TestASessionFollowsMoreChangesThanItCanHold(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	c, watcher, searcher := s.selected(t, "ann"), s.selected(t, "ann"), s.selected(t, "ann")
	c.fill("", "x", 11)
	if got := watcher.do("NOOP", "OK"); got != "* 2048 EXISTS\nt OK NOOP completed\n" {
		t.Errorf("of new mail, got %.200q", got)
	}
	if got := searcher.do("SEARCH RETURN (ALL COUNT) UNSEEN NOT 5,9:10", "OK"); strings.Contains(got, "FETCH") || !strings.Contains(got, "ALL 1:4,6:8,11:2048 COUNT 2045") {
		t.Errorf("a search got %.200q", got)
	}
	c.says(`STORE 2:* +FLAGS.SILENT (\Seen)`, "FETCH", 0)
	watcher.says("NOOP", `(FLAGS (\Seen))`, 2047)
	watcher.says("NOOP", "FETCH", 0)

	watcher.do("ENABLE QRESYNC", "OK")
	_, validity, _ := strings.Cut(watcher.do("SELECT INBOX", "OK"), "[UIDVALIDITY ")
	validity, _, _ = strings.Cut(validity, "]")
	watcher.says("SELECT INBOX (QRESYNC ("+validity+" 1))", " FETCH (UID", 2048)
	watcher.says("FETCH 1:* UID (CHANGEDSINCE 1)", " FETCH (UID", 2048)
}

// laggingIndex is a side that has yet to store any owner's changes, when a guest comes.
type laggingIndex struct{ backend.Store }

func (laggingIndex) Hosts(string, string) ([]string, error) { return nil, nil }

func TestASideThatIsBehindListsWhatHasBeenShared(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	p := serve(t, testLimits(), a, laggingIndex{b})
	p.sides[0].login(t).do("SETACL Sent bob lr", "OK")
	p.sides[1].selected(t, "bob").says(`LIST "" *`, "Shared/ann/Sent", 1)
}

// Bug I1. A stranger who has to make room is only told to end: that interrupts its reading, but not a write that is
// waiting for it. So a connection that asks for more than it reads is taken off the lists of strangers, and stays
// for over a minute all the same. One address can then hold any number of connections, up to imap.max_connections,
// and every user is turned away with "Too many connections".

// distantDialer has the segments of a distant client, and not loopback's, and a small window. So a few kilobytes fill the server's buffer.
var distantDialer = net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536)
	})
}}

// Bug I1.
func TestStrangersWhoDoNotReadShutNobodyOut(t *testing.T) {
	t.Parallel()
	// In the proportion of the defaults, which are 10,000 and 50,000.
	const fromOneAddress, inAll = 10, 50
	for name, input := range map[string]string{"control, silent ones": "", "ones that ask and don't read": strings.Repeat("a CAPABILITY\r\n", 500)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startPair(t, imap.Limits{Strangers: fromOneAddress, Connections: inAll}).sides[0]
			for range inAll {
				conn := must.Get(distantDialer.Dial("tcp", s.address))(t)
				t.Cleanup(func() { conn.Close() })
				must.Get(conn.Write([]byte(input)))(t)
				time.Sleep(50 * time.Millisecond)
			}
			// Longer than anybody gets to hear why it is turned away.
			for naps := 0; s.Stats().Connections > fromOneAddress && naps < 200; naps++ {
				time.Sleep(50 * time.Millisecond)
			}
			if n := s.Stats().Connections; n > fromOneAddress {
				t.Errorf("one address holds %d connections that have not logged in, and may hold %d", n, fromOneAddress)
			}
			if greeting, err := s.dial(t).read(); !strings.HasPrefix(greeting, "* OK") {
				t.Errorf("a user is greeted with %q, %v", greeting, err)
			}
		})
	}
}

// Bug I1.
func TestStrangersLeaveRoomUnderALowLimitOnConnections(t *testing.T) {
	t.Parallel()
	const inAll = 20 // with the default for strangers, which is far more
	s := startPair(t, imap.Limits{Connections: inAll}).sides[0]
	for range 2 * inAll {
		must.Await(t, "the evicted to go", func() bool { return s.Stats().Connections <= inAll/2 })
		s.dial(t).await("* OK")
	}
	s.login(t).do("NOOP", "OK")
}

// Bug N3. A COPY was staged until it met the quota, and then dropped. So refusals wrote without end, and the store had that to compact.
func TestACopyThatCannotFitLeavesTheStoreNoWork(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store := &partStore{Store: a}
	const plenty = 1000
	store.copiesLeft.Store(plenty)
	c := serve(t, testLimits(), store, b).sides[0].selected(t, "few")
	c.fill(heavy, "x", 7)
	store.copiesLeft.Store(plenty)
	c.do("COPY 1:* INBOX", "NO [OVERQUOTA]")
	c.do("COPY 1:73 Trash", "NO [OVERQUOTA]")
	if staged := plenty - store.copiesLeft.Load(); staged != 0 {
		t.Errorf("%d copies were staged", staged)
	}
	c.do("COPY 1:* Nowhere", "NO [TRYCREATE]")
	c.do("COPY 1:72 Trash", "OK")
}

// Bug CL1.
func TestASectionNamesOnlySoManyFields(t *testing.T) {
	t.Parallel()
	limits := testLimits()
	limits.CommandSize = 1 << 20
	c := startPair(t, limits).sides[0].selected(t, "ann")
	c.fill("", "Q: 1\r\nR: 2\r\n\r\n", 0)
	fetch := func(n int) string { return "FETCH 1 BODY.PEEK[HEADER.FIELDS (" + strings.Repeat("q ", n-1) + "s)]" }
	c.says(fetch(1000), "Q: 1", 1)
	c.do(fetch(1001), "BAD")
}

// Bug CL5.
func TestACatenateClaimsOnlyWhatItsPartsTake(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	slow, other := s.selected(t, "small"), s.selected(t, "small")
	slow.send("t APPEND INBOX CATENATE (TEXT {600}")
	slow.await("+")
	other.do("APPEND INBOX CATENATE (TEXT {1+}\r\nx)", "OK")
	other.send("t APPEND INBOX CATENATE (TEXT {1+}\r\nx TEXT {600}")
	other.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if line, err := other.in.ReadString('\n'); err == nil {
		t.Fatalf("while the room may be taken, got %q", line)
	}
	slow.send(strings.Repeat("x", 600) + ")")
	slow.await("t OK")
	other.await("t NO [OVERQUOTA]")
}

// Bug CL15.
func TestACatenateIsNotInvitedToUseRoomThatHasGoneSinceItBegan(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	slow, other := s.selected(t, "small"), s.selected(t, "small")
	slow.send("t APPEND INBOX CATENATE (TEXT {1}")
	slow.await("+")
	other.do("APPEND INBOX {600+}\r\n"+strings.Repeat("x", 600), "OK")
	slow.send("x TEXT {600}")
	if line, err := slow.read(); !strings.HasPrefix(line, "t NO [OVERQUOTA]") {
		t.Errorf("it gets %q, %v", line, err)
	}
}
