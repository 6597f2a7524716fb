package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// hangPatience is how long a side may hang before its peer is tried. It is above the lease.
	hangPatience = 5 * time.Second
	// roamingAccounts come just before the probes'.
	roamingAccounts = 8
)

// A member is one pair of a trial, and the clients of the accounts that began on it.
type member struct {
	*live
	trial    *trial
	sides    [2]listedSide
	story    *pairStory
	rate     float64
	sessions load.Latencies
	refused  atomic.Int64 // sessions that no side served
	shown    shownUIDs

	mu     sync.Mutex
	unsure map[mail.Token]bool // a flag was sent, and not confirmed
	moved  map[int]*member     // accounts that have left, or are about to
}

func (t *trial) newMember(p listedPair, r *rig, recipients int) *member {
	r.imap = [2]string{p.Sides[0].IMAP, p.Sides[1].IMAP}
	r.sender = load.NewSender([2]string{p.Sides[0].LMTP, p.Sides[1].LMTP}, t.Senders, r.Patience)
	r.sender.HangPatience, r.sender.Tried = hangPatience, t.record.tried
	return &member{live: newLive(r, recipients), trial: t, sides: p.Sides, story: t.record.open(p), rate: t.Rate,
		unsure: map[mail.Token]bool{}, moved: map[int]*member{}}
}

