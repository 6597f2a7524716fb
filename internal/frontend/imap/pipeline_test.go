package imap_test

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

func appendCommand(folder, text string) string {
	return fmt.Sprintf("APPEND %s {%d+}\r\n%s", folder, len(text), text)
}

// answers sends commands, all at once or one by one, and returns what comes back without the UIDVALIDITYs.
func (c *client) answers(atOnce bool, commands ...string) string {
	var all, sent strings.Builder
	for i, command := range commands {
		if fmt.Fprintf(&sent, "c%d %s\r\n", i, command); !atOnce || i == len(commands)-1 {
			c.send(strings.TrimSuffix(sent.String(), "\r\n"))
			all.WriteString(c.await(fmt.Sprintf("c%d ", i)))
			sent.Reset()
		}
	}
	return regexp.MustCompile(`UID \d{9,}`).ReplaceAllString(all.String(), "UID")
}

func TestPipelinedChangesGetTheAnswersThatEachWouldByItself(t *testing.T) {
	t.Parallel()
	commands := []string{
		appendCommand("Trash", "one"), appendCommand("Nowhere", "two"), appendCommand("Trash", "three"), appendCommand("Trash", ""),
		appendCommand("Trash", "four") + " {4+}\r\nfive", appendCommand("Trash", strings.Repeat("x", 2000)), appendCommand("Trash", "six"),
		`STORE 1 +FLAGS (\Seen)`, `UID STORE 2 +FLAGS.SILENT (\Flagged)`, `STORE 3 +FLAGS (word)`,
		`STORE 1 -FLAGS (\Seen)`, `STORE 1:2 +FLAGS.SILENT (\Deleted)`, `STORE 99 +FLAGS (\Seen)`, `STORE 4 FLAGS (\Draft)`, `STORE 5 +FLAGS`,
		`STORE 5 +FLAGS (\Answered)`, `FETCH 1:5 FLAGS`, `STORE 6 +FLAGS.SILENT (\Deleted)`, "EXPUNGE", "STATUS Trash (MESSAGES)",
	}
	for side := range 2 {
		var got [2]string
		for i, atOnce := range []bool{false, true} {
			c := startPair(t, testLimits()).sides[side].selected(t, "small")
			c.fill("", "x", 1)
			c.do("COPY 1:2 INBOX", "OK")
			got[i] = c.answers(atOnce, commands...)
		}
		if got[0] != got[1] {
			t.Errorf("on side %d, one by one:\n%s\nat once:\n%s", side, got[0], got[1])
		}
	}
}

// aheadStore notes the most changes that have been made, and not yet waited for.
type aheadStore struct {
	backend.Store
	made, most atomic.Int64
}

type aheadAccount struct {
	backend.Account
	store *aheadStore
}

func (s *aheadStore) Open(name string) backend.Account { return aheadAccount{s.Store.Open(name), s} }

func (s *aheadStore) count(ctx context.Context, change func(context.Context) (backend.Placed, error)) (backend.Placed, error) {
	pending, err := backend.Ahead(ctx, change)
	s.most.Store(max(s.most.Load(), s.made.Add(1)))
	wait := func() (backend.Placed, error) {
		s.made.Add(-1)
		return pending()
	}
	if err != nil || backend.PutOff(ctx, func() backend.Pending { return wait }) {
		return backend.Placed{}, err
	}
	return wait()
}

func (a aheadAccount) Append(ctx context.Context, name string, quota mailbox.Quota, messages ...backend.NewMessage) (backend.Placed, error) {
	return a.store.count(ctx, func(ctx context.Context) (backend.Placed, error) {
		return a.Account.Append(ctx, name, quota, messages...)
	})
}

func (a aheadAccount) Store(ctx context.Context, f backend.Ref, uids []mailbox.UID, c mailbox.FlagChange) (modified []mailbox.UID, err error) {
	_, err = a.store.count(ctx, func(ctx context.Context) (_ backend.Placed, err error) {
		modified, err = a.Account.Store(ctx, f, uids, c)
		return backend.Placed{}, err
	})
	return modified, err
}

