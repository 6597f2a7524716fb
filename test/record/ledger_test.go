package record_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const patience = 2 * time.Minute

// fate is what clients have been told of a message.
type fate int

const (
	delivered fate = iota + 1
	flagged
	doomed // its deletion may or may not have been carried out
	expunged
)

// ledger runs clients, and keeps every change that was acknowledged, and the message that each UID has been shown for.
type ledger struct {
	t       *testing.T
	router  *front.Router
	clients sync.WaitGroup

	mu    sync.Mutex
	loads map[*machine]*load
	sent  int
	fates map[string]fate // by subject, which begins with the user
	uids  map[string]string
}

// load is the clients of one machine, or for nil of the router.
type load struct {
	stop    context.CancelFunc
	changes int // made over IMAP, each after a delivery
}

func newLedger(t *testing.T, router *front.Router) *ledger {
	l := &ledger{t: t, router: router, loads: map[*machine]*load{}, fates: map[string]fate{}, uids: map[string]string{}}
	t.Cleanup(l.rest)
	return l
}

func (l *ledger) load(m *machine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.loads[m] != nil {
		return
	}
	ctx, stop := context.WithCancel(l.t.Context())
	one := &load{stop: stop}
	l.loads[m] = one
	l.clients.Go(func() {
		for sleep.For(ctx, 20*time.Millisecond) {
			if l.work(m, pair.User(min(rand.IntN(users), rand.IntN(users)))) == nil { // a client tries again later
				l.mu.Lock()
				one.changes++
				l.mu.Unlock()
			}
		}
	})
}

// rest ends all loads.
func (l *ledger) rest() {
	l.mu.Lock()
	for _, one := range l.loads {
		one.stop()
	}
	clear(l.loads)
	l.mu.Unlock()
	l.clients.Wait()
}

// awaitMore waits until the loads of these machines, or else the router's, have each got some more work done.
func (l *ledger) awaitMore(of ...*machine) {
	l.t.Helper()
	count := func(m *machine) int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.loads[m].changes
	}
	if len(of) == 0 {
		of = []*machine{nil}
	}
	for _, m := range of {
		before := count(m)
		must.Await(l.t, "clients to be served", func() bool { return count(m) >= before+12 })
	}
}

func (l *ledger) note(subject string, f fate) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fates[subject] = f
}

// work delivers a message, reads the INBOX, and then flags that message, deletes it, or leaves it.
func (l *ledger) work(m *machine, user string) error {
	l.mu.Lock()
	l.sent++
	subject, next := fmt.Sprint(user, "/", l.sent), fate(l.sent%3+1)
	l.mu.Unlock()
	var lmtp [2]string
	var imap string
	if m != nil {
		lmtp[0], imap = m.LMTP, m.IMAP
	} else {
		lmtp, _ = l.router.LMTP(user) // without an answer there is nobody to call
		imap, _ = l.router.IMAP(user)
	}
	if err := deliver(lmtp[0], user, subject, 100); err != nil && (lmtp[1] == "" || deliver(lmtp[1], user, subject, 100) != nil) {
		return err
	}
	l.note(subject, delivered)
	c, listed, err := l.read(imap, user)
	if err != nil {
		return err
	}
	defer c.Close()
	if len(listed[subject]) == 0 || next == delivered {
		return nil
	}
	uid := listed[subject][0].UID
	if next == flagged {
		stored, err := c.Do(`UID STORE %d +FLAGS (\Flagged)`, uid)
		if err == nil && slices.ContainsFunc(stored.Messages(), func(m client.Message) bool { return m.UID == uid }) { // it may have been renumbered since
			l.note(subject, flagged)
		}
		return err
	}
	l.note(subject, doomed)
	stored, err := c.Do(`UID STORE %d +FLAGS (\Deleted)`, uid)
	if err != nil || !slices.ContainsFunc(stored.Messages(), func(m client.Message) bool { return m.UID == uid }) {
		return err
	}
	if _, err = c.Do("UID EXPUNGE %d", uid); err != nil {
		return err
	}
	after, listed, err := l.read(imap, user)
	if err == nil {
		if after.Close(); len(listed[subject]) == 0 {
			l.note(subject, expunged)
		}
	}
	return err
}

func deliver(address, user, subject string, lines int) error {
	c, err := client.DialLMTP(address, 10*time.Second)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.Deliver(mail.Sender, user, []byte("Subject: "+subject+"\r\n\r\n"+noise(subject, lines)))
}

// noise is text that the link can't compress. A retry has the same.
func noise(subject string, lines int) string {
	var text strings.Builder
	for i := range lines {
		fmt.Fprintf(&text, "%.8x\r\n", sha256.Sum256(fmt.Append(nil, subject, i)))
	}
	return text.String()
}

// read leaves the INBOX open. It fails the test if a UID has stood for another message before.
func (l *ledger) read(address, user string) (_ *client.IMAP, bySubject map[string][]client.Message, err error) {
	c, err := client.DialIMAP(address, 10*time.Second)
	if err != nil {
		return nil, nil, err
	}
	var opened, fetched client.Result
	if err = c.Login(user, pair.Password); err == nil {
		opened, err = c.Do("SELECT INBOX")
	}
	if err == nil {
		fetched, err = c.Do("UID FETCH 1:* (FLAGS BODY.PEEK[HEADER.FIELDS (SUBJECT)])")
	}
	if err != nil {
		c.Close()
		return nil, nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	bySubject = map[string][]client.Message{}
	for _, m := range fetched.Messages() {
		subject := strings.TrimSpace(strings.TrimPrefix(string(m.Body), "Subject:"))
		if subject == "" {
			continue // news of another session's change
		}
		number := fmt.Sprint(user, " ", opened.Folder().UIDValidity, " ", m.UID)
		if was := cmp.Or(l.uids[number], subject); was != subject {
			l.t.Errorf("%s was shown for %s, and now %s shows %s", number, was, address, subject)
		}
		l.uids[number], bySubject[subject] = subject, append(bySubject[subject], m)
	}
	return c, bySubject, nil
}

// check fails unless a machine shows every change that was acknowledged, and each message once.
func (l *ledger) check(m *machine) {
	l.t.Helper()
	all := map[string][]client.Message{}
	for i := range users {
		must.Eventually(l.t, func() error {
			c, listed, err := l.read(m.IMAP, pair.User(i))
			if err == nil {
				c.Close()
				maps.Copy(all, listed)
			}
			return err
		})
	}
	for subject, f := range l.fates {
		switch copies := all[subject]; {
		case len(copies) > 1, len(copies) == 0 && f < doomed, len(copies) > 0 && f == expunged:
			l.t.Errorf("side %v has %s %d times, and its fate was %d", m.Side, subject, len(copies), f)
		case f == flagged && !slices.Contains(copies[0].Flags, `\Flagged`):
			l.t.Errorf("on side %v, %s has lost its flag", m.Side, subject)
		}
	}
	l.t.Logf("side %v has what became of %d messages", m.Side, len(l.fates))
}
