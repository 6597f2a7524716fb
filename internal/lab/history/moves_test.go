package history

import "testing"

func moveTales() []tale {
	// race has b move a message to Work, while a does something else to it.
	race := func(s *story, onA func()) {
		s.deliver(A, "m")
		s.apart(func() {
			s.do(Move, B, "m", "Work")
			s.lookIn(B, "Work", 3, uids{2: "m"})
			onA()
		})
		s.end(2, nil)
	}
	expunged := func(s *story) { race(s, func() { s.do(Expunge, A, "m", "") }) }
	expungedIn := func(s *story, folder string) {
		race(s, func() {
			s.do(Move, A, "m", folder)
			s.do(Expunge, A, "m", "").Folder = folder
		})
	}
	marked := func(s *story) { race(s, func() { s.store(A, "m", deletedFlag, true) }) }
	unmarked := func(s *story) {
		s.deliver(A, "m")
		s.store(A, "m", deletedFlag, true)
		s.apart(func() {
			s.do(Move, B, "m", "Work")
			s.store(A, "m", deletedFlag, false)
		})
		s.end(2, nil)
	}
	markedAgain := func(s *story) {
		s.deliver(A, "m")
		s.store(A, "m", deletedFlag, true)
		s.apart(func() {
			s.do(Move, B, "m", "Work")
			s.store(A, "m", deletedFlag, false)
			s.store(A, "m", deletedFlag, true)
		})
		s.end(2, nil)
	}
	folderDeleted := func(s *story) {
		s.folder(Create, A, "Box")
		s.add(Event{Op: Append, Side: A, Folder: "Box", Message: "m"})
		s.apart(func() {
			s.do(Move, B, "m", "INBOX").Folder = "Box"
			s.folder(Delete, A, "Box")
		})
	}
	then := func(first func(*story), folder string, messages uids, flags ...string) func(*story) {
		return func(s *story) {
			first(s)
			s.endIn(folder, 9, messages, flags...)
		}
	}
	return []tale{
		{"moved mail is rescued from a deletion", nil, then(expunged, "Work", uids{5: "m"})},
		{"a deletion takes mail that had been moved away", only(Kept), expunged},
		{"a deletion takes it, as the mover's metadata was damaged", only(Kept), func(s *story) {
			race(s, func() {
				s.do(Expunge, A, "m", "")
				s.loseDisk(B).Fault = BadMetadata
			})
		}},
		{"it is rescued twice", only(Once, Renumbering), then(expunged, "Work", uids{5: "m", 7: "m"})},
		{"it is rescued in a folder that nobody moved it to", only(Deleted, Moves), then(expunged, "Other", uids{5: "m"})},
		{"a move that the deleting side made hides the other", only(Kept), func(s *story) { expungedIn(s, "Trash") }},
		{"mail is rescued where it was deleted", only(Deleted), then(func(s *story) { expungedIn(s, "Trash") }, "Trash", uids{5: "m"})},
		{"a deletion wins in its own folder", nil, func(s *story) { expungedIn(s, "Work") }},
		{"the same move undoes it", only(Deleted), then(func(s *story) { expungedIn(s, "Work") }, "Work", uids{5: "m"})},
		{"mail that was moved out of a deleted folder is rescued", nil, func(s *story) {
			folderDeleted(s)
			s.end(4, uids{3: "m"})
		}},
		{"it goes with that folder", only(Kept), func(s *story) {
			folderDeleted(s)
			s.end(4, nil)
		}},
		{"a move that the deletion knew of rescues it", only(Deleted), func(s *story) {
			s.deliver(A, "m")
			s.do(Move, B, "m", "Work")
			s.do(Expunge, A, "m", "").Folder = "Work"
			s.end(2, nil)
			s.endIn("Work", 4, uids{3: "m"})
		}},
		{"the rescued copy is moved, and deleted there", nil, func(s *story) {
			s.deliver(A, "m")
			s.apart(func() {
				s.do(Move, B, "m", "Work")
				s.do(Expunge, A, "m", "")
			})
			s.do(Move, A, "m", "Trash").Folder = "Work"
			s.do(Expunge, B, "m", "").Folder = "Trash"
			s.end(2, nil)
		}},
		{"the mark stays behind", nil, then(marked, "Work", uids{2: "m"})},
		{"the mark follows a move that had not seen it", only(Flags), then(marked, "Work", uids{2: "m"}, deletedFlag)},
		{"the mark's removal goes along", nil, then(unmarked, "Work", uids{2: "m"})},
		{"a move undoes the mark's removal", only(Flags), then(unmarked, "Work", uids{2: "m"}, deletedFlag)},
		{"a removal that was taken back leaves the mover's mark", nil, then(markedAgain, "Work", uids{2: "m"}, deletedFlag)},
		{"it goes along all the same", only(Flags), then(markedAgain, "Work", uids{2: "m"})},
		{"a move drops the mark that it had seen", only(Flags), func(s *story) {
			s.deliver(A, "m")
			s.store(A, "m", deletedFlag, true)
			s.do(Move, B, "m", "Work")
			s.end(2, nil)
			s.endIn("Work", 2, uids{1: "m"})
		}},
	}
}

// A test that wants nothing renumbered must not fail for a rescue, nor miss any other new UID of that message.
func TestARescueIsCountedApartFromARenumbering(t *testing.T) {
	race := func(s *story) {
		s.deliver(A, "m")
		move := s.do(Move, A, "m", "Work")
		move.Placed.UID = 2
		span := move.Span
		s.do(Expunge, B, "m", "").Start = span.Start
	}
	for name, test := range map[string]struct {
		tell                func(*story)
		rescued, renumbered int
	}{
		"a rescue on a link": {func(s *story) { race(s); s.lookIn(A, "Work", 4, uids{3: "m"}) }, 1, 0},
		"and another UID": {func(s *story) {
			race(s)
			s.lookIn(A, "Work", 4, uids{3: "m"})
			s.lookIn(A, "Work", 5, uids{4: "m"})
		}, 1, 1},
		"a UID that outlived the deletion": {func(s *story) {
			race(s)
			s.link()
			s.lookIn(A, "Work", 3, uids{2: "m"})
			s.lookIn(A, "Work", 4, uids{3: "m"})
		}, 0, 1},
		"a new UID in the folder that it left": {func(s *story) {
			s.deliver(A, "m")
			s.look(A, 2, uids{1: "m"})
			s.apart(func() {
				s.do(Move, A, "m", "Work")
				s.do(Expunge, B, "m", "")
			})
			s.look(A, 4, uids{3: "m"})
		}, 0, 1},
		"a new UID in the folder of the deletion": {func(s *story) {
			s.deliver(A, "m")
			s.apart(func() {
				s.do(Move, A, "m", "Work").Placed.UID = 2
				s.do(Move, A, "m", "Play").Folder = "Work"
				s.do(Expunge, B, "m", "").Folder = "Work"
			})
			s.lookIn(A, "Work", 4, uids{3: "m"})
		}, 0, 1},
		"a move with no deletion": {func(s *story) {
			s.deliver(A, "m")
			s.do(Move, A, "m", "Work").Placed.UID = 2
			s.lookIn(A, "Work", 4, uids{3: "m"})
		}, 0, 1},
	} {
		s := newStory()
		test.tell(s)
		if r := Check(s.events, Options{Timing: true}); r.Rescued != test.rescued || r.Renumbered != test.renumbered {
			t.Errorf("%s: %d rescued and %d renumbered, want %d and %d", name, r.Rescued, r.Renumbered, test.rescued, test.renumbered)
		}
	}
}
