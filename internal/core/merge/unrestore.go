package merge

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A restore can be taken back, and that must take nothing which an undelete or another restore has brought. A step's stamps are
// its own, so two of them name all that it has made. Each batch leaves those in a memo.

const (
	restoreMemo = "restored batch "
	// RestoresAreKept is for how long a restore can be taken back.
	RestoresAreKept = 365 * 24 * time.Hour
)

// RestoreBatch is one step of a restore.
type RestoreBatch struct {
	// Backup is as the command named it, and Read the one that this came to, such as the newest in a folder. Into is the command's too.
	Backup, Read, Into string
	Run                uint64
	Folder, Use        string // in the backup; "" in the record of a run's beginning
	Left               int    // how many messages the run had yet to bring after these
	First, Last        mailbox.Stamp
	Only               string // in the record of a beginning, the run's patterns for folders, one in each line
}

// Code implements codec.Record.
func (b *RestoreBatch) Code(c *codec.Coder) {
	codec.String(c, 1, &b.Backup)
	codec.Int(c, 2, &b.Run)
	codec.String(c, 3, &b.Folder)
	codec.String(c, 4, &b.Use)
	codec.Int(c, 5, &b.Left)
	codec.Int(c, 6, &b.First)
	codec.Int(c, 7, &b.Last)
	codec.String(c, 8, &b.Read)
	codec.String(c, 9, &b.Into)
	codec.String(c, 10, &b.Only)
}

// made reports whether a message is the batch's alone. If the peer has brought it back too, one of its stamps is that side's.
func (b *RestoreBatch) made(m *ledger.Message) bool {
	isOurs := func(s mailbox.Stamp) bool { return s.Side() == b.First.Side() && b.First < s && s < b.Last }
	if m.FirstArrived != 0 { // it has moved to this pair with no other stamp
		return isOurs(m.FirstArrived)
	}
	return isOurs(m.Restored) && isOurs(m.Arrived)
}

func (r Returner) record(b *RestoreBatch) {
	r.a.Jot(fmt.Sprint(restoreMemo, uint64(b.First)), hex.EncodeToString(codec.Append(nil, b)), r.a.Self.Now.Add(RestoresAreKept).Unix())
}

// Begin comes before a run. If another backup has been read under its name, it leaves a record with no mail, so
// that its undoing takes nothing of that restore. One that only repeats the last such run leaves none.
func (r Returner) Begin(run RestoreBatch) {
	var due bool
	for _, b := range r.Batches() {
		if b.Backup == run.Backup {
			repeats := b.Folder == "" && b.Into == run.Into && b.Only == run.Only
			due = b.Read != run.Read || due && !repeats
		}
	}
	if due {
		run.First = r.a.stamp()
		run.Last, run.Left = run.First, 1
		r.record(&run)
	}
}

// Batches returns those of the account's restores, oldest first.
func (r Returner) Batches() (all []RestoreBatch) {
	for _, n := range r.a.Ledger.Notes(mailbox.Memo) {
		if !n.Exists || !strings.HasPrefix(n.Name, restoreMemo) {
			continue
		}
		var b RestoreBatch
		if data, err := hex.DecodeString(n.Text); err == nil && codec.Decode(data, &b) == nil {
			all = append(all, b)
		}
	}
	slices.SortFunc(all, func(x, y RestoreBatch) int { return cmp.Compare(x.First, y.First) })
	return all
}

// Unrestore looks at about so many messages, from an identity on, and takes back those that some batches have made.
// Unlike a user's deletion, that takes nothing from an original which turns up later.
func (r Returner) Unrestore(batches []RestoreBatch, first mailbox.ID, room int, dryRun bool) (taken int, next mailbox.ID, more bool) {
	messages, next, more := r.a.Ledger.MessagesFrom(first, room)
	for _, m := range messages {
		if m.Gone || m.Folder == 0 || m.Restored == 0 && m.FirstArrived == 0 || !slices.ContainsFunc(batches, func(b RestoreBatch) bool { return b.made(m) }) {
			continue
		}
		if taken++; !dryRun {
			r.a.buryAs(m, mailbox.Doubled)
		}
	}
	return taken, next, more
}
