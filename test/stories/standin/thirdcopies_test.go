package standin_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

func (w *way) Room(ctx context.Context) (int64, error) { return w.folder.Load().Room(ctx) }

// Bug K168.
func TestACopyLeavesTheStandInRoomForNewMail(t *testing.T) {
	const old, room = 60, 4 << 20
	for name, copyAll := range map[string]func(s *story){
		"all at once": func(s *story) { s.run(a, users[0], "COPY 1:* Trash") },
		"one by one": func(s *story) {
			for i := range old {
				s.run(a, users[0], fmt.Sprintf("COPY %d Trash", i+1))
			}
		},
		"whose originals have gone when it is lodged": func(s *story) {
			s.thirds[0].away.Store(true)
			s.run(a, users[0], "COPY 1:* Trash", `STORE 1:* +FLAGS (\Deleted)`, "EXPUNGE")
			s.thirds[0].away.Store(false)
			for i := range old {
				s.Note(users[0], fmt.Sprint(i), func(f *rig.Fate) { f.Doomed, f.Gone = true, true })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.thirds[0].folder.Load().SetBudget(room)
				s.Pair()
				for i := range old {
					s.Must(s.Send(a, users[0], fmt.Sprint(i), 100_000))
				}
				s.rest()
				s.Stop(b)
				copyAll(s)
				time.Sleep(rig.Bound)
				for i := range 20 {
					s.Must(s.Send(a, users[1], fmt.Sprint("new ", i), 100_000))
				}
				if st := s.status(a); st.Exposed || st.Places[0].Full {
					s.T.Fatalf("side a has %+v", st)
				}
				s.replace()
				_, copies, err := rig.ReadFolder(s.T.Context(), s.Sides[b].Node, users[0], "Trash")
				if err != nil || len(copies) != old {
					s.T.Errorf("of %d copies there are %d, %v", old, len(copies), err)
				}
			}, third)
		})
	}
}

func TestASmallCopyOutlastsADiskThoughThePeerHasLetTheOriginalGo(t *testing.T) {
	tell(t, func(s *story) {
		s.KeepDeleted = 0
		s.Pair()
		s.Must(s.Send(a, users[0], "original", 100_000))
		s.rest()
		s.Part()
		time.Sleep(rig.Bound)
		s.run(a, users[0], "COPY 1 Trash")
		s.expunge(b, users[0], "original")
		s.Note(users[0], "original", func(f *rig.Fate) { f.Doomed, f.Gone = true, true })
		rig.AwaitSegments()
		s.Restart(a, s.destroy(a))
		s.Wire.Repair()
		s.rest()
		if _, copies, err := rig.ReadFolder(s.T.Context(), s.Sides[b].Node, users[0], "Trash"); err != nil || len(copies) != 1 {
			s.T.Errorf("there are %d copies, %v", len(copies), err)
		}
	}, byDefault, third)
}
