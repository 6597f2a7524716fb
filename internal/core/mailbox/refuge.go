package mailbox

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
)

// A MOVE is a copy and a deletion (RFC 6851), and a deletion takes only what its side had seen. So a message outlives a deletion if the
// other side's last move, which the deletion knew nothing of, has put it in a folder where the deleting side has not had it since they parted.
// That leaves out moves that end where they began, and those that the deleting side had made too.
//
// Refuge decides that from what each side wrote down as its client acted. Nothing that is heard later changes those records,
// so the answer is the same on either side, and in whatever order, or by whatever way, the facts arrive.

// Move is a client's MOVE.
type Move struct {
	At Stamp
	To FolderID
	// After is the other side's last move that had taken effect where this one was made.
	After Stamp
	// Carried is when a RENAME or a merge of folders last took the message on, to To. It is 0 if none has.
	Carried Stamp
}

// Code implements codec.Record.
func (m *Move) Code(c *codec.Coder) {
	codec.Int(c, 1, &m.At)
	codec.Int(c, 2, &m.To)
	codec.Int(c, 3, &m.After)
	codec.Int(c, 4, &m.Carried)
}

// Stop is a folder that a message has been in.
type Stop struct {
	Folder FolderID
	Since  Stamp // its LastMove there
}

// Code implements codec.Record.
func (s *Stop) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Folder)
	codec.Int(c, 2, &s.Since)
}

// MoveBy returns a side's last move. It reports false if there is none, or if the other side has moved the message on from there.
func (m *Message) MoveBy(side Side) (move Move, known bool) {
	at := m.Moves[side]
	i := slices.IndexFunc(m.Rivals, func(r Move) bool { return r.At == at })
	switch {
	case at == 0:
		return Move{}, false
	case at == m.LastMove():
		move = Move{At: at, To: m.Folder, After: m.Moves[side.Peer()]}
		if i >= 0 {
			move.After = m.Rivals[i].After
		}
		if m.Moved > at {
			move.Carried = m.Moved
		}
		return move, true
	case i >= 0:
		return m.Rivals[i], true
	}
	return Move{}, false
}

// Followed returns the After of a side's next move.
func (m *Message) Followed(side Side) Stamp {
	if own, _ := m.MoveBy(side); own.At != 0 && own.At == m.LastMove() {
		return own.After
	}
	return m.Moves[side.Peer()]
}

// NoteMove records a client's move.
func (m *Message) NoteMove(at Stamp, to FolderID) {
	next := Message{Folder: to}
	next.Moves[at.Side()], next.Moves[at.Side().Peer()] = at, m.Followed(at.Side())
	was := *m
	m.Folder, m.Moved, m.Moves[at.Side()] = to, at, at
	m.Rivals = RivalsOf(m.Moves, &was, &next)
}

// RivalsOf returns the Rivals of two facts' merge, which has those Moves.
func RivalsOf(moves [2]Stamp, x, y *Message) []Move {
	if moves[A] == 0 || moves[B] == 0 {
		return nil
	}
	lastBy := func(side Side) (found []Move) {
		for _, m := range [...]*Message{x, y} {
			if move, known := m.MoveBy(side); known && move.At == moves[side] {
				found = append(found, move)
			}
		}
		slices.SortFunc(found, func(p, q Move) int {
			return cmp.Or(cmp.Compare(p.After, q.After), cmp.Compare(q.Carried, p.Carried), cmp.Compare(p.To, q.To))
		})
		return found[:min(1, len(found))]
	}
	winner := max(moves[A], moves[B]).Side()
	won := lastBy(winner)
	if len(won) == 0 || won[0].After >= moves[winner.Peer()] {
		return nil
	}
	won[0].To, won[0].Carried = 0, 0 // those are the message's Folder and Moved
	return append(won, lastBy(winner.Peer())...)
}

