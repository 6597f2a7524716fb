package history

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

type tale struct {
	name   string
	breaks []Promise
	tell   func(s *story)
}

func only(promises ...Promise) []Promise { return promises }

// Each tale that breaks a promise stands beside the nearest one that the documents permit.
func tales() []tale {
	return slices.Concat(mailTales(), numberTales(), mergeTales(), moveTales(), serviceTales(), behindTales())
}

func TestTales(t *testing.T) {
	for _, tale := range tales() {
		t.Run(tale.name, func(t *testing.T) {
			s := newStory()
			tale.tell(s)
			if report := Check(s.events, Options{Timing: true}); !slices.Equal(report.Broken(), tale.breaks) {
				t.Errorf("want %v broken, got:\n%v", tale.breaks, report)
			}
		})
	}
}

func TestEveryPromiseHasATaleThatBreaksIt(t *testing.T) {
	for _, p := range Promises() {
		if !slices.ContainsFunc(tales(), func(tale tale) bool { return slices.Contains(tale.breaks, p) }) {
			t.Errorf("nothing shows that the check of %q can fail", p)
		}
	}
}

func TestASlowReplyExcusesOnlyWithoutTiming(t *testing.T) {
	s := newStory()
	s.deliver(A, "m").Wait = Lease
	s.look(B, 1, nil)
	s.link()
	s.end(2, uids{1: "m"})
	if report := Check(s.events, Options{}); len(report.Broken()) > 0 || report.Stalls != 1 {
		t.Errorf("want one stall and no alarm, got:\n%v", report)
	}
	if report := Check(s.events, Options{Timing: true}); !slices.Equal(report.Broken(), only(Visible)) {
		t.Errorf("want the delivery missed, got:\n%v", report)
	}
}

func TestRecordsMerge(t *testing.T) {
	s := newStory()
	s.apart(func() { s.deliver(A, "m") })
	s.end(1, nil)

	var paths []string
	for _, faults := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "record")
		recorder, err := NewRecorder(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range slices.Backward(s.events) {
			if e.Op == Inject == faults {
				recorder.Add(e)
			}
		}
		if err := recorder.Close(); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	events, err := Load(paths...)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := Check(events, Options{}), Check(s.events, Options{}); !reflect.DeepEqual(got, want) {
		t.Errorf("from files:\n%v\nfrom memory:\n%v", got, want)
	}
}

func mailTales() []tale {
	return []tale{
		{"a delivery is lost", only(Kept), func(s *story) {
			s.deliver(A, "m")
			s.end(1, nil)
		}},
		{"an unanswered delivery may or may not arrive", nil, func(s *story) {
			s.during(Kill, A, func() {
				s.deliver(A, "m").Outcome = Unknown
				s.deliver(A, "n").Outcome = Unknown
			})
			s.end(2, uids{1: "n"})
		}},
		{"an unanswered delivery is shown and then lost", only(Kept), func(s *story) {
			s.during(Kill, A, func() { s.deliver(A, "m").Outcome = Unknown })
			s.look(B, 2, uids{1: "m"})
			s.end(2, nil)
		}},
		{"a delivery is lost with the only disk that held it", nil, func(s *story) {
			s.apart(func() {
				s.deliver(A, "m")
				s.loseDisk(A)
			})
			s.end(1, nil)
		}},
		{"a delivery is lost with a disk, though a stand-in was up", only(Kept), func(s *story) {
			s.apart(func() {
				s.deliver(A, "m")
				s.loseDisk(A).Lodged = true
			})
			s.end(1, nil)
		}},
		{"a deletion is lost with a disk, though a stand-in was up", only(Deleted), func(s *story) {
			s.deliver(A, "m")
			s.link()
			s.apart(func() {
				s.do(Expunge, A, "m", "")
				s.loseDisk(A).Lodged = true
			})
			s.end(99, uids{1: "m"})
		}},
		{"a delivery that was shown, but never acknowledged, did not reach the stand-in", nil, func(s *story) {
			s.apart(func() {
				unanswered := len(s.events)
				s.deliver(A, "m").Outcome = Unknown
				s.look(A, 2, uids{1: "m"})
				s.loseDisk(A).Lodged = true
				s.events[unanswered].End = s.now
			})
			s.end(99, nil)
		}},
		{"a delivery is lost with a disk, though the sides were linked", only(Kept), func(s *story) {
			s.deliver(A, "m")
			s.loseDisk(A)
			s.link()
			s.end(1, nil)
		}},
		{"a delivery is lost, though the restored disk held it", only(Kept), func(s *story) {
			s.apart(func() {
				backup := s.deliver(A, "m").End + 1
				s.loseDisk(A).AsOf = backup
			})
			s.end(1, nil)
		}},
		{"a delivery is lost with the metadata of the only disk that held it", only(Kept), func(s *story) {
			s.apart(func() {
				s.deliver(A, "m")
				s.loseDisk(A).Fault = BadMetadata
			})
			s.end(1, nil)
		}},
		{"a session deletes mail that came after its SELECT", nil, func(s *story) {
			selected := s.look(A, 1, nil).Start
			s.deliver(A, "m")
			s.do(Expunge, A, "m", "").Start = selected
			s.end(2, nil)
		}},
		{"a byte changes", only(Bytes), func(s *story) {
			s.deliver(A, "m")
			s.do(Fetch, B, "m", "").Sum = "other"
			s.end(2, uids{1: "m"})
		}},
		{"a retry makes a second message", only(Once, Renumbering), func(s *story) {
			s.deliver(A, "m")
			s.deliver(B, "m")
			s.end(3, uids{1: "m", 2: "m"})
		}},
		{"mail comes from nowhere", only(Once), func(s *story) { s.end(2, uids{1: "m"}) }},
		{"the same copy on both sides makes three", nil, func(s *story) {
			copyTwice(s)
			s.end(8, uids{1: "m", 5: "m", 7: "m"})
		}},
		{"the same copy on both sides makes two", only(Copies), func(s *story) {
			copyTwice(s)
			s.end(8, uids{1: "m", 5: "m"})
		}},
	}
}

