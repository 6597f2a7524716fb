package merge

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// An older copy that crosses a gap brings back mail that was deleted after it was made. A better disk that turns up has pruned those
// tombstones, and a message's mere absence from it proves nothing. But if it has heard every change that the copy had, it once had
// all the copy's mail. So what it lacks of that has been deleted, and it deletes that again as its peer resupplies it.
//
// The copy therefore leaves a note of what it had heard, and each of its messages names that note. Wherever the argument might not
// hold, on either disk, the mail is kept.

// heardList is the text of such a note.
type heardList []ledger.Position

func (h *heardList) Code(c *codec.Coder) { codec.List(c, 1, (*[]ledger.Position)(h)) }

func digest(text []byte) uint64 {
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:])
}

func crossingKey(id uint64) mailbox.NoteKey {
	return mailbox.NoteKey{Kind: mailbox.Crossing, Name: strconv.FormatUint(id, 16)}
}

// seal ties Crossed to a message and its last move. A copy of it then names no note, and nor does one that a client has moved since.
func seal(m *mailbox.Message) uint64 {
	return digest(binary.BigEndian.AppendUint64(slices.Clone(m.ID[:]), uint64(m.LastMove())))
}

// crossingOf returns the note that a message names. It doesn't exist if there is none.
func (a *Account) crossingOf(m *mailbox.Message) mailbox.Note {
	if m.Crossed == 0 {
		return mailbox.Note{}
	}
	return a.Note(crossingKey(m.Crossed ^ seal(m)))
}

// heardIsExact reports whether the facts are just those that the heard changes have left. A move between pairs drops mail with no deletion.
func (a *Account) heardIsExact() bool {
	arrival := a.stay().Arrival
	return !a.Partial && !a.Rebuilding && !a.Doubts && !arrival.Vacated && !arrival.Copy
}

// noteKnown keeps what an old disk had heard before it takes deliveries, which no better disk will have heard of.
func (a *Account) noteKnown() {
	if len(a.Knew) == 0 && a.heardIsExact() {
		if a.Knew = a.AllHeard(); len(a.Knew) > 0 {
			a.KnewAt = a.Seq
		}
	}
}

// noteCrossing comes before the facts are retold across a gap, which tells the peer of it.
func (a *Account) noteCrossing() {
	if a.noteKnown(); len(a.Knew) == 0 || a.Covered > a.KnewAt || !a.heardIsExact() {
		return
	}
	changedSince := map[mailbox.ID]bool{}
	a.Log(a.KnewAt, func(ch *ledger.Change) bool {
		changedSince[ch.Message] = true
		return true
	})
	text := codec.Append(nil, (*heardList)(&a.Knew))
	id, named := digest(text), false
	for _, m := range a.Recount() {
		fact := m.Message
		if m.Gone || m.Post != nil || m.Handoff != nil || changedSince[m.ID] || a.crossingOf(&fact).Exists {
			continue
		}
		fact.Crossed, named = id^seal(&fact), true
		a.PutFact(fact, a.Self.Age)
	}
	if named {
		a.PutNote(mailbox.Note{NoteKey: crossingKey(id), Text: string(text), Exists: true, Changed: 1}, a.Self.Age, a.Self.Now.Unix())
	}
}

// knewAsDeleted reports whether this late disk, which is being resupplied, had a message and saw it deleted.
func (a *Account) knewAsDeleted(m *mailbox.Message) bool {
	if a.Self.Late == 0 || !a.Self.Unbroken || !a.Rebuilding || a.Partial || m.Gone || a.Doubted(m.ID) != nil {
		return false
	}
	var heard heardList
	if note := a.crossingOf(m); !note.Exists || codec.Decode([]byte(note.Text), &heard) != nil || len(heard) == 0 {
		return false
	}
	return !slices.ContainsFunc(heard, func(p ledger.Position) bool {
		i, found := slices.BinarySearchFunc(a.Knew, p.Epoch, func(k ledger.Position, epoch uint64) int { return cmp.Compare(k.Epoch, epoch) })
		return !found || a.Knew[i].Seq < p.Seq
	})
}
