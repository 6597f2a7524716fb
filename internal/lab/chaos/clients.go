// Package chaos puts a pair under load and faults, and records all that its
// clients send and get back, for package history to judge.
//
// Clients speak LMTP and IMAP to any pair. A Lab adds faults, for a pair of local
// processes. Run draws both from a seed; tests also use them to tell one story at a time.
package chaos

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// timeout is far above any promised wait, so that the record shows how long a wait really was.
	timeout    = 30 * time.Second
	retryAfter = 50 * time.Millisecond
	meanSize   = 4 << 10
)

// Folders that every account has, and that are never renamed or deleted.
const (
	Inbox = "INBOX"
	Work  = "Work"
	Kept  = "Kept"
	probe = "Probe" // the lab's own, so that testing the link reads none of the others
)

// Endpoint is where one side listens.
type Endpoint struct{ IMAP, LMTP string }

// Target is a running pair, and the accounts to use. They must be empty and have no other users.
type Target struct {
	Sides    map[history.Side]Endpoint
	Accounts []string
	Password string
	// Admin, if set, is either side's admin address, where status says when all mail is on both disks.
	Admin string
	// Route, if set, says where each connection goes, for accounts that move between pairs.
	Route func(side history.Side, account string) Endpoint
}

func (t Target) endpoint(side history.Side, account string) Endpoint {
	if t.Route != nil {
		return t.Route(side, account)
	}
	return t.Sides[side]
}

// Clients makes requests of a pair and records each one. It is safe for concurrent use.
type Clients struct {
	Target
	// Part, if set, cuts the link. Without it Finish can't prove that each side has the bodies.
	Part func() Repair

	record  *history.Recorder
	path    string
	source  *mail.Source
	tokens  atomic.Uint64
	changes atomic.Int64
	damaged map[history.Side]uint64 // the last token before the side's disk was last damaged
}

// NewClients starts a record at path. The seed decides what the mail says.
func NewClients(target Target, path string, seed uint64) (*Clients, error) {
	record, err := history.NewRecorder(path)
	if err != nil {
		return nil, err
	}
	return &Clients{Target: target, record: record, path: path, source: mail.NewSource(seed, meanSize), damaged: map[history.Side]uint64{}}, nil
}

// Now is the time on the record's clock.
func (c *Clients) Now() history.Time { return c.record.Now() }

// Close ends the record.
func (c *Clients) Close() error { return c.record.Close() }

// Check ends the record and judges it.
func (c *Clients) Check(opts history.Options) (*history.Report, error) {
	if err := c.Close(); err != nil {
		return nil, err
	}
	events, err := history.Load(c.path)
	if err != nil {
		return nil, err
	}
	return history.Check(events, opts), nil
}

// Message is a piece of mail, and its name in the record.
type Message struct {
	Name  string
	Bytes []byte
}

// NewMessage makes mail that has not been sent before. Some has lines that tempt a server to change them.
func (c *Clients) NewMessage() Message {
	token := c.tokens.Add(1)
	text := c.source.Message(mail.Token(token))
	if token%4 == 0 {
		text = fmt.Appendf(text, ".\r\n..\r\nFrom here \r\n\xe9\xff\r\n%s\r\n\r\n", strings.Repeat("long ", 600))
	}
	return Message{strconv.FormatUint(token, 10), text}
}

// nameOf names the message that has this header.
func nameOf(header []byte) string {
	if token, ok := mail.TokenOf(header); ok {
		return strconv.FormatUint(uint64(token), 10)
	}
	return "a stranger"
}

// splitTrace separates what a server put in front from the lab's own bytes, which begin with the Message-ID.
func splitTrace(stored []byte) (added, sent []byte) {
	at := max(0, bytes.Index(stored, []byte("Message-ID: <")))
	return stored[:at], stored[at:]
}

func sum(text []byte) string {
	hash := sha256.Sum256(text)
	return hex.EncodeToString(hash[:8])
}

// Deliver makes one attempt to deliver a message.
func (c *Clients) Deliver(side history.Side, account, folder string, m Message) error {
	e := history.Event{Op: history.Deliver, Side: side, Account: account, Folder: folder, Message: m.Name, Sum: sum(m.Bytes)}
	recipient := account
	if folder != Inbox {
		recipient = strings.Replace(account, "@", "+"+folder+"@", 1)
	}
	e.Start, e.Outcome = c.record.Now(), history.Unreached
	conn, err := client.DialLMTP(c.endpoint(side, account).LMTP, timeout)
	if err == nil {
		conn.Chunking = conn.Chunking && side == history.A // a retry must count as one whichever way it is framed
		err = conn.Deliver(mail.Sender, recipient, m.Bytes)
		conn.Close()
		e.Outcome = history.Unknown
	}
	e.End = c.record.Now()
	e.Wait = e.Length()

	reply, refused := errors.AsType[client.Reply](err)
	switch {
	case err == nil:
		e.Outcome = history.OK
	case refused && reply.Temporary():
		e.Outcome = history.Deferred
	case refused:
		e.Outcome = history.Bounced
	}
	return c.add(e, err)
}

// Relay delivers as an MTA does: to the preferred side, and then to each in turn until one accepts.
func (c *Clients) Relay(ctx context.Context, side history.Side, account, folder string, m Message) error {
	return retry(ctx, func() error {
		err := c.Deliver(side, account, folder, m)
		side = side.Other()
		return err
	})
}

// add records an event, and says in err which it was.
func (c *Clients) add(e history.Event, err error) error {
	if err != nil {
		e.Reply = err.Error()
		err = fmt.Errorf("%s: %v: %w", e.Account, &e, err)
	}
	c.record.Add(e)
	switch e.Op {
	case history.Deliver, history.Append, history.Store, history.Expunge, history.Move, history.Copy, history.Create, history.Rename, history.Delete:
		if e.Outcome == history.OK {
			c.changes.Add(1)
		}
	}
	return err
}

// Changes counts the deliveries and changes that either side has confirmed.
func (c *Clients) Changes() int64 { return c.changes.Load() }

// retry calls try until it succeeds, and returns its last error if ctx ends first.
func retry(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !sleep.For(ctx, retryAfter) {
			return err
		}
	}
}

// SumOf returns the record's Sum for a message as a server has stored it.
func SumOf(stored []byte) string {
	_, sent := splitTrace(stored)
	return sum(sent)
}
