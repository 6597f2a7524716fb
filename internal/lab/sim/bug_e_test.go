package sim

import (
	"fmt"
	"testing"
)

func playSeed(t *testing.T, seed uint64) {
	t.Helper()
	if _, err := Run(seed, nil); err != nil {
		t.Error(err)
	}
}

// A client has put two copies of one delivery in one folder, and the account then moves.
func TestBugE1AMoveKeepsBothCopiesOfADelivery(t *testing.T) {
	playSeed(t, 410042697)
	playSeed(t, 410061705)
}

// The link ends between a line that was left out and the deletion that stood for it, and the sender goes back to a backup.
func TestBugE2AnOldDiskHandsOverItsDeletedMark(t *testing.T) {
	playSeed(t, 410046668)
}

// After a gap the sides' records have different default UIDVALIDITYs, and home crashes in a move.
func TestBugE4AMoveKeepsItsUIDValiditiesThroughACrash(t *testing.T) { playSeed(t, 510173367) }

// The drop is on a lost disk, and its successor's client deletes the other copy before that turns up.
func TestBugE3ALateDropSparesTheLastCopy(t *testing.T) { playSeed(t, 510196150) }

// The side that was to get the drop, and rescue the double, loses its disk once its deletion of the other copy has crossed.
func TestBugE9ADropThatALostDiskNeverStoredSparesTheLastCopy(t *testing.T) { playSeed(t, 720039955) }

// A copy of a copy logs a drop again, behind the same side's deletion of the message that was kept.
func TestBugE13ADropStaysAheadOfItsSidesDeletionOfTheOtherCopy(t *testing.T) { playSeed(t, 810020890) }

// The link ends when the peer's pouring of a delivery has crossed, and its drop of the double has not.
func TestBugE14ADoubleIsDroppedWhenThePeerPoursItsDeliveryIn(t *testing.T) { playSeed(t, 840162175) }

// The side that filed the double has it in another folder, with no MOVE, when its user deletes the copy that the peer keeps.
func TestBugE15ADoubleThatWasShiftedAwayIsTheLastCopy(t *testing.T) { playSeed(t, 860207585) }

func TestBugE16SeedsThatUndoAChange(t *testing.T) {
	for _, seed := range []uint64{860088274, 860202807, 860237360} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playSeed(t, seed) })
	}
}
