package server

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// shareProofs spares each side the hash of a login that the other has checked.
func (s *Server) shareProofs(n *node.Node) fetcher {
	reader := s.accounts.ReadProofs(replica.SecretTopic(n.Replica, "proofs", s.accounts.TellProofs))
	var readOn int64 // the link, by its count
	return func(ctx context.Context) (bool, error) {
		link := n.Status().Links
		more, err := reader.Read(ctx)
		if !more && err == nil && link != readOn { // the peer may not have heard of what has changed here meanwhile
			readOn = link
			s.proofsInDoubt.ring()
		}
		return more, err
	}
}

// tendProofs keeps the proofs of open sessions, and drops those that are void. It rests for far longer than it works.
func (s *Server) tendProofs(ctx context.Context) {
	every := min(s.config.Login.Remember.Duration/8, 5*time.Minute)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.proofsInDoubt:
		case <-time.After(every):
		}
		began := time.Now()
		for _, session := range s.mailLog.Sessions() {
			s.accounts.Prolong(session.Grant())
		}
		if s.portion == nil || s.portion.Loaded() { // until then every account looks removed
			s.accounts.DropVoidProofs()
		}
		sleep.For(ctx, min(20*time.Since(began), every))
	}
}

func (s *Server) remembersLogins() bool { return s.config.Login.Remember.Duration > 0 }
