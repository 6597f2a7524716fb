package judge

import (
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Cache is what a roaming client keeps of a folder name, in both of the usual ways.
type Cache struct {
	// Trusting clients keep the marks that they saw last, and the others the highest.
	Trusting bool

	begun     Tick // under this UIDVALIDITY
	validity  uint32
	highWater mailbox.HighWater
	byUID     map[mailbox.UID]mailbox.Entry // fetches only above its UIDNEXT, and forgets what is missing
	bySeq     map[mailbox.UID]mailbox.Entry // follows modseqs (RFC 7162)
}

// Since returns the modseq to ask for changes from.
func (c *Cache) Since(validity uint32) mailbox.ModSeq {
	if validity != c.validity {
		return 0
	}
	return c.highWater.ModSeq
}

// Sync takes a view, and the changes that Since asked for. tooOld says that
// its modseq lay below the horizon, so that the client is told of every absent UID.
func (c *Cache) Sync(v *View, changes mailbox.Delta, tooOld bool) {
	if v.Validity != c.validity {
		*c = Cache{c.Trusting, v.ran, v.Validity, mailbox.HighWater{}, map[mailbox.UID]mailbox.Entry{}, map[mailbox.UID]mailbox.Entry{}}
	}
	absent := func(uid mailbox.UID, _ mailbox.Entry) bool {
		_, ok := v.Entry(uid)
		return !ok
	}
	maps.DeleteFunc(c.byUID, absent)
	for _, e := range v.Entries {
		if e.UID >= c.highWater.Next {
			c.byUID[e.UID] = e
		}
	}

	if tooOld {
		maps.DeleteFunc(c.bySeq, absent)
	}
	for _, gone := range changes.Vanished {
		delete(c.bySeq, gone.UID)
	}
	for _, e := range changes.Entries {
		c.bySeq[e.UID] = e
	}
	if c.highWater = c.highWater.Max(v.HighWater); c.Trusting {
		c.highWater = v.HighWater
	}
}

// CheckCache compares a cache with the converged view that it has just synced with.
func (j *Account) CheckCache(c *Cache, v *View) {
	for _, e := range v.Entries {
		if c.byUID[e.UID].Message != e.Message && !j.unsettled(e.Message) {
			j.failSince(c.begun, WrongCache, "the client that follows UIDNEXT lacks UID %d of %v", e.UID, v)
		}
		if got := c.bySeq[e.UID]; got.Message != e.Message || !slices.Equal(got.Flags, e.Flags) {
			j.failSince(c.begun, WrongCache, "the client that follows modseqs has UID %d wrong in %v", e.UID, v)
		}
	}
	if len(c.bySeq) > len(v.Entries) {
		j.failSince(c.begun, WrongCache, "the client that follows modseqs has %v for %v", slices.Sorted(maps.Keys(c.bySeq)), v)
	}
}
