package chaos

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
)

// idleRound is how long an Idler waits for news before it ends IDLE anyway.
const idleRound = 300 * time.Millisecond

// Cache is a client that keeps a copy of one folder, and trusts the server's numbers to keep it right.
// It is for one goroutine.
type Cache struct {
	clients         *Clients
	kind            history.Client
	account, folder string

	side    history.Side // where it last synchronised
	view    history.View
	session *Session // an Idler's
}

// NewCache returns a client that knows nothing yet.
func (c *Clients) NewCache(kind history.Client, account, folder string) *Cache {
	return &Cache{clients: c, kind: kind, account: account, folder: folder, side: history.A}
}

// Sync brings the cache up to date from a side; an Idler stays where it is while its session lasts.
// If it fails, the cache is as it was.
func (c *Cache) Sync(side history.Side) error {
	if c.kind == history.Idler {
		return c.idle(side)
	}
	return c.clients.Visit(side, c.account, func(s *Session) error {
		c.side = side
		if c.kind == history.Resyncer && c.view.Validity != 0 {
			return c.resync(s)
		}
		return c.follow(s)
	})
}

// follow does as mbsync does: below its UIDNEXT it never learns of a new message.
func (c *Cache) follow(s *Session) error {
	now, err := s.Look(c.folder)
	if err != nil {
		return err
	}
	if now.Validity == c.view.Validity {
		now.Next = max(now.Next, c.view.Next)
		var kept []history.Entry
		for _, entry := range now.Entries {
			cached, known := c.view.Find(entry.UID)
			if known {
				entry.Message = cached.Message
			}
			if known || entry.UID >= c.view.Next {
				kept = append(kept, entry)
			}
		}
		now.Entries = kept
	}
	c.view = *now
	return nil
}

// resync asks only for what changed (RFC 7162, section 3.2.5).
func (c *Cache) resync(s *Session) error {
	return s.request(history.Event{Op: history.Watch, Folder: c.folder}, func(e *history.Event) error {
		result, err := s.open(c.folder, fmt.Sprintf(" (QRESYNC (%d %d))", c.view.Validity, c.view.ModSeq))
		if err != nil {
			return err
		}
		if s.view.Validity != c.view.Validity {
			c.view = history.View{}
			return nil
		}
		s.view.Entries = slices.Clone(c.view.Entries)
		for _, response := range result.Untagged {
			apply(&s.view, response)
		}
		var unknown []string
		for _, m := range result.Messages() {
			if !s.has(history.Entry{UID: m.UID}) {
				unknown = append(unknown, strconv.FormatUint(uint64(m.UID), 10))
			}
		}
		if len(unknown) > 0 {
			if e.View, err = s.fetchEntries(strings.Join(unknown, ",")); err != nil {
				return err
			}
		}
		s.view.ModSeq = max(s.view.ModSeq, c.view.ModSeq)
		c.view = s.view
		return nil
	})
}

// idle waits for news once. A new session starts with a new cache.
func (c *Cache) idle(side history.Side) (err error) {
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if c.session == nil {
		if c.session, err = c.clients.Login(side, c.account); err != nil {
			return err
		}
		if _, err := c.session.Look(c.folder); err != nil {
			return err
		}
	}
	s := c.session
	return s.request(history.Event{Op: history.Watch, Folder: c.folder, Span: history.Span{Start: s.alive}}, func(e *history.Event) error {
		if err := s.idle(); err != nil {
			return err
		}
		if n := len(s.view.Entries); n > 0 {
			s.view.Next = max(s.view.Next, s.view.Entries[n-1].UID+1)
		}
		if e.View, err = s.fetchEntries(fmt.Sprintf("%d:*", s.view.Next)); err == nil {
			c.side, c.view = s.side, s.view
		}
		return err
	})
}

func (s *Session) idle() error {
	if _, err := s.timed(s.conn.Idle); err != nil {
		return err
	}
	response, ok, err := s.conn.Next(idleRound)
	if err != nil {
		return err
	}
	if ok {
		apply(&s.view, response)
	}
	_, err = s.timed(s.conn.Done)
	return err
}

// Close ends an Idler's session.
func (c *Cache) Close() {
	if c.session != nil {
		c.session.Close()
		c.session = nil
	}
}

// confess records what the client believes.
func (c *Cache) confess() {
	now := c.clients.record.Now()
	c.clients.record.Add(history.Event{Op: history.Cache, Span: history.Span{Start: now, End: now}, Outcome: history.OK,
		Side: c.side, Account: c.account, Folder: c.folder, Client: c.kind, View: &c.view})
}
