package server

import (
	"context"
	"math"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// removedSeal stands in a seal where a move has its freeze. The directory never lifts it.
const removedSeal = "removed before the pair joined"

// disinherit returns once no account of the fleet has anything of one that this side had removed, or when ctx ends.
// It runs at each start, as a restored disk brings such rights back. joining says that the side has yet to serve in the fleet.
func (s *Server) disinherit(ctx context.Context, n *node.Node, former []auth.Removed, joining bool) {
	for ok := true; ok; ok = sleep.About(ctx, witnessRetry) {
		taken, err := s.directory.TakenKeys(ctx, s.config.Pair, former)
		for _, k := range taken {
			if failure := s.clear(ctx, n, k, joining); failure != nil && ctx.Err() == nil {
				s.log.Error("an account has the rights of an earlier owner of its name", "key", k.Key, "error", failure)
				err = failure
			}
		}
		if err == nil {
			return
		}
	}
}

func (s *Server) clear(ctx context.Context, n *node.Node, k directory.TakenKey, joining bool) error {
	before := mailbox.Stamp(math.MaxUint64)
	if !k.Cleared.IsZero() {
		before = mailbox.StampAt(k.Cleared.UnixMicro())
	}
	if joining && k.Pair == s.config.Pair {
		if err := s.sealMail(ctx, n, k.Key, before); err != nil {
			return err
		}
	}
	if err := s.revokeRights(ctx, n, k.Key, before); err != nil || !k.Cleared.IsZero() {
		return err
	}
	if err := s.directory.DropMember(ctx, s.config.Pair, k.Key, func(mailbox string, err error) {
		if err == nil {
			s.log.Warn("ended a removed account's membership, as the fleet has another of that name", "account", mailbox, "member", k.Key)
		} else {
			s.log.Error("can't end a removed account's membership: run `twinbox account set --remove-member`", "account", mailbox, "member", k.Key, "error", err)
		}
	}); err != nil {
		return err
	}
	return s.directory.NoteCleared(ctx, s.config.Pair, k.Key)
}

// revokeRights takes a key out of the access lists that have had it since before a stamp.
func (s *Server) revokeRights(ctx context.Context, n *node.Node, key string, before mailbox.Stamp) error {
	for last := ""; ; {
		hosts, err := n.Hosts(key, last)
		if err != nil || len(hosts) == 0 {
			return err
		}
		for _, last = range hosts {
			var folders int
			if err := n.ChangeUngated(ctx, last, func(a replica.Editor) error {
				folders = a.RevokeFrom(key, before)
				return nil
			}); err != nil {
				return err
			}
			if folders > 0 {
				s.log.Warn("revoked a removed account's rights, as the fleet has another of that name", "account", last, "guest", key, "folders", folders)
			}
		}
	}
}

// sealMail keeps a removed account's mail from the one that the fleet has put here under its key, unless that has arrived or been reopened since a stamp.
func (s *Server) sealMail(ctx context.Context, n *node.Node, key string, before mailbox.Stamp) error {
	return n.ChangeUngated(ctx, key, func(a replica.Editor) error {
		if a.Arrival().At < before {
			s.log.Error("an account is not served, as it has the key of an earlier owner of its name: see docs/fleet.md", "key", key)
			a.Seal(removedSeal)
		}
		return nil
	})
}