// awaitUp waits until the servers have their accounts, and each other. From then on the probes' refusals count.
func (m *member) awaitUp(ctx context.Context) error {
	began := time.Now()
	for err := m.warm(); err != nil; err = m.warm() {
		if time.Since(began) > m.rig.Patience || load.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
	for i := range m.probes {
		p := &m.probes[i]
		p.tried = func(began time.Time, err error) {
			m.trial.record.tried(m.rig.imap[p.side()], m.rig.user(p.account), began, err)
		}
	}
	return nil
}

// post delivers one message to a Zipf recipient.
func (m *member) post(ctx context.Context, due time.Time) (err error) {
	e := m.trial.entrance
	if e == nil {
		return m.deliver(ctx, due)
	}
	account, proxied := m.rig.roll(m.recipients.Pick), e.proxies()
	m.rig.compose(account, tally.Normal, func(message func() []byte) {
		if proxied {
			err = e.submit(m.rig.user(account), message())
		} else {
			_, err = m.rig.sender.DeliverVia(ctx, e.lmtp, m.rig.user(account), message)
		}
	})
	if !proxied { // Postfix answers before any server has
		m.ack.Add(due, time.Since(due))
	}
	return err
}

// visit is a user who reads the newest message, and tries again if that fails.
func (m *member) visit(ctx context.Context, due time.Time) error {
	account := m.rig.roll(m.recipients.Pick)
	read := func(c *client.IMAP) error { return m.readNewest(c, account) }
	var err error
	if m.trial.entrance == nil {
		if err = m.direct(usualSide(account), account, read); err != nil && !errors.Is(err, errWrong) {
			err = m.direct(usualSide(account).Other(), account, read)
		}
	} else {
		for err = m.routed(account, read); err != nil && !errors.Is(err, errWrong); err = m.routed(account, read) {
			if time.Since(due) > m.rig.Patience || load.Sleep(ctx, time.Second) != nil {
				break
			}
		}
	}
	switch {
	case errors.Is(err, errWrong):
		return err
	case err != nil:
		m.refused.Add(1)
	default:
		m.sessions.Add(due, time.Since(due))
	}
	return nil
}

// direct runs a session on one side of the account's first pair.
func (m *member) direct(side wire.Side, account int, f func(*client.IMAP) error) error {
	began := time.Now()
	err := m.rig.session(side, account, f)
	m.trial.record.tried(m.rig.imap[side], m.rig.user(account), began, err)
	return err
}

// routed runs a session where the router says. For one through nginx, that answer only says whom to blame.
func (m *member) routed(account int, f func(*client.IMAP) error) error {
	e, began := m.trial.entrance, time.Now()
	server, side, err := e.imap(m.rig.user(account))
	if err != nil {
		return err
	}
	via := m.at([2]string{server, server})
	if e.proxies() {
		via.imap[side], via.Running.TLS = e.proxy(), true
	}
	err = via.session(side, account, f)
	m.trial.record.tried(server, m.rig.user(account), began, err)
	return err
}

// at returns a rig for reading this pair's accounts elsewhere.
func (m *member) at(imap [2]string) *rig {
	return &rig{Options: m.rig.Options, tally: m.rig.tally, imap: imap}
}

func (m *member) readNewest(c *client.IMAP, account int) error {
	opened, err := do(c, "SELECT INBOX")
	if err != nil || opened.Folder().Messages == 0 {
		return err
	}
	fetched, err := c.Do("FETCH %d (UID BODY.PEEK[])", opened.Folder().Messages)
	if err != nil {
		return err
	}
	for _, message := range fetched.Messages() {
		if len(message.Body) == 0 {
			continue
		}
		token, err := m.rig.tally.Source(0).Check(message.Body)
		if err != nil {
			return fmt.Errorf("%w: %w", errWrong, err)
		}
		if err := m.shown.note(account, opened.Folder().UIDValidity, message.UID, token); err != nil {
			return err
		}
		stored, err := c.Do(`UID STORE %d +FLAGS (\Seen)`, message.UID)
		if err == nil && slices.ContainsFunc(stored.Messages(), func(f client.Message) bool {
			return f.UID == message.UID && slices.Contains(f.Flags, `\Seen`)
		}) {
			m.rig.tally.Flag(account, token, tally.Seen)
			return nil
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.unsure[token] = true
		return err
	}
	return nil
}

// roam delivers to either side, and then lists that inbox on both. While the sides are apart, that is a split brain.
func (m *member) roam(ctx context.Context, due time.Time) error {
	account := m.trial.Use - probeAccounts - 1 - rand.N(roamingAccounts)
	token, taker, err := m.rig.deliver(ctx, rand.N[wire.Side](2), account, tally.Normal)
	m.ack.Add(due, time.Since(due))
	if err != nil {
		return err
	}
	for _, side := range []wire.Side{taker, taker.Other()} {
		began := time.Now()
		err := m.direct(side, account, func(c *client.IMAP) error {
			listed, err := m.list(c, account)
			if err == nil && listed[token] == 0 {
				m.trial.record.stale(m.story, incident{since(began), m.rig.user(account), fmt.Sprintf("side %v lacks what %v has acknowledged", side, taker)})
			}
			return err
		})
		if errors.Is(err, errWrong) {
			return err
		}
	}
	return nil
}

func (m *member) list(c *client.IMAP, account int) (map[mail.Token]uint32, error) {
	opened, err := do(c, "EXAMINE INBOX")
	if err != nil {
		return nil, err
	}
	fetched, err := c.Do("UID FETCH 1:* %s", tokenItem)
	if err != nil {
		return nil, err
	}
	listed := uidsOf(fetched)
	for token, uid := range listed {
		if err := m.shown.note(account, opened.Folder().UIDValidity, uid, token); err != nil {
			return nil, err
		}
	}
	return listed, nil
}

// check takes side a's word for a flag that was never confirmed. Side b must then agree.
func (m *member) check(account int) error {
	owner := m
	if to := m.moved[account]; to != nil {
		owner = to
	}
	copies, err := m.at(owner.rig.imap).read(account)
	if err != nil {
		return err
	}
	for _, e := range copies[0].Entries {
		if m.unsure[e.Token] {
			m.rig.tally.Flag(account, e.Token, e.Flags&tally.Seen)
		}
	}
	if err := m.rig.compare(account, copies); err != nil {
		return err
	}
	for _, e := range copies[0].Entries {
		if err := m.shown.note(account, copies[0].UIDValidity[tally.Inbox], e.UID, e.Token); err != nil {
			return fmt.Errorf("%s: %w", m.rig.user(account), err)
		}
	}
	return nil
}

// shownUIDs is every UID that a pair's clients have seen. It is safe for concurrent use.
type shownUIDs struct {
	mu       sync.Mutex
	validity map[int]uint32 // by account
	tokens   map[shownUID]sighting
}

type shownUID struct {
	account int
	uid     uint32
}

type sighting struct {
	token mail.Token
	first time.Time
}

// note fails if a UID has named another message, or the inbox has had another UIDVALIDITY.
func (s *shownUIDs) note(account int, validity, uid uint32, token mail.Token) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tokens == nil {
		s.validity, s.tokens = map[int]uint32{}, map[shownUID]sighting{}
	}
	if was, known := s.validity[account]; known && was != validity {
		return fmt.Errorf("%w: UIDVALIDITY was %d, and is now %d", errWrong, was, validity)
	}
	was, known := s.tokens[shownUID{account, uid}]
	if known && was.token != token {
		return fmt.Errorf("%w: UID %d was message %d, and is now %d", errWrong, uid, was.token, token)
	} else if !known {
		s.validity[account], s.tokens[shownUID{account, uid}] = validity, sighting{token, time.Now()}
	}
	return nil
}

// renumbered counts the messages that were seen under more than one UID, and lists the UIDs of the one that had most.
func (s *shownUIDs) renumbered() (messages int, most []string) {
	uids := map[mail.Token][]string{}
	for shown, seen := range s.tokens {
		own := append(uids[seen.token], fmt.Sprintf("%s UID %d", seen.first.UTC().Format(clockFormat), shown.uid))
		if uids[seen.token] = own; len(own) == 2 {
			messages++
		}
		if len(own) > len(most) {
			most = own
		}
	}
	slices.Sort(most)
	return messages, most
}
