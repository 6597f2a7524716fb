package judge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A lost disk excuses the changes that only it had. With a stand-in that excuse lasts only until the pair is whole and at rest again.

// Cover is what a stand-in must bring back of a change, if its disk is lost.
type Cover uint8

// The covers.
const (
	Nothing  Cover = iota // none was up
	OnlyMail              // its disk was old or being rebuilt, so an operator may have to admit it as a spare
	AllChanges
)

// StandIn notes the cover of a side's next answers.
func (j *Account) StandIn(side mailbox.Side, cover Cover) { j.covers[side] = cover }

// Swept notes that a stand-in has caught up with a side's answers since a tick.
func (j *Account) Swept(side mailbox.Side, since Tick) {
	now := j.clock.Tick()
	for _, c := range j.changes {
		if c.Side == side && c.acked >= since && c.cover == Nothing {
			c.cover, c.swept = AllChanges, now
		}
	}
}

// Unlodged notes a second loss: of all that a side has lodged since a tick, or of the disk that was to read it.
func (j *Account) Unlodged(side mailbox.Side, since Tick) {
	for _, c := range j.changes {
		if c.Side == side && max(c.acked, c.swept) >= since {
			c.cover = Nothing
		}
	}
}

// Doubted notes that what a side has lodged since a tick can't be told from a drill's.
func (j *Account) Doubted(side mailbox.Side, since Tick) {
	for _, c := range j.changes {
		if c.Side == side && max(c.acked, c.swept) >= since {
			c.cover = min(c.cover, OnlyMail)
		}
	}
}

// MayBeDisowned notes that a stand-in has found a snapshot old which had served alone. It then comes as a spare, so only a stream can tell its changes.
func (j *Account) MayBeDisowned(side mailbox.Side) {
	for _, c := range j.changes {
		c.lost = c.lost || c.Side == side && c.spread == 0
	}
}

type telling struct {
	side mailbox.Side
	id   mailbox.ID
}

// lodgedWord is when a stream last told of a message as alive, and when its side itself last had.
type lodgedWord struct{ at, before Tick }

// Lodged is Told or ToldGone for a stream. A whole log leaves out the moves of a message that it goes on to delete,
// so they overrule none of the reader's. That a stream has told of them one by one must not excuse more.
func (j *Account) Lodged(side mailbox.Side, id mailbox.ID, gone bool) {
	m, key := j.messages[id], telling{side, id}
	if !gone {
		m = j.message(id)
	}
	if m == nil {
		return
	}
	word := j.lodged[key]
	if word.at != m.told[side] {
		word.before = m.told[side]
	}
	if gone {
		j.ToldGone(id)
		m.told[side] = word.before
		return
	}
	j.Told(side, id)
	word.at = m.told[side]
	j.lodged[key] = word
}

// Collected notes that a stream's reader has deleted a message, and that not even its bin has the body any more. A move lodges none, so it can't rescue it.
func (j *Account) Collected(writer mailbox.Side, id mailbox.ID) {
	if m := j.messages[id]; m != nil {
		for _, move := range m.moves {
			if move.Side == writer {
				move.cover = min(move.cover, OnlyMail)
			}
		}
	}
}

// Restored notes that both disks are whole, and have read all that the stand-ins had for them.
func (j *Account) Restored() {
	now := j.clock.Tick()
	for _, c := range j.changes {
		if c.cover != AllChanges || !c.lost || c.disowned || c.Forwarded {
			continue
		}
		c.lost, c.spread = false, now
		if c.missing {
			c.missing, c.back = false, now
		}
	}
	for _, m := range j.order {
		m.acked = append(m.acked, slices.DeleteFunc(m.stranded, func(c *Change) bool { return c.cover == Nothing })...)
		m.stranded = nil
	}
}

// RescueFollowed notes that a stream has a rescued message in a folder. The copy follows that stream's moves, even back to where it was deleted.
func (j *Account) RescueFollowed(id mailbox.ID, to mailbox.FolderID) {
	if m := j.messages[id]; m != nil {
		m.followedTo = append(m.followedTo, to)
	}
	if rescued := j.messages[id.Rescued()]; rescued != nil {
		rescued.folder.initial = append(rescued.folder.initial, to)
	}
}

// TakenBack notes that a stream's later word has ended a message's rescued copy. Any next one has the identity that follows.
func (j *Account) TakenBack(id mailbox.ID) {
	if m := j.messages[id]; m != nil {
		j.rescuable[id.Rescued().Rescued()], m.takenBack = m, true
	}
}

// MayBeDeleted reports whether a client may have deleted a message.
func (j *Account) MayBeDeleted(id mailbox.ID) bool {
	m := j.messages[id]
	return m != nil && m.mayBeDeleted()
}
