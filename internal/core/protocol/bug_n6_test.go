package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestBugN6APeerThatWouldFileACopysHandoffTwiceIsGivenNone(t *testing.T) {
	a, b := machine{disk: Disk{Side: mailbox.A}}.boot(t, 1), machine{disk: Disk{Side: mailbox.B}}.boot(t, 2)
	for _, upgraded := range []bool{false, true, false} {
		if err := meeting(a, b); err != nil {
			t.Fatal(err)
		}
		theirs := b.disk.Hello(0)
		theirs.Covers = theirs.Covers && upgraded
		if d, err := Meet(a.disk.Hello(0), theirs); err != nil || d.PeerCovers != upgraded {
			t.Errorf("the peer is upgraded: %v; it is given them: %v (%v)", upgraded, d.PeerCovers, err)
		}
	}
}
