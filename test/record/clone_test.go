package record_test

import (
	"fmt"
	"os/exec"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// Bug TC2. The pair has registered no hosts, so only the real peer can tell the clone what it is.
func TestACloneThatReachesTheDirectoryUnseatsNobody(t *testing.T) {
	s := begin(t, "")
	s.ledger.rest()
	s.bothSafe(s.a, s.b)
	before, clone := s.record(), s.newcomer(wire.A, "")
	s.a.Pause()
	out, err := exec.Command("cp", "-a", s.a.Data, s.a.Witness, clone.Dir).CombinedOutput()
	if s.a.Resume(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.bothSafe(s.a, s.b)
	must.Await(t, "the peer to report its link", func() bool { return s.record().Reports[wire.B].Linked })
	clone.start()
	s.newcomer(wire.B, fmt.Sprintf("peer.address = %q\n", clone.Peer)).start()
	clone.says("this may be a clone") // once it has waited for the answer
	if now := s.record(); !now.SameTerm(before.Record) {
		t.Fatalf("the record is %+v", now)
	}
	s.end(s.a, s.b)
}