func copyTwice(s *story) {
	s.deliver(A, "m")
	s.apart(func() {
		s.do(Copy, A, "m", "INBOX")
		s.do(Copy, B, "m", "INBOX")
	})
}

// readBoth has each side show mail of its own.
func readBoth(s *story) {
	s.apart(func() {
		s.deliver(A, "m")
		s.deliver(B, "n")
		s.look(B, 5, uids{4: "n"})
		s.look(A, 4, uids{3: "m"})
	})
}

// backUpBox makes a folder on a, which then goes back to a disk that has it.
func backUpBox(s *story) {
	s.folder(Create, A, "Box")
	backup := s.lookIn(A, "Box", 1, nil).End
	s.loseDisk(A).AsOf = backup
}

func numberTales() []tale {
	return []tale{
		{"both sides are read, and promoted", nil, func(s *story) {
			readBoth(s)
			s.end(8, uids{5: "m", 7: "n"})
		}},
		{"lanes without promotion", only(Ascending), func(s *story) {
			readBoth(s)
			s.end(5, uids{3: "m", 4: "n"})
		}},
		{"promotion without lanes", only(SameMessage), func(s *story) {
			s.apart(func() {
				s.deliver(A, "m")
				s.deliver(B, "n")
				s.look(A, 2, uids{1: "m"})
				s.look(B, 2, uids{1: "n"})
			})
			s.end(4, uids{2: "m", 3: "n"})
		}},
		{"a date changes under a UID", only(SameMessage), func(s *story) {
			s.deliver(A, "m")
			s.look(A, 2, uids{1: "m"}).View.Entries[0].Date++
			s.end(2, uids{1: "m"})
		}},
		{"promotion cascades", only(Renumbering), func(s *story) {
			readBoth(s)
			s.look(A, 8, uids{5: "m", 7: "n"})
			s.end(12, uids{9: "m", 11: "n"})
		}},
		{"a second break may promote again", nil, func(s *story) {
			readBoth(s)
			s.apart(func() {
				s.look(A, 8, uids{5: "m", 7: "n"})
				s.look(B, 8, uids{5: "m", 7: "n"})
			})
			s.end(12, uids{9: "m", 11: "n"})
		}},
		{"a promotion takes mail from before the break", only(Renumbering), func(s *story) {
			s.deliver(A, "m")
			s.look(A, 2, uids{1: "m"})
			s.link()
			s.apart(func() {
				s.look(A, 2, uids{1: "m"})
				s.look(B, 2, uids{1: "m"})
			})
			s.end(4, uids{3: "m"})
		}},
		{"promoted though one side only was read", only(Renumbering), func(s *story) {
			s.apart(func() {
				s.deliver(B, "m")
				s.deliver(A, "m")
				s.look(A, 2, uids{1: "m"})
			})
			s.end(4, uids{3: "m"})
		}},
		{"promoted after a plain outage", only(Renumbering), func(s *story) {
			s.during(Kill, B, func() {
				s.deliver(A, "m")
				s.look(A, 2, uids{1: "m"})
				s.do(Look, B, "", "").Outcome = Unknown
			})
			s.end(4, uids{3: "m"})
		}},
		{"UIDNEXT goes down while linked", only(Ascending), func(s *story) {
			s.look(A, 9, nil)
			s.end(7, nil)
		}},
		{"UIDVALIDITY changes for nothing", only(Validity), func(s *story) {
			s.look(A, 1, nil).View.Validity = 0
			s.end(1, nil)
		}},
		{"a folder that only a backup knew takes a new UIDVALIDITY", nil, func(s *story) {
			s.apart(func() { backUpBox(s) })
			s.lookIn(B, "Box", 1, nil).View.Validity++
			s.end(1, nil)
		}},
		{"a folder that only a stand-in knew takes a new UIDVALIDITY", nil, func(s *story) {
			s.apart(func() {
				s.folder(Create, A, "Box")
				s.lookIn(A, "Box", 1, nil)
				s.loseDisk(A).Lodged = true
			})
			s.lookIn(B, "Box", 1, nil).View.Validity++
			s.end(1, nil)
		}},
		{"a stand-in is no cause for that in a folder that the peer knew", only(Validity), func(s *story) {
			s.folder(Create, A, "Box")
			s.lookIn(A, "Box", 1, nil)
			s.link()
			s.apart(func() { s.loseDisk(A).Lodged = true })
			s.lookIn(B, "Box", 1, nil).View.Validity++
			s.end(1, nil)
		}},
		{"so does one that the peer knew", only(Validity), func(s *story) {
			backUpBox(s)
			s.link()
			s.lookIn(B, "Box", 1, nil).View.Validity++
			s.end(1, nil)
		}},
		{"or one that the peer showed, while the link was in doubt", only(Validity), func(s *story) {
			s.apart(func() {
				s.folder(Create, A, "Box")
				backup := s.lookIn(B, "Box", 1, nil).End
				s.loseDisk(A).AsOf = backup
			})
			s.lookIn(B, "Box", 1, nil).View.Validity++
			s.end(1, nil)
		}},
		{"UIDVALIDITY goes down for a name", only(Validity), func(s *story) {
			s.folder(Create, A, "Box")
			s.lookIn(A, "Box", 1, nil).View.Validity = 2
			s.folder(Delete, A, "Box")
			s.folder(Create, B, "Box")
			s.lookIn(B, "Box", 1, nil)
			s.end(1, nil)
		}},
		{"a cache misses a flag", only(Caches), func(s *story) {
			s.deliver(A, "m")
			s.store(A, "m", "x", true)
			s.add(Event{Op: Cache, Side: A, Folder: "INBOX", Client: Resyncer, View: view(2, uids{1: "m"})})
			s.end(2, uids{1: "m"}, "x")
		}},
		{"modseqs differ", only(Identical), func(s *story) {
			s.deliver(A, "m")
			s.end(2, uids{1: "m"}).Entries[0].ModSeq++
		}},
	}
}

