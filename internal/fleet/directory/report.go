package directory

import (
	"context"
	"fmt"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Voice is how sure a machine is of being its side. One that was replaced, or a clone, has a copy of the portion too.
type Voice int

// The voices.
const (
	Mute   Voice = iota // it is out of service, or has yet to look for its peer
	Alone               // it may be the only one to know where an account's mail is
	Linked              // no other machine can know more for this side
)

// Confer heeds the other pairs, and reports to them after each restore, until ctx ends.
func (s *Portion) Confer(ctx context.Context, k *Keyring, side mailbox.Side, voice func() Voice) {
	var reported int64
	var tendAt time.Time
	for ctx.Err() == nil {
		heard := k.copy.at()
		b, err := k.bulletin(ctx)
		if err != nil || s.Heed(ctx, k) != nil {
			return
		}
		s.copy.mu.RLock()
		r, at, following := s.copy.reserve, s.copy.revision, s.copy.following
		s.copy.mu.RUnlock()
		// A side that began with no copy has seen no jump, and is waited for all the same.
		// Reports are renewed early, so that years of plain use don't look like a restore.
		v := voice()
		closes := v == Linked && b.closed[sideName(s.pair, side)] < at-restoreJump/2
		due := closes || r.restored != reported
		if k.copy.isFollowing() {
			_ = s.enlist(ctx, b, side) // the next round tries again
		}
		if began := time.Now(); v != Mute && following && heard > at-restoreJump && (due || began.After(tendAt)) {
			// The copy logs a directory that is away.
			if s.object(ctx, b) == nil && s.tendVanished(ctx, b) == nil && due && s.report(ctx, b, r, side, at, closes) == nil {
				reported = r.restored
			}
			tendAt = time.Now().Add(min(20*time.Since(began), 10*time.Second))
		}
		pause, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = k.copy.beyond(pause, heard) // either way it is time to look again
		cancel()
	}
}

// report makes the claims of a copy, which had that reserve at that revision.
func (s *Portion) report(ctx context.Context, b *bulletin, r reserve, side mailbox.Side, at int64, closes bool) error {
	var ops []etcd.Op
	for key, had := range r.unclaimed {
		if b.closed[sideName(s.pair, side)]-had >= restoreJump { // the side has spoken since, from a later copy
			continue
		}
		word, err := s.wordOn(ctx, key, had)
		if err != nil {
			return err
		}
		ops = append(ops, word...)
	}
	if !closes { // so that a restart writes nothing new
		at = r.restored + restoreJump
	}
	ops = append(ops, putNew(reportPath(s.pair, side, at), ""))
	s.copy.mu.RLock()
	if s.sawRestore { // so its peer knows nothing later
		ops = append(ops, putNew(reportPath(s.pair, side.Peer(), at), ""))
	}
	s.copy.mu.RUnlock()
	if closes {
		ops = append(ops, putNew(closingPath(s.pair, side, at), ""))
	}
	if err := s.copy.client.each(ctx, ops); err != nil {
		return err
	}
	s.copy.change(func() {
		if s.copy.reserve.restored == r.restored {
			s.copy.reserve.unclaimed = nil
		}
	})
	s.copy.markUnsaved()
	return nil
}

// wordOn returns what the pair has to say of an account that it had at a revision before a restore, and has no longer.
func (s *Portion) wordOn(ctx context.Context, key string, had int64) ([]etcd.Op, error) {
	c := s.copy.client
	p, written, err := c.placeOfKey(ctx, key)
	reminder := s.remind(key)
	switch {
	case err != nil:
		return nil, err
	case written == 0 && s.lastName(key) != key: // its key follows from renames or removals, and will again if those are redone
		return reminder, nil
	case written == 0: // if it is added again, it must come here, as a lone pair's would
		if _, written, err := c.placeOf(ctx, key); err != nil || written != 0 {
			return nil, err
		}
		return append(reminder, putNew(broughtPath(s.pair, key), key)), nil
	case p.removed, p.pair == s.pair:
		return nil, nil
	case had < written && written < had+restoreJump: // the snapshot is later than our copy
		return nil, nil
	}
	return []etcd.Op{putNew(claim{s.pair, key, had}.path(), "")}, nil
}

// Excuse reports for a pair that can't, with no claims. For a while, accounts may also be taken from it without its word.
func (c *Client) Excuse(ctx context.Context, pair string) error {
	now, err := c.get(ctx, publicKey+pair+"/", etcd.WithPrefix(), etcd.WithCountOnly())
	if err != nil {
		return err
	} else if now.Count == 0 {
		return fmt.Errorf("no pair %s has run in the fleet, so nobody waits for it", pair)
	}
	if err := c.putFor(ctx, excusedPath(pair), "", excuseLife); err != nil {
		return err
	}
	at := now.Header.Revision
	return c.each(ctx, []etcd.Op{putNew(reportPath(pair, mailbox.A, at), ""), putNew(reportPath(pair, mailbox.B, at), "")})
}
