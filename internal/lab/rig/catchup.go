package rig

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// DeleteUnread is mark for a client that fetches no body.
func (r *Rig) DeleteUnread(side int, account, prefix string) {
	r.T.Helper()
	v, err := r.List(side, account)
	r.Must(err)
	r.Must(r.markIn(v, side, account, prefix, mailbox.Deleted))
}

const (
	NarrowRate = 10_000_000 / 8
	NarrowTrip = 80 * time.Millisecond
)

// Letters delivers messages of about a size to side b, and returns their bodies' ids.
func (r *Rig) Letters(account string, n, size int) (ids []mailbox.ContentID) {
	for i := range n {
		text := fmt.Sprintf("Subject: letter %d\r\nReceived: %s\r\n\r\n%s", i, strings.Repeat("x", 1500), bodytest.Noise(size))
		r.Must(Deliver(r.T.Context(), r.Sides[B].Node, account, text))
		ids = append(ids, bodytest.ID([]byte(text)))
	}
	return ids
}

// Unsend leaves side a with all the facts and none of the bodies, as if those had yet to cross a narrow link.
func (r *Rig) Unsend() {
	r.Settle()
	r.Stop(A)
	db, err := meta.Open(meta.Options{FS: r.Sides[A].FS, Dir: "/data/meta"}, meta.Plain)
	r.Must(err)
	it, err := db.NewIter(meta.Span{From: []byte("b"), To: []byte("c")})
	r.Must(err)
	for it.First(); it.Valid(); it.Next() {
		if len(it.Key()) == 1+len(mailbox.ContentID{}) {
			r.Must(errors.Join(db.Delete(it.Key()), db.Sync()))
		}
	}
	r.Must(errors.Join(it.Close(), db.Close()))
	r.Wire.Limit(NarrowRate)
	r.Wire.SetRoundTrip(NarrowTrip)
	r.Restart(A, r.Sides[A].FS)
	r.Settle()
}

// Ask returns all that the server says to a command, up to its tagged answer or its hanging up.
func (c *Client) Ask(command string) string {
	fmt.Fprintf(c, "tag %s\r\n", command)
	var all strings.Builder
	for {
		line, err := c.In.ReadString('\n')
		if all.WriteString(line); err != nil || strings.HasPrefix(line, "tag ") {
			return all.String()
		}
	}
}

// Answer returns all the responses to a command.
func (c *Client) Answer(command string) string {
	fmt.Fprintf(c, "t %s\r\n", command)
	var all strings.Builder
	for {
		line, err := c.In.ReadString('\n')
		if all.WriteString(line); err != nil || strings.HasPrefix(line, "t ") {
			return all.String()
		}
	}
}
