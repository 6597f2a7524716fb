package protocol

import "testing"

// Bug SM1.
func TestAHelloThatLedToNoMeetingDoesNotAccountForWhatThePeerKnows(t *testing.T) {
	const epoch, copied, heard = 7, 9, 15
	second, peer := Disk{Epochs: History{{Epoch: epoch, Seq: heard}}}, &Disk{PeerEpochs: []uint64{epoch}, PeerSeq: heard}
	first := second
	if first.KeepProof(new(first.Introduced(heard)), peer) {
		t.Error("the run that did send the position is doubted")
	}
	second.KeepProof(new(second.Introduced(copied)), peer)
	if next := second.Introduced(heard); !next.HasRunTwice(peer) {
		t.Error("the second run passes for the first at its next hello")
	}
}
