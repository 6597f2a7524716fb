package node_test

import (
	"fmt"
	"testing"
)

// Some of these places take the folder's record and spare those of its mail. The audit after the rebuild must find nothing to repair.
func TestBugQ4ADamagedBlockChangesNoUIDValidity(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for at := 0; at < 100; at += 4 {
		t.Run(fmt.Sprint("at ", at), func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				r.pair()
				h := r.sides[a].Open("u0")
				r.must(h.Create(r.t.Context(), "Kept", ""))
				h.Close()
				for i := range 100 {
					r.must(r.send(a, "u0", fmt.Sprint("m", i), 100))
				}
				for i := range 5 {
					moveNamed(r, a, "INBOX", "Kept", fmt.Sprint("m", i))
				}
				r.settle()
				before, _, err := readFolder(r.t.Context(), r.sides[a].Node, "u0", "Kept")
				r.must(err)
				disk := r.sides[b].disk
				r.restart(b, disk)
				r.stop(b)
				for _, table := range r.files(disk, "/data/meta/*.sst") {
					r.spoil(disk, table, flipAt(at))
				}
				r.restart(b, disk)
				r.findDamage()
				r.settle()
				_, err = r.sides[b].Verify(r.t.Context())
				r.must(err)
				r.settle()
				after, _, err := readFolder(r.t.Context(), r.sides[a].Node, "u0", "Kept")
				if r.must(err); before.Ref != after.Ref {
					r.t.Errorf("Kept was %v, and is %v", before.Ref, after.Ref)
				}
			})
		})
	}
}
