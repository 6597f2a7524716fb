package judge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Delivery is mail that must make exactly one message, however often it is attempted.
type Delivery struct {
	ID mailbox.ID
	// Round is how often the same mail was sent before, each time over a retry window earlier.
	Round int
}

// Delivered notes an attempt that made a message.
func (c *Change) Delivered(d Delivery, id mailbox.ID, content mailbox.ContentID, in mailbox.FolderID) {
	j := c.j
	if first, ok := j.deliveries[d]; ok && first != id {
		j.fail(0, Doubled, "%s was delivered again as %s", Short(first), Short(id))
	}
	j.deliveries[d] = id
	if earlier := j.messages[id]; earlier != nil && earlier.round != d.Round { // it was deleted, and its identity is free again
		delete(j.messages, id)
		j.order = slices.DeleteFunc(j.order, func(m *message) bool { return m == earlier })
	}
	c.Created(id, content, in, nil)
	j.messages[id].round = d.Round
}

// Retried notes an attempt that its side took for a retry of the delivery of a message.
func (c *Change) Retried(d Delivery, id mailbox.ID) {
	switch m := c.j.messages[id]; {
	case m.round != d.Round:
		c.j.fail(0, Dropped, "%s", Short(id))
	case len(m.acked) > 0: // else two lost disks have doomed it
		m.acked = append(m.acked, c)
	}
}
