package merge

import (
	"encoding/hex"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Memos are notes that lapse. Scripts leave them, for `duplicate` and `vacation`, and so does a filing, for its retry.

func memoKey(name string) mailbox.NoteKey { return mailbox.NoteKey{Kind: mailbox.Memo, Name: name} }

// withID is the text of a memo that names a message, and cutID undoes it.
func withID(text string, id mailbox.ID) string { return text + " " + id.String() }

func cutID(text string) (before string, id mailbox.ID) {
	i := strings.LastIndexByte(text, ' ')
	raw, _ := hex.DecodeString(text[i+1:]) // what isn't one names no message
	copy(id[:], raw)
	return text[:max(i, 0)], id
}

// maker is the delivery that has left a script's memo, and a message that it has made.
type maker struct{ delivery, made mailbox.ID }

func (m maker) String() string {
	if m.made == m.delivery {
		return m.delivery.String()
	}
	return withID(m.delivery.String(), m.made)
}

// memo returns a script's memo that has not lapsed. Its text is its maker.
func (a *Account) memo(name string) mailbox.Note {
	n := a.Ledger.Note(memoKey(name))
	n.Exists = n.Exists && a.Self.Now.Unix() < n.Until
	return n
}

// Remembers reports whether another delivery has left a memo. A retry is never the duplicate of a first attempt that has left no mail.
func (a *Account) Remembers(name string, delivery mailbox.ID) bool {
	n := a.memo(name)
	_, made := cutID(n.Text)
	return a.stands(n) && (!strings.HasPrefix(n.Text, delivery.String()) || a.Ledger.Message(made) != nil)
}

// NewMemos names those that a filing would be the first to leave.
func (a *Account) NewMemos(want mailbox.Filing) (names []string) {
	wanted := want.Remember
	if want.Reply != nil {
		wanted = append(slices.Clip(wanted), want.Reply.Once)
	}
	for _, r := range wanted {
		if r.Seconds > 0 && !a.stands(a.memo(r.Name)) {
			names = append(names, r.Name)
		}
	}
	return names
}

// stands reports whether there is such a memo, and the mail that left it is neither lost nor given up.
func (a *Account) stands(memo mailbox.Note) bool {
	_, made := cutID(memo.Text)
	if m := a.Delivered(made); m != nil {
		return memo.Exists && !m.Lost()
	}
	m := a.Ledger.Message(made)
	return memo.Exists && (m == nil || !m.Lost() && !m.GivenUp())
}

func (a *Account) remember(r mailbox.Remembrance, by maker) {
	if r.Seconds <= 0 {
		return
	}
	n := a.memo(r.Name)
	if !a.stands(n) {
		n.Exists, n.Text = true, by.String()
	}
	n.Until = a.Self.Now.Unix() + r.Seconds
	a.writeNote(n)
}

// All of an account's aliases share a delivery's identity, so that no folder gets it twice, but the scripts run for each.
// A filing's memo says for which they have, and names a part that it made. It counts only while that part is within the
// retry window, so it can never swallow mail that is nowhere. If it is lost, the scripts run again, and make only what is missing.
//
// The first recipient's memo is named after the delivery, and any other's after both. Most deliveries need none: without
// one, the message that has the delivery's own identity stands for the recipient who named the account by its own name.

func firstFiling(delivery mailbox.ID) mailbox.NoteKey { return memoKey("filed " + delivery.String()) }

func laterFiling(delivery mailbox.ID, alias string) mailbox.NoteKey {
	return memoKey("filed " + delivery.String() + " " + alias)
}

// filed returns the alias that a memo is about and the part that it names, which is nil if the memo doesn't count.
func (a *Account) filed(key mailbox.NoteKey) (alias string, made *ledger.Message) {
	n := a.Ledger.Note(key)
	if !n.Exists {
		return "", nil
	}
	alias, id := cutID(n.Text)
	return alias, a.Delivered(id)
}

// Retry returns a message, or tombstone, that an earlier attempt for the same recipient has made, or nil.
func (a *Account) Retry(delivery mailbox.ID, alias string) *ledger.Message {
	switch first, made := a.filed(firstFiling(delivery)); {
	case made != nil && first == alias:
		return made
	case made != nil:
		_, made = a.filed(laterFiling(delivery, alias))
		return made
	case alias == "" || a.Delivered(delivery.SecondCopy()) != nil:
		return a.Delivered(delivery)
	}
	return nil
}

// noteFiled comes before the parts are made, or a peer that had only those would take another alias for a retry.
func (a *Account) noteFiled(delivery mailbox.ID, alias string, last mailbox.ID) {
	// It lapses at once, and is then kept for the retry window, as a tombstone is.
	write := func(key mailbox.NoteKey, alias string, part mailbox.ID) {
		a.writeNote(mailbox.Note{NoteKey: key, Exists: true, Text: withID(alias, part), Until: a.Self.Now.Unix()})
	}
	switch _, first := a.filed(firstFiling(delivery)); {
	case first != nil:
		write(laterFiling(delivery, alias), alias, last)
	case a.Delivered(delivery) != nil:
		write(firstFiling(delivery), "", delivery)
		write(laterFiling(delivery, alias), alias, last)
	case alias != "" || last != delivery:
		write(firstFiling(delivery), alias, last)
	}
}

// keepBothFilings comes before a memo of the peer's is merged. Each side may have taken its recipient for a delivery's
// first, and only one memo can have that name. The other recipient gets a later one's.
func (a *Account) keepBothFilings(told mailbox.Note) {
	kind, delivery := cutID(told.Name)
	if kind != "filed" || !told.Exists {
		return
	}
	held := a.Ledger.Note(told.NoteKey)
	winner, _ := held.With(told)
	loser := told
	switch m := a.Delivered(delivery); {
	case !held.Exists && m != nil && m.Origin > a.Ledger.Covered: // ours needed no memo
		loser.Text = withID("", delivery)
	case !held.Exists, !a.Self.withinWindow(held.Until, told.Until):
		return
	case winner.Text == told.Text:
		loser = held
	}
	first, _ := cutID(winner.Text)
	alias, _ := cutID(loser.Text)
	loser.NoteKey = laterFiling(delivery, alias)
	if alias != first && !a.Ledger.Note(loser.NoteKey).Exists {
		a.writeNote(loser)
	}
}

// withinWindow reports whether two times, in Unix seconds, can be those of attempts at one delivery.
func (s *Self) withinWindow(x, y int64) bool { return max(x-y, y-x) < int64(s.RetryWindow) }

// Mail that an operator brings back has a new identity. If we have no record under its first, or have given that up, and the MTA may yet retry that, a memo names its stand-in.

func standInKey(original mailbox.ID) mailbox.NoteKey {
	return memoKey(ledger.StandInMemo + original.String())
}

// noteStandIn follows the making of one.
func (a *Account) noteStandIn(original mailbox.ID, made *ledger.Message) {
	record := a.Ledger.Message(original)
	if original != (mailbox.ID{}) && (record == nil || record.GivenUp()) && a.Self.withinWindow(made.Date, a.Self.Now.Unix()) {
		a.writeNote(mailbox.Note{NoteKey: standInKey(original), Exists: true, Text: withID("", made.ID), Until: made.Date})
	}
}

// standIn returns that of a delivery which was attempted at some time, or its tombstone, or nil.
func (a *Account) standIn(delivery mailbox.ID, attempted int64) *ledger.Message {
	if !a.Ledger.StandIns {
		return nil
	}
	n := a.Ledger.Note(standInKey(delivery))
	if !n.Exists || !a.Self.withinWindow(n.Until, attempted) {
		return nil
	}
	_, id := cutID(n.Text)
	return a.Ledger.Message(id)
}
