// Package postfix_test runs a real Postfix in front of a pair, and with a real nginx in front of a fleet.
package postfix_test

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// TestPostfixDeliversExactlyOnce kills the side that Postfix prefers while deliveries
// are under way that it has stored but not answered, so that Postfix sends them again.
func TestPostfixDeliversExactlyOnce(t *testing.T) {
	postfixtest.Need(t)
	t.Parallel()
	const users, messages = 4, 240
	p := pairtest.Start(t, pair.Options{Users: users})
	mta := postfixtest.Start(t, p, "")
	source := mail.NewSource(1, 8<<10)

	submit := func(from, to int) { submitAll(t, mta, source, users, from, to) }
	submit(0, messages/2)
	mta.AwaitLogged(t, "status=sent", messages/4)
	// With the link silent, side a stores mail, and then waits for b before it answers.
	p.Wire.Silence()
	submit(messages/2, messages*2/3)
	p.A.Kill()
	p.Wire.Heal()
	submit(messages*2/3, messages)
	mta.AwaitLogged(t, "status=sent", messages)
	if mta.Count("relay=127.0.0.1[127.0.0.1]:"+portOf(p.B.LMTP)) == 0 || mta.Count("status=bounced") > 0 {
		t.Errorf("Postfix must fail over to side b, and bounce nothing")
	}
	t.Logf("Postfix lost %d replies", mta.Count("may be sent more than once"))

	if err := p.A.Start(); err != nil {
		t.Fatal(err)
	}
	pairtest.Part(t, p)
	for _, s := range p.Servers() {
		dial := func() (*client.IMAP, error) { return client.DialIMAP(s.IMAP, time.Minute) }
		for u := range users {
			must.Eventually(t, func() error { return holdsOnce(dial, pair.User(u), source, messages/users) })
		}
	}
}

type dialer func() (*client.IMAP, error)

// holdsOnce checks that an inbox holds this many messages, all different and all whole.
func holdsOnce(dial dialer, user string, source *mail.Source, want int) error {
	inbox, err := readInbox(dial, user, source)
	if different := len(slices.Compact(slices.Sorted(maps.Values(inbox)))); err == nil && (len(inbox) != want || different != want) {
		return fmt.Errorf("%s has %d messages, %d of them different; want %d", user, len(inbox), different, want)
	}
	return err
}

// readInbox returns the messages by UID, if all are whole.
func readInbox(dial dialer, user string, source *mail.Source) (map[uint32]mail.Token, error) {
	c, err := dial()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if err := c.Login(user, pair.Password); err != nil {
		return nil, err
	}
	if _, err := c.Do("EXAMINE INBOX"); err != nil {
		return nil, err
	}
	result, err := c.Do("UID FETCH 1:* BODY.PEEK[]")
	if err != nil {
		return nil, err
	}
	inbox := map[uint32]mail.Token{}
	for _, m := range result.Messages() {
		if inbox[m.UID], err = source.Check(m.Body); err != nil {
			return nil, err
		}
	}
	return inbox, nil
}

// submitAll deals a range of messages out to so many users.
func submitAll(t *testing.T, m *postfixtest.Postfix, source *mail.Source, users, from, to int) {
	var senders errgroup.Group
	senders.SetLimit(4)
	for token := from; token < to; token++ {
		senders.Go(func() error { return m.Submit(pair.User(token%users), source.Message(mail.Token(token))) })
	}
	if err := senders.Wait(); err != nil {
		t.Fatal(err)
	}
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}