func TestPipelinedChangesShareTheirWaits(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store := &aheadStore{Store: a}
	p := serve(t, testLimits(), store, b)
	c := p.sides[0].dial(t)
	c.do("STARTTLS", "OK")
	secured := tls.Client(c.Conn, p.sides[0].trust)
	must.Succeed(t, secured.Handshake())
	c.Conn, c.in = secured, bufio.NewReader(secured)
	c.do("LOGIN ann secret", "OK")
	c.do("SELECT INBOX", "OK")

	const n = 200 // more than the session's buffer holds
	var appends, stores []string
	for i := range n {
		appends, stores = append(appends, appendCommand("INBOX", fmt.Sprint("message ", i))), append(stores, fmt.Sprintf(`STORE %d +FLAGS.SILENT (\Seen)`, i+1))
	}
	for _, commands := range [][]string{appends, stores} {
		store.most.Store(0)
		if got := c.answers(true, commands...); strings.Count(got, " OK ") != n || strings.Contains(got, "FETCH") || store.most.Load() < 2 {
			t.Errorf("%d changes were under way at once, and the answers were:\n%s", store.most.Load(), got)
		}
	}
	p.sides[1].login(t).says("STATUS INBOX (MESSAGES UNSEEN)", "MESSAGES 200 UNSEEN 0", 1)
}

func TestAChangeIsAnsweredThoughTheNextCommandHasOnlyBegunToCome(t *testing.T) {
	t.Parallel()
	c := startPair(t, testLimits()).sides[0].selected(t, "ann")
	c.fill("", "x", 1)
	must.Get(c.Write([]byte("a STORE 1 +FLAGS (\\Seen)\r\nb STORE 2 +FL")))(t)
	c.await("a OK")
	c.send("AGS (\\Seen)\r\nc " + appendCommand("INBOX", "x") + "\r\nd APPEND INBOX {1}")
	if got := c.await("+ "); !strings.Contains(got, "b OK") || !strings.Contains(got, "c OK") {
		t.Errorf("before the prompt came %q", got)
	}
}

func TestWholeAppendsAreFiledThoughTheNextBreaksOff(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	c := s.login(t)
	c.send("a " + appendCommand("INBOX", "one") + "\r\nb " + appendCommand("INBOX", "two") + "\r\nc APPEND INBOX {100+}\r\nhalf")
	must.Succeed(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
	c.await("b OK")
	s.login(t).says("STATUS INBOX (MESSAGES)", "MESSAGES 2", 1)
}

// unconfirmingStore files each APPEND, and then can't confirm it.
type unconfirmingStore struct{ backend.Store }

type unconfirmingAccount struct{ backend.Account }

func (s unconfirmingStore) Open(name string) backend.Account {
	return unconfirmingAccount{s.Store.Open(name)}
}

func (a unconfirmingAccount) Append(ctx context.Context, name string, quota mailbox.Quota, messages ...backend.NewMessage) (backend.Placed, error) {
	_, err := a.Account.Append(ctx, name, quota, messages...)
	return backend.Placed{}, cmp.Or(err, backend.ErrUnconfirmed)
}

func TestAChangeThatWasMadeNeverGetsNo(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	c := serve(t, testLimits(), unconfirmingStore{a}, b).sides[0].login(t)
	c.send("a " + appendCommand("INBOX", "one") + "\r\nb " + appendCommand("INBOX", "two") + "\r\nc LOGOUT")
	if got, _ := io.ReadAll(c.in); !strings.HasPrefix(string(got), "* BYE [UNAVAILABLE]") || strings.Contains(string(got), " NO ") {
		t.Errorf("the answers were %q", got)
	}
}

// Bug CL4.
func TestALongChangeDoesNotWaitForTheNextCommandsLiteral(t *testing.T) {
	t.Parallel()
	limits := testLimits()
	limits.CommandSize = 1 << 20
	c := startPair(t, limits).sides[0].selected(t, "ann")
	c.fill("", "x", 0)
	c.send(fmt.Sprintf("a STORE %s1 +FLAGS (\\Seen)\r\nb SEARCH TEXT {3+}", strings.Repeat("1,", 10_000)))
	c.await("a OK")
}
