package status

import (
	"fmt"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/amount"
)

// Deleted is the deleted mail that a side keeps.
type Deleted struct {
	Messages  int64 `json:"messages"`
	Bytes     int64 `json:"bytes"`
	HeldBytes int64 `json:"held_bytes"` // the part that is under legal holds
	// Reach is how far back the side has kept it all. It is below keep_deleted on a new disk, and once mail has given way.
	Reach Seconds `json:"reach_seconds"`
}

func deletedOf(s replica.BinStatus) Deleted {
	return Deleted{Messages: s.Messages, Bytes: s.Bytes, HeldBytes: s.HeldBytes, Reach: seconds(s.Reach)}
}

func (d Deleted) String() string {
	const day = 24 * 60 * 60
	text := either(d.Messages == 0, "none", amount.Count(d.Messages, "message")+", "+amount.Size(d.Bytes))
	if d.HeldBytes > 0 {
		text += " (" + amount.Size(d.HeldBytes) + " held)"
	}
	if d.Reach > 0 {
		text += ", reaches back " + either(d.Reach < 2*day, max(1, d.Reach).String(), fmt.Sprint(int(d.Reach/day), " days"))
	}
	return text
}

// deletedOnlyOn describes the deleted mail that a side's peer has yet to copy, or returns "". Neither side
// knows just which that is, so it goes by how much more this one keeps.
func (p *Pair) deletedOnlyOn(side mailbox.Side) string {
	ours, peer := p.Sides[side].Deleted, p.Sides[side.Peer()]
	more := ours.Messages - peer.Deleted.Messages
	switch {
	case !peer.OnlyDeletedLeft, ours.Messages == 0:
		return ""
	case more <= 0: // the peer may have records without their bodies
		return "up to " + amount.Count(ours.Messages, "deleted message")
	}
	return "about " + amount.Count(more, "deleted message") + ", " + amount.Size(max(0, ours.Bytes-peer.Deleted.Bytes))
}
