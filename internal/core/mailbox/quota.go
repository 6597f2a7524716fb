package mailbox

import (
	"fmt"
	"strings"
)

// Quota is the most that an account may hold (RFC 9208). A zero field is no limit.
type Quota struct {
	Bytes, Messages int64
	// Grace is how far beyond Bytes mail may take an account that is still below that.
	Grace int64
}

// Usage is what an account holds, or what a command would add to it.
type Usage struct {
	Bytes, Messages int64
	Names           int64 // bytes in the records of its folders and their names, past ones included
	// Passing says that some of this will go by itself: mail that waits for the relay, is on its way to another account, or is staged by a COPY.
	Passing bool
	// HoldIsFull says that no new message fits, whatever the quota: a legal hold keeps as much of its deleted mail as it may.
	HoldIsFull bool
}

// Check returns ErrOverQuota unless more fits beside used. What takes no room always does.
func (q Quota) Check(used, more Usage) error {
	if used.HoldIsFull && more.Messages > 0 {
		return ErrOverQuota
	}
	if used.Bytes < q.Bytes {
		q.Bytes += q.Grace
	}
	exceeds := func(limit, used, more int64) bool { return limit > 0 && more > 0 && used+more > limit }
	if exceeds(q.Bytes, used.Bytes, more.Bytes) || exceeds(q.Messages, used.Messages, more.Messages) {
		return ErrOverQuota
	}
	return nil
}

// ExceededBy reports whether an account holds more than it may.
func (q Quota) ExceededBy(used Usage) bool {
	return q.Bytes > 0 && used.Bytes > q.Bytes+q.Grace || q.Messages > 0 && used.Messages > q.Messages
}

// ErrFullForNow is ErrOverQuota for a delivery that must not bounce, as mail in transit takes some of the room.
var ErrFullForNow = fmt.Errorf("%w, with the mail that is in transit", ErrOverQuota)

// Refuse returns the error for a delivery that doesn't fit.
func (u Usage) Refuse() error {
	if u.Passing || u.HoldIsFull {
		return ErrFullForNow
	}
	return ErrOverQuota
}

// CheckDelivery is Check for mail that could bounce.
func (q Quota) CheckDelivery(used, more Usage) error {
	if q.Check(used, more) != nil {
		return used.Refuse()
	}
	return nil
}

// A deleted folder and a name that is no longer used keep their records for good, so that no UIDVALIDITY comes back.
// As a user can't free that room, it is not taken from their mail's: records may take as much again, within these bounds.
const (
	minNameBytes = 1 << 20
	MaxNameBytes = 64 << 20
)

// NameCharge is what the record of a folder, or of a name, counts for.
func NameCharge(name string) int64 { return messageOverhead + int64(len(name)) }

// CheckNames returns ErrOverQuota unless there is room for more such records.
func (q Quota) CheckNames(used Usage) error {
	if q.Bytes > 0 && used.Names >= max(q.Bytes, minNameBytes) {
		return ErrOverQuota
	}
	return nil
}

// About how many bytes of metadata a message takes, and each keyword besides its name.
const (
	messageOverhead = 256
	keywordOverhead = 16
)

// MaxKeywordBytes bounds the keywords that clients can give one message, those since removed included.
const MaxKeywordBytes = 16 << 10

// MaxListedKeywords bounds those that a folder lists. COPY and MOVE can bring it more than STORE may.
const MaxListedKeywords = 1024

// Charge is what a message counts for against a quota: its size or its metadata's, whichever
// is more. So real mail counts for just its size, and no message is free.
func Charge(size, keywordBytes int64) int64 { return max(size, messageOverhead+keywordBytes) }

// KeywordBytes weighs the keywords among some flags.
func KeywordBytes(flags ...string) (n int64) {
	for _, name := range flags {
		if !strings.HasPrefix(name, `\`) {
			n += keywordOverhead + int64(len(name))
		}
	}
	return n
}

// KeywordBytes weighs the message's keywords. One that is off still has its record.
func (m *Message) KeywordBytes() (n int64) {
	for _, f := range m.Flags {
		n += KeywordBytes(f.Name)
	}
	return n
}

// Counts reports whether the message counts against its account's quota. A reader's COPY takes none of the owner's.
func (m *Message) Counts() bool { return !m.Gone && (m.Handoff == nil || m.Handoff.Copy == ID{}) }

// Surcharge is how much more than its size the message counts for.
func (m *Message) Surcharge() int64 {
	if !m.Counts() {
		return 0
	}
	charge := Charge(m.Size, m.KeywordBytes())
	if m.Post != nil && m.Post.Charged {
		charge += int64(len(m.Post.Text))
	}
	return charge - m.Size
}
