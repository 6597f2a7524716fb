package sim

import "testing"

// Bug J38.
func TestASideThatAloneStoredAMeetingIsNoSpare(t *testing.T) {
	playSeed(t, 4916)
	playSeed(t, 14676)
}

// Bug J39's first fix refused the real peer here.
func TestASideThatIsRolledBackTwiceTakesItsPeer(t *testing.T) { playSeed(t, 14838) }

// Bug E22.
func TestASnapshotTakesNoRebuiltPeerForASpare(t *testing.T) {
	playSeed(t, 11681)
	playSeed(t, 18644)
	playSeed(t, 26228)
}

// Bug E24. A client appends to a snapshot, which is then admitted, and the message is deleted.
func TestTheJudgeAllowsTheTombstoneOfASparesMail(t *testing.T) { playSeed(t, 700044608) }
