package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/support/client"
)

// largeAccount is the one account that is too large for the record. Its mail is
// copies of one message, so it has many facts and next to no bodies.
type largeAccount struct {
	*stage
	name     string
	original []byte
	messages int // in its inbox
}

// session logs in, and selects the inbox.
func (l *largeAccount) session(side history.Side, use func(*client.IMAP, client.Folder) error) error {
	if l.ctx.Err() != nil {
		return l.ctx.Err()
	}
	c, err := client.DialIMAP(l.Sides[side].IMAP, l.Patience)
	if err != nil {
		return err
	}
	defer c.Close()
	var selected client.Result
	if err = c.Login(l.name, l.Password); err == nil {
		selected, err = c.Do("SELECT INBOX")
	}
	if err == nil {
		err = use(c, selected.Folder())
	}
	if err != nil {
		return fmt.Errorf("the large account %s on %s: %w", l.name, side, err)
	}
	return nil
}

// do runs a command, and ignores what it says of each message.
func do(c *client.IMAP, format string, args ...any) error {
	c.Send(format, args...)
	_, err := c.WaitEach(func(client.Response) {})
	return err
}

// grow fills an inbox that is empty on that side, by doubling.
func (l *largeAccount) grow(side history.Side, messages int, flags string) {
	if messages == 0 {
		return
	}
	l.say("copying one message %d times on %s", messages, side)
	if l.original == nil {
		l.original = l.NewMessage().Bytes
	}
	l.messages += messages
	l.try(l.session(side, func(c *client.IMAP, _ client.Folder) error {
		_, err := c.Append("INBOX", flags, l.original)
		for have := 1; err == nil && have < messages; have *= 2 {
			err = errors.Join(do(c, "NOOP"), do(c, "COPY 1:%d INBOX", min(have, messages-have)))
		}
		return err
	}))
}

// keywords makes a list of so many keywords, of a length.
func keywords(n, length int) string {
	words := make([]string, n)
	for i := range words {
		words[i] = fmt.Sprintf("k%0*d", length-1, i)
	}
	return strings.Join(words, " ")
}

// poll has the owner select the inbox every second, and returns how long that took. A refusal is tried again, on the same clock.
func (l *largeAccount) poll(t *traffic, side history.Side) *load.Latencies {
	took := new(load.Latencies)
	t.repeat(time.Second, func() {
		began := time.Now()
		for l.session(side, func(*client.IMAP, client.Folder) error { return nil }) != nil && load.Sleep(t.running, time.Second/10) == nil {
		}
		took.Add(began, time.Since(began))
	})
	return took
}

// compare checks, while the link is cut, that both sides have all of the inbox, under the same numbers.
func (l *largeAccount) compare() error {
	if l.messages == 0 {
		return nil
	}
	folders := map[history.Side]client.Folder{}
	for _, side := range history.Sides() {
		if err := l.session(side, func(c *client.IMAP, folder client.Folder) error {
			folders[side] = folder
			result, err := c.Do("FETCH * BODY.PEEK[]")
			if last := result.Messages(); err == nil && (len(last) == 0 || !bytes.Equal(last[0].Body, l.original)) {
				return errors.New("its last message is not the one that was stored")
			}
			return err
		}); err != nil {
			return err
		}
	}
	if folders[a] != folders[b] || int(folders[a].Messages) != l.messages {
		return fmt.Errorf("the large account %s should have %d messages, and has %+v", l.name, l.messages, folders)
	}
	return nil
}
