package mailbox

import "twinbox.dev/twinbox/internal/core/codec"

// HighWater is how far a view has got: its UIDNEXT and HIGHESTMODSEQ.
type HighWater struct {
	Next   UID
	ModSeq ModSeq
}

// Max returns the high water that is at least as far as both.
func (m HighWater) Max(o HighWater) HighWater {
	return HighWater{max(m.Next, o.Next), max(m.ModSeq, o.ModSeq)}
}

// Code implements codec.Record.
func (m *HighWater) Code(c *codec.Coder) {
	codec.Int(c, 1, &m.Next)
	codec.Int(c, 2, &m.ModSeq)
}

// Code implements codec.Record.
func (r *Ref) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Folder)
	codec.Int(c, 2, &r.Validity)
}

// View is how clients see a folder, apart from its entries.
type View struct {
	Name     string // "" while clients can't see the folder
	Validity uint32 // 0 until they first could
	// Era is the UIDVALIDITY at which the numbers last started again from 1. Most
	// changes of UIDVALIDITY keep the numbers, and so leave views that can be merged.
	Era uint32
	HighWater
	Horizon ModSeq // UIDs that vanished up to here may have been forgotten
	// Restamped is the least modseq that clients see an entry at. Raising it tells them to read all again, and rewrites none.
	Restamped ModSeq
	Digest    uint64 // of the entries

	Agreed HighWater // of the newest verdict that this side knows both to hold
	// Served is the mark under which this side last showed the folder, or 0 if it has been agreed since.
	Served uint64
	// ShownBelow is what Next was when a part of a verdict first came under the mark ShownUnder. Any later look is under a later mark.
	ShownBelow UID
	ShownUnder uint64

	// Bounds are the highest that this side has sent or received. A quiet folder has none; see package merge's limit.go.
	Bounds   Bounds
	Turnover Turnover
}

// Code implements codec.Record.
func (v *View) Code(c *codec.Coder) {
	codec.String(c, 1, &v.Name)
	codec.Int(c, 2, &v.Validity)
	codec.Int(c, 3, &v.Era)
	codec.Nested(c, 4, &v.HighWater)
	codec.Int(c, 5, &v.Horizon)
	codec.Int(c, 6, &v.Digest)
	codec.Nested(c, 7, &v.Agreed)
	codec.Int(c, 8, &v.Served)
	codec.Int(c, 9, &v.Restamped)
	codec.Int(c, 10, &v.ShownBelow)
	codec.Int(c, 11, &v.ShownUnder)
	codec.Int(c, 12, &v.Turnover.UIDs)
	codec.Int(c, 13, &v.Turnover.Day)
	codec.Int(c, 14, &v.Bounds.Limit)
	codec.Int(c, 15, &v.Bounds.Ceiling)
}

// MayHaveShownBeyond reports whether a client may have seen a UIDNEXT above a UID that is not agreed.
func (v *View) MayHaveShownBeyond(uid UID) bool {
	return v.Served != 0 && (v.Served != v.ShownUnder || uid < v.ShownBelow)
}

// Restamp gives entries the modseqs that clients see.
func (v *View) Restamp(entries []Entry) []Entry {
	for i := range entries {
		entries[i].ModSeq = max(entries[i].ModSeq, v.Restamped)
	}
	return entries
}

// Entry is one number of a view: a message as clients see it in a folder.
type Entry struct {
	UID     UID
	ModSeq  ModSeq
	Message ID
	Content ContentID
	Size    int64
	Date    int64    // the internal date, in Unix seconds
	Flags   []string // sorted; entries may share one list, so it is never changed in place
	Saved   int64    // when it came to the folder, in Unix seconds (RFC 8514)
	UIDL    string   // see Message
}

// Code implements codec.Record.
func (e *Entry) Code(c *codec.Coder) {
	codec.Int(c, 1, &e.UID)
	codec.Int(c, 2, &e.ModSeq)
	codec.Array(c, 3, e.Message[:])
	codec.Array(c, 4, e.Content[:])
	codec.Int(c, 5, &e.Size)
	codec.Int(c, 6, &e.Date)
	codec.Strings(c, 7, &e.Flags)
	codec.Int(c, 8, &e.Saved)
	codec.String(c, 9, &e.UIDL)
}

// CodeFlags decodes only the UID, the modseq and the flags. If those are like, it takes that list.
func (e *Entry) CodeFlags(c *codec.Coder, like []string) {
	codec.Int(c, 1, &e.UID)
	codec.Int(c, 2, &e.ModSeq)
	e.Flags = codec.StringsLike(c, 7, like)
}

// PlainBytes is about what a change or an entry takes without its keywords.
const PlainBytes = 128

// Weight is how many plain entries this one counts for.
func (e *Entry) Weight() int { return 1 + int(KeywordBytes(e.Flags...))/PlainBytes }

// Vanished is a number that has left a view for good.
type Vanished struct {
	UID    UID
	ModSeq ModSeq
	Why    Reason
}

// Code implements codec.Record.
func (v *Vanished) Code(c *codec.Coder) {
	codec.Int(c, 1, &v.UID)
	codec.Int(c, 2, &v.ModSeq)
	codec.Int(c, 3, &v.Why)
}

// Reason is why a number vanished. For all but Removed, the message gets a new one.
type Reason uint8

// The reasons.
const (
	Removed    Reason = iota // deleted or moved
	Unshown                  // issued, but never shown
	BothAlone                // promoted: both sides served the folder while apart
	LostDisk                 // promoted: the peer's lost disk may have served it
	NoBody                   // withdrawn: its body could not be had
	PeerNoBody               // the same, by the peer, while this side had the body; only a ledger's promotions say so
)

// Promoted reports whether clients see the message renumbered.
func (r Reason) Promoted() bool { return r >= BothAlone }

// Withdrawal is a UID that has been taken back, and the one that its message has now, or 0.
type Withdrawal struct{ Was, Now UID }

// Delta is what a view has gained since some modseq.
type Delta struct {
	Entries  []Entry    // by UID
	Vanished []Vanished // by UID
}
