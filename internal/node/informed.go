package node

import (
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/lodging"
)

// Knowledge returns how much of the pair's folders and guests this side can be sure of, for putting mail back.
func (n *Node) Knowledge() merge.Knowledge {
	switch {
	case n.StandIn().Allows(lodging.Vouch) != nil:
		return merge.GuestsUnknown
	case n.SpeaksForPair() != nil:
		return merge.PeerUnknown
	}
	return merge.AllKnown
}