func mergeTales() []tale {
	deleteAgainstMail := func(s *story) {
		s.folder(Create, A, "Box")
		s.add(Event{Op: Append, Side: A, Folder: "Box", Message: "old"})
		s.apart(func() {
			s.add(Event{Op: Append, Side: B, Folder: "Box", Message: "new"})
			s.folder(Delete, A, "Box")
		})
		s.end(1, nil)
	}
	flagsApart := func(s *story) {
		s.deliver(A, "m")
		s.store(A, "m", "x", true)
		s.apart(func() {
			s.store(B, "m", "x", false)
			s.store(A, "m", "x", true) // changes nothing
			s.store(A, "m", "y", true)
			s.store(B, "m", "z", true)
		})
	}
	return []tale{
		{"an EXPUNGE that raced with a move may have missed", nil, func(s *story) {
			s.deliver(A, "m")
			selected := s.do(Move, B, "m", "Work").Start
			s.do(Expunge, A, "m", "").Start = selected
			s.end(2, nil)
			s.endIn("Work", 2, uids{1: "m"})
		}},
		{"a move out and back escapes no deletion, though its side later deletes another folder", nil, func(s *story) {
			outAndBack(s, "INBOX")
			s.end(3, nil)
		}},
		{"a move that goes on to a third folder does", only(Kept), func(s *story) {
			outAndBack(s, "Third")
			s.end(3, nil)
		}},
		{"a move that the deleting side had made too escapes nothing", nil, func(s *story) { deleteByWayOf(s, "Kept") }},
		{"one that it had not made does", only(Kept), func(s *story) { deleteByWayOf(s, "Third") }},
		{"a retry revives deleted mail", only(Deleted), func(s *story) {
			s.deliver(A, "m")
			s.do(Expunge, A, "m", "")
			s.deliver(B, "m")
			s.end(4, uids{3: "m"})
		}},
		{"a deletion is lost with the only disk that held it", nil, func(s *story) {
			s.deliver(A, "m")
			s.apart(func() {
				s.do(Expunge, A, "m", "")
				s.look(A, 2, nil)
				s.loseDisk(A)
			})
			s.end(99, uids{1: "m"})
		}},
		{"a retry undoes a move", only(Moves), func(s *story) {
			s.deliver(A, "m")
			s.do(Move, A, "m", "Work")
			s.deliver(B, "m")
			s.end(4, uids{3: "m"})
		}},
		{"new mail survives the deletion of its folder", nil, func(s *story) {
			deleteAgainstMail(s)
			s.endIn("Box", 3, uids{2: "new"})
		}},
		{"new mail goes with its folder", only(Kept), deleteAgainstMail},
		{"old mail comes back with its folder", only(Deleted), func(s *story) {
			deleteAgainstMail(s)
			s.endIn("Box", 3, uids{1: "old", 2: "new"})
		}},
		{"flags merge one by one", nil, func(s *story) {
			flagsApart(s)
			s.end(2, uids{1: "m"}, "y", "z")
		}},
		{"one side's flags win as a set", only(Flags), func(s *story) {
			flagsApart(s)
			s.end(2, uids{1: "m"}, "z")
		}},
		{"a STORE that changed nothing wins", only(Flags), func(s *story) {
			flagsApart(s)
			s.end(2, uids{1: "m"}, "x", "y", "z")
		}},
	}
}

