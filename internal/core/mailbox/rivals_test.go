package mailbox

import (
	"slices"
	"testing"
)

// Bug SD9. A RENAME takes the message on, to a folder with a higher id or a lower, and the peer may or may not hear of the first.
func TestAnOverruledMoveEndsWhereARenameHasTakenIt(t *testing.T) {
	const first, renamed, overruling Stamp = 10, 12, 21
	for _, last := range []FolderID{6, 8} {
		var moved, winner Message
		moved.NoteMove(first, 7)
		carried := moved
		carried.Folder, carried.Moved = last, renamed
		winner.NoteMove(overruling, 5)

		for _, heard := range [][]*Message{{&carried}, {&moved, &carried}, {&carried, &moved}} {
			merged := winner
			for _, fact := range heard {
				was := merged
				merged.Moves[first.Side()] = first
				merged.Rivals = RivalsOf(merged.Moves, &was, fact)
			}
			if !slices.ContainsFunc(merged.Rivals, func(r Move) bool { return r.At == first && r.To == last }) {
				t.Errorf("after %d facts the moves are %+v, and none has ended in %d", len(heard), merged.Rivals, last)
			}
		}
	}
}
