package bench

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// An idler is a mail client that sits in IDLE and keeps a cache. Like a real
// one, it never asks for a UID below the highest that it has seen.
type idler struct {
	side    wire.Side
	session *client.IMAP
	lastUID uint32
	newMail bool

	mu    sync.Mutex
	cache map[uint32]mail.Token
	shown map[uint32]mail.Token    // ever
	heard map[mail.Token]time.Time // first
	err   error
}

func newIdler(r *rig, side wire.Side, account int, folder string) (*idler, error) {
	c, err := r.login(side, account)
	if err != nil {
		return nil, err
	}
	if _, err := do(c, "ENABLE QRESYNC", "SELECT "+folder); err != nil {
		c.Close()
		return nil, err
	}
	return &idler{side: side, session: c, newMail: true, cache: map[uint32]mail.Token{}, shown: map[uint32]mail.Token{}, heard: map[mail.Token]time.Time{}}, nil
}

// follow keeps the cache current until ctx ends, and hangs up.
func (i *idler) follow(ctx context.Context) {
	defer i.session.Close()
	for ctx.Err() == nil {
		var err error
		if i.newMail {
			i.newMail = false
			err = i.absorb(i.session.Do("UID FETCH %d:* %s", i.lastUID+1, tokenItem))
		} else {
			err = i.idle(ctx)
		}
		if err != nil {
			i.mu.Lock()
			defer i.mu.Unlock()
			i.err = err
			return
		}
	}
}

// idle returns when there is new mail.
func (i *idler) idle(ctx context.Context) error {
	if err := i.absorb(i.session.Idle()); err != nil {
		return err
	}
	for !i.newMail && ctx.Err() == nil {
		news, ok, err := i.session.Next(50 * time.Millisecond)
		if ok {
			err = i.apply(news)
		}
		if err != nil {
			return err
		}
	}
	return i.absorb(i.session.Done())
}

func (i *idler) absorb(result client.Result, err error) error {
	for _, r := range result.Untagged {
		if err := i.apply(r); err != nil {
			return err
		}
	}
	if _, expunged := result.Code("EXPUNGEISSUED"); expunged { // RFC 5530: some of it had just gone
		return nil
	}
	return err
}

func (i *idler) apply(r client.Response) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	switch r.Kind {
	case "BYE":
		return fmt.Errorf("BYE %s", r.Text)
	case "EXISTS":
		i.newMail = true
	case "FETCH":
		m := r.Message()
		if token, ok := mail.TokenOf(m.Body); ok {
			if was, known := i.shown[m.UID]; known && was != token {
				return fmt.Errorf("UID %d was message %d, and is now %d", m.UID, was, token)
			}
			i.cache[m.UID], i.shown[m.UID], i.lastUID = token, token, max(i.lastUID, m.UID)
			if i.heard[token].IsZero() {
				i.heard[token] = time.Now()
			}
		}
	case "VANISHED":
		gone, _, err := r.Vanished()
		maps.DeleteFunc(i.cache, func(uid uint32, _ mail.Token) bool { return gone.Contains(uid) })
		return err
	}
	return nil
}

// matches returns an error unless the cache holds just these messages, under their UIDs where those are known.
func (i *idler) matches(want []tally.Entry) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.err != nil {
		return fmt.Errorf("the reader on side %v: %w", i.side, i.err)
	}
	uids := map[mail.Token]uint32{}
	for uid, token := range i.cache {
		uids[token] = uid
	}
	for _, e := range want {
		if uid := uids[e.Token]; uid == 0 || e.UID != 0 && uid != e.UID || len(i.cache) != len(want) {
			return fmt.Errorf("%w: the reader on side %v has %d of %d messages, and message %d as UID %d (finally %d)",
				tally.ErrBehind, i.side, len(i.cache), len(want), e.Token, uid, e.UID)
		}
	}
	return nil
}