// Refuge returns the move by which a message outlives a deletion, if there is one.
func (m *Message) Refuge(tombstone *Message) (_ Move, found bool) {
	last := m.LastMove().Side()
	for _, side := range [...]Side{last, last.Peer()} {
		move, known := m.MoveBy(side)
		if !known || move.At <= tombstone.Moves[side] {
			continue
		}
		var before []Stop
		if m.BackAsOf != 0 && side == last {
			before = []Stop{{m.Folder, m.BackAsOf - 1}}
		}
		return move, !tombstone.Reaches(side, move, before)
	}
	return Move{}, false
}

// Reaches is for a tombstone, and a move that it knew nothing of. It reports whether the deletion takes the message all the same.
// A tombstone of 1.3.0 has only Via. The mover's own stops make up for that, where the deletion knew of them.
func (m *Message) Reaches(mover Side, move Move, movers []Stop) bool {
	stops := slices.Clone(m.Stops)
	for _, rival := range m.Rivals {
		stops = append(stops, Stop{rival.To, rival.At})
	}
	for _, folder := range m.Via {
		stops = append(stops, Stop{folder, m.ViaAsOf})
	}
	for _, s := range movers {
		if s.Since <= m.Moves[s.Since.Side()] {
			stops = append(stops, s)
		}
	}
	parted := max(m.Moves[mover], move.After)
	return move.To == m.Folder || slices.ContainsFunc(stops, func(s Stop) bool { return s.Folder == move.To && s.Since >= parted })
}

// A DELETE takes a folder only under the name that its side knew. If the other side had renamed it, it is kept with its mail.

// Renaming is a side's last RENAME of a folder.
type Renaming struct {
	At Stamp // a parent's RENAME counts here, and no further: its user has said nothing of this folder
	// The rest is of the last that named the folder itself.
	Named    Stamp
	From, To uint64 // hashes of the names
	After    Stamp  // the other side's last, as far as this one knew
	Since    Stamp  // the folder's Changed then
}

// Code implements codec.Record.
func (r *Renaming) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.At)
	codec.Int(c, 2, &r.To)
	codec.Int(c, 3, &r.Since)
	codec.Int(c, 4, &r.Named)
	codec.Int(c, 5, &r.From)
	codec.Int(c, 6, &r.After)
}

// Removal is a client's DELETE.
type Removal struct {
	Of   uint64   // a hash of the name; 0 if there was none, or 1.3.0 made it
	Knew [2]Stamp // each side's last RENAME
	// Ends, in a tombstone, is one more than the folder's Changed then. If new mail brings the folder back, a RENAME of that revives nothing.
	Ends Stamp
}

// Code implements codec.Record.
func (r *Removal) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Of)
	codec.Int(c, 2, &r.Knew[A])
	codec.Int(c, 3, &r.Knew[B])
	codec.Int(c, 4, &r.Ends)
}

// KnownRenames returns the last of each side. If the name is from neither, as 1.3.0 lists none, that stands for all before it.
func (f *Folder) KnownRenames() [2]Stamp {
	if f.Renamed > max(f.Renames[A].At, f.Renames[B].At) {
		return [2]Stamp{f.Renamed, f.Renamed}
	}
	return [2]Stamp{f.Renames[A].At, f.Renames[B].At}
}

// Outlives reports whether the folder has been given another name by a RENAME that a DELETE knew nothing of.
// The name that it was deleted under doesn't count, nor the one that the deleting side had just taken from it, as on the way to Trash.
func (f *Folder) Outlives(r Removal) bool {
	missed := func(side Side) bool {
		rename, deleters := f.Renames[side], f.Renames[side.Peer()]
		hadIt := rename.To == r.Of || rename.To == deleters.From && rename.After < deleters.Named && deleters.Named <= r.Knew[side.Peer()]
		return rename.Named > r.Knew[side] && !hadIt && (r.Ends == 0 || rename.Since < r.Ends)
	}
	return r.Of != 0 && (missed(A) || missed(B))
}