func serviceTales() []tale {
	return []tale{
		{"a linked side lacks acknowledged mail", only(Visible), func(s *story) {
			s.deliver(A, "m")
			s.look(B, 1, nil)
			s.end(2, uids{1: "m"})
		}},
		{"a linked side shows a stale flag", only(Visible), func(s *story) {
			s.deliver(A, "m")
			s.store(A, "m", "x", true)
			s.look(B, 2, uids{1: "m"})
			s.end(2, uids{1: "m"}, "x")
		}},
		{"a side that is alone hides its own mail", only(Visible), func(s *story) {
			s.apart(func() {
				s.deliver(A, "m")
				s.look(A, 1, nil)
			})
			s.end(2, uids{1: "m"})
		}},
		{"a side that was down shows its folder without the outage's mail", only(Visible), func(s *story) {
			s.during(Kill, B, func() {
				s.deliver(A, "m")
				s.look(B, 1, nil)
			})
			s.end(2, uids{1: "m"})
		}},
		{"a side that is cut off lacks its peer's mail", nil, func(s *story) {
			s.apart(func() {
				s.deliver(A, "m")
				s.look(B, 1, nil)
			})
			s.end(2, uids{1: "m"})
		}},
		{"mail bounces", only(NoBounce), func(s *story) {
			s.during(BadDisk, A, func() { s.deliver(A, "m").Outcome = Bounced })
			s.end(1, nil)
		}},
		{"a side defers during a partition", only(Available), func(s *story) {
			s.apart(func() { s.deliver(A, "m").Outcome = Deferred })
			s.end(1, nil)
		}},
		{"an APPEND is refused because another folder is gone", only(Available), func(s *story) {
			s.folder(Create, A, "Box")
			s.folder(Delete, B, "Box")
			s.add(Event{Op: Append, Side: A, Folder: "INBOX", Selected: "Box", Message: "m", Outcome: Refused})
			s.end(1, nil)
		}},
		{"a frozen side keeps its clients waiting", nil, func(s *story) {
			s.during(Pause, A, func() { s.look(A, 1, nil).Wait = time.Minute })
			s.end(1, nil)
		}},
		{"its peer does too", only(Prompt), func(s *story) {
			s.during(Pause, A, func() { s.look(B, 1, nil).Wait = 4 * time.Second })
			s.end(1, nil)
		}},
		{"a planned restart costs a lease", only(Prompt), func(s *story) {
			s.during(Stop, A, func() { s.look(B, 1, nil).Wait = Lease })
			s.end(1, nil)
		}},
		{"the sides never agree", only(Converges), func(s *story) {
			s.add(Event{Op: Settle, Outcome: Unknown})
			s.end(1, nil)
		}},
		{"the record breaks off", only(Converges), func(*story) {}},
	}
}

// outAndBack has a delete a message with its folder, while b moves it twice. Later b deletes a folder of that name.
func outAndBack(s *story, last string) {
	s.deliver(A, "m")
	s.link()
	s.apart(func() {
		s.do(Move, A, "m", "Box")
		s.folder(Delete, A, "Box")
		s.do(Move, B, "m", "Work")
		s.do(Move, B, "m", last).Folder = "Work"
	})
	s.folder(Delete, B, "Box")
}

// deleteByWayOf has b move a message to Kept, while a moves it twice and deletes it. It ends nowhere.
func deleteByWayOf(s *story, via string) {
	s.deliver(A, "m")
	s.link()
	s.apart(func() {
		s.do(Move, B, "m", "Kept")
		s.do(Move, A, "m", via)
		s.do(Move, A, "m", "Work").Folder = via
		s.do(Expunge, A, "m", "").Folder = "Work"
	})
	s.end(3, nil)
}
