package sim

import (
	"flag"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

var (
	alikeSeeds = flag.Uint64("alike", 600, "how many seeds the tests of the same steps play")
	firstSeed  = flag.Uint64("first", 0, "the first seed of those, and of TestSeats")
)

// Bugs EL1, EL2, EL3, EL8, K280 and RQ3 to RQ6. These stories are short, so they get more seeds than TestSeeds gives them.
func TestTheSameStepsEndInTheSameMailboxes(t *testing.T) {
	var judged int
	for seed := range *alikeSeeds {
		stats := Stats{}
		if err := runAlike(*firstSeed+seed, nil, stats); err != nil {
			t.Error(err)
		}
		judged += stats["ended_alike"]
	}
	if judged < int(*alikeSeeds)*9/10 {
		t.Errorf("only %d stories were played to their end", judged)
	}
}

// Bugs EL4, EL5, EL7, DV1 and DV2.
func TestTheSameAttemptsEndInTheSameFolders(t *testing.T) {
	stats := Stats{}
	for seed := range *alikeSeeds {
		if err := runAttempts(2*(*firstSeed+seed), nil, stats); err != nil {
			t.Error(err)
		}
	}
	if judged := stats["ended_alike"]; judged < int(*alikeSeeds)*9/10 {
		t.Errorf("only %d stories were played to their end", judged)
	}
}

// Bug SD10.
func TestAReturnedMessageStaysDeletedThoughTheMoversDiskIsLost(t *testing.T) {
	if isolate.KnownBug(t, "SD10", `seed \d+: `+string(judge.Undeleted)) {
		return
	}
	if err := runAlike(9400046832, nil, Stats{}); err != nil {
		t.Error(err)
	}
}

// The renaming side has expunged the message in another folder.
func TestADeletionThatHasCrossedEndsWhatARenameWouldSave(t *testing.T) { playSeed(t, 7400000216) }

// The rebuild rescues the message for a move, and the stream takes that back before it brings the RENAME.
func TestARenameSavesMailWhoseCopyWasTakenBack(t *testing.T) { playSeed(t, 7400003588) }

// The account has been to another pair since, so its tombstone has no moves.
func TestAStreamThatIsReadAgainRevivesNoMailThatItHadMoved(t *testing.T) { playSeed(t, 7400004336) }
