package merge_test

import (
	"fmt"
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func (r race) fileByScript(on *merge.Account, folder, detail string) {
	_, err := on.File(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{For: mailbox.Recipient{Detail: detail}, Copies: []mailbox.Copy{{Folder: folder, Create: true}}}, mailbox.Quota{})
	r.must(err)
}

// eachDouble has both sides take one delivery, so that a has the copy that is kept, and b the double.
func eachDouble(t *testing.T, story func(r race, folder string)) {
	t.Run("plus mail", func(t *testing.T) {
		r := newRace(t)
		r.deliver(r.a, 'x', "Junk")
		r.fileByScript(r.b, "Junk", "Junk")
		story(r, "Junk")
	})
	t.Run("twins", func(t *testing.T) {
		r := newRace(t)
		r.must(r.b.Create("Work", ""))
		r.must(r.b.Delete("Work"))
		r.fileByScript(r.a, "Work", "")
		r.fileByScript(r.b, "Work", "")
		story(r, "Work")
	})
}

func (r race) endsWithCopies(want int64) {
	r.Helper()
	for range 3 {
		tell(r.a, r.b)
		r.b.Tree()
		tell(r.b, r.a)
		r.a.Tree()
	}
	if r.a.Ledger.Messages != want || r.b.Ledger.Messages != want {
		r.Errorf("the sides end with %d and %d copies, want %d", r.a.Ledger.Messages, r.b.Ledger.Messages, want)
	}
}

// Bug K5. The link ends when each side has heard of the other's copy, and no more. A user who is shown both deletes either.
func TestDeletingOneOfTwoCopiesLeavesTheOther(t *testing.T) {
	for which := range 2 {
		t.Run(fmt.Sprint("copy ", which), func(t *testing.T) {
			eachDouble(t, func(r race, folder string) {
				doubles, _ := r.b.ChangesAfter(0, math.MaxInt)
				tell(r.a, r.b)
				r.b.Tree()
				r.a.Merge(doubles)
				f, err := r.a.OpenName(folder)
				r.must(err)
				if shown := r.a.Ledger.Entries(f, 0, mailbox.MaxUID); len(shown) > 1 {
					r.must(r.a.Remove(f.Ref(), []mailbox.UID{shown[which].UID}))
				}
				r.endsWithCopies(1)
			})
		})
	}
}

// Bug K5.
func TestADoubleThatWasMovedWhileThePeerDroppedItStays(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		tell(r.b, r.a)
		r.a.Tree()
		r.moveAll(r.b, folder, "Sent")
		r.endsWithCopies(2)
	})
}

// Side b renames its twin while a drops the double. A MOVE to the folder that it is in is no move, so the delivery stays one message.
func TestAMoveThatGoesNowhereRescuesNoDouble(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		r := newRace(t)
		r.must(r.b.Create("Work", ""))
		r.must(r.b.Delete("Work"))
		r.fileByScript(r.a, "Work", "")
		r.fileByScript(r.b, "Work", "")
		tell(r.b, r.a)
		r.a.Tree()
		r.must(r.b.Rename("Work", "Own"))
		r.moveAll(r.b, "Own", "Own")
		left := int64(1)
		if deleted {
			r.must(r.a.Remove(r.sole("Work")))
			left = 0
		}
		r.endsWithCopies(left)
	}
}

// Bug CY11. A session knows the delivery only by the double's UID.
func TestADeletionByADroppedDoublesUIDCounts(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "Junk")
	r.fileByScript(r.b, "Junk", "Junk")
	ref, uids := r.turned().sole("Junk")
	r.endsWithCopies(1)
	r.must(r.b.Remove(ref, uids))
	r.endsWithCopies(0)
}

// Bug K5. The copy that was kept is copied and expunged before it has crossed, and then a's disk is lost at any line.
func TestADropDoesNotOvertakeTheCopyThatWasKept(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		tell(r.b, r.a)
		ref, uids := r.sole(folder)
		_, _, err := r.a.Copy(ref, uids, "Sent", mailbox.Quota{})
		r.must(err)
		r.must(r.a.Remove(ref, uids))
		for through := uint64(0); through < r.a.Ledger.Own; {
			var changes []merge.Change
			changes, through = r.a.ChangesAfter(through, 1)
			if r.b.Merge(changes); r.b.Ledger.Messages == 0 {
				r.Fatalf("the log through line %d leaves the peer no copy", through)
			}
		}
		r.endsWithCopies(1)
	})
}

// Bug E1. A client has put the double beside the copy that would be kept, so both are its own. Then the account goes to another pair.
func TestCopiesThatAClientPutTogetherSurviveAMove(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		r.moveAll(r.b, folder, "Sent")
		r.moveAll(r.a, folder, "Drafts")
		r.endsWithCopies(2)
		r.moveAll(r.a, "Sent", folder)
		_, err := r.a.OpenName(folder) // the double gets the lower UID, and so crosses first
		r.must(err)
		r.moveAll(r.a, "Drafts", folder)
		r.endsWithCopies(2)
		_, err = r.a.OpenName(folder)
		r.must(err)
		next := newRace(r.T)
		next.a.Vacate()
		p, _ := r.a.Pack(next.a.Outline())
		r.must(next.a.Mirror(p))
		next.endsWithCopies(2)
	})
}

// Bug E3. One side drops the double. The other has cause to show both, and its user deletes the one that was kept.
func TestADropSparesTheLastCopy(t *testing.T) {
	for name, take := range map[string]func(*merge.Account, []merge.Change){
		"on a link": (*merge.Account).Merge, "from an old disk": (*merge.Account).MergeLate, "from a replaced machine": (*merge.Account).Inherit} {
		t.Run(name, func(t *testing.T) {
			eachDouble(t, func(r race, folder string) {
				doubles, _ := r.b.ChangesAfter(0, math.MaxInt)
				tell(r.a, r.b)
				r.b.Tree()
				drop, _ := r.b.ChangesAfter(0, math.MaxInt)
				r.moveAll(r.a, folder, "Sent")
				r.a.Merge(doubles)
				if r.a.Tree(); r.a.Ledger.Messages != 2 || r.b.Ledger.Messages != 1 {
					r.Fatalf("the sides have %d and %d copies", r.a.Ledger.Messages, r.b.Ledger.Messages)
				}
				r.must(r.a.Remove(r.sole("Sent")))
				take(r.a, drop)
				r.endsWithCopies(1)
			})
		})
	}
}

// Bug E3.
func TestATwinThatWasRenamedKeepsTheLastCopy(t *testing.T) {
	r := newRace(t)
	r.must(r.b.Create("Work", ""))
	r.must(r.b.Delete("Work"))
	for _, on := range []*merge.Account{r.a, r.b} {
		_, err := on.File(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Work", Create: true}}}, mailbox.Quota{})
		r.must(err)
	}
	kept, _ := r.a.ChangesAfter(0, math.MaxInt)
	handOver(r.b, r.a)
	r.a.Tree()
	r.must(r.b.Rename("Work", "Old"))
	r.b.Merge(kept)
	if r.b.Tree(); r.a.Ledger.Messages != 1 || r.b.Ledger.Messages != 2 {
		t.Fatalf("the sides have %d and %d copies", r.a.Ledger.Messages, r.b.Ledger.Messages)
	}
	r.must(r.b.Delete("Work"))
	r.endsWithCopies(1)
}

// Bug E3. The side that dropped the double has only the other copy, so to delete that is to delete the mail.
func TestADeletionAfterTheDropIsFinal(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		tell(r.b, r.a)
		r.a.Tree()
		r.must(r.a.Remove(r.sole(folder)))
		r.endsWithCopies(0)
	})
}

// Bug E3. A replaced machine brings the copy that is kept, and its host's disk is lost at any line.
func TestADropDoesNotOvertakeAnInheritedCopy(t *testing.T) {
	eachDouble(t, func(r race, _ string) {
		successor := emptyAccount(3)
		handOver(r.b, successor)
		kept, _ := r.a.ChangesAfter(0, math.MaxInt)
		r.b.Inherit(kept)
		r.b.Tree()
		for through := r.b.Ledger.Stored; through < r.b.Ledger.Own; {
			var changes []merge.Change
			changes, through = r.b.ChangesAfter(through, 1)
			if successor.Merge(changes); successor.Ledger.Messages == 0 {
				r.Fatalf("the log through line %d leaves the peer no copy", through)
			}
		}
		if successor.Ledger.Messages != 1 {
			r.Errorf("the peer ends with %d copies", successor.Ledger.Messages)
		}
	})
}

// Bug E3. A MOVE within the folder is no refuge from a client's deletion, but it makes its side show both copies.
func TestADoubleThatWasMovedInItsFolderIsKeptAsTheLastCopy(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		kept, _ := r.a.ChangesAfter(0, math.MaxInt)
		handOver(r.b, r.a)
		r.a.Tree()
		r.moveAll(r.b, folder, folder)
		r.b.Merge(kept)
		f, err := r.b.OpenName(folder)
		r.must(err)
		for _, e := range r.b.Ledger.Entries(f, 0, mailbox.MaxUID) {
			if r.a.Ledger.Survivor(e.Message) != nil {
				r.must(r.b.Remove(f.Ref(), []mailbox.UID{e.UID}))
			}
		}
		r.endsWithCopies(1)
	})
}

// Bug E1. A script files two copies. A client moves one beside the other, and deletes it there. The link ends
// between the two, so the peer has the move only as a passage, and its client deletes the same copy.
func TestACopyThatCameByAPassageDropsNoOther(t *testing.T) {
	id := mailbox.ID{'x'}
	r := newRace(t)
	_, err := r.b.File(id, merge.Mail{}, mailbox.Filing{Copies: []mailbox.Copy{{Folder: mailbox.Inbox}, {Folder: "Junk"}}}, mailbox.Quota{})
	r.must(err)
	handOver(r.b, r.a)
	r.moveAll(r.a, mailbox.Inbox, "Junk")
	remove := func(on *merge.Account) {
		f, err := on.OpenName("Junk")
		r.must(err)
		r.must(on.Remove(f.Ref(), []mailbox.UID{on.Ledger.Message(id).UIDIn(f.ID())}))
	}
	remove(r.a)
	for through := uint64(0); r.b.Ledger.Message(id).Folder == mailbox.InboxID; {
		var changes []merge.Change
		changes, through = r.a.ChangesAfter(through, 1)
		r.b.Merge(changes)
	}
	remove(r.b)
	r.endsWithCopies(1)
}

// Bug H3. Side a pours the copy that is kept out of a twin, and back when it hears that b has renamed that. The double has come there meanwhile.
// A user who was shown both might delete the first, and b would then drop the other as a retry.
func TestAMergeThatIsTakenBackShowsNoDouble(t *testing.T) {
	for _, doubleCrosses := range []bool{true, false} {
		r := newRace(t)
		r.must(r.a.Create("Work", ""))
		r.must(r.b.Create("Work", ""))
		r.must(r.b.Delete("Work"))
		r.must(r.b.Create("Work", ""))
		handOver(r.b, r.a)
		r.deliver(r.a, 'x', "Work")
		r.a.Tree()
		r.must(r.b.Rename("Work", "Old"))
		renamed, _ := r.b.ChangesAfter(0, math.MaxInt)
		_, err := r.b.File(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{For: mailbox.Recipient{Detail: "Old"}, Copies: []mailbox.Copy{{Folder: "Old"}}}, mailbox.Quota{})
		r.must(err)
		hasBoth := r.a
		if doubleCrosses {
			handOver(r.b, r.a)
			r.a.Tree()
		} else {
			hasBoth = r.b
			handOver(r.a, r.b)
			r.a.Merge(renamed)
			r.a.Tree()
			handOver(r.a, r.b)
		}
		if hasBoth.Ledger.Messages != 1 {
			t.Errorf("side %v has %d copies", hasBoth.Self.Side, hasBoth.Ledger.Messages)
		}
		r.endsWithCopies(1)
	}
}

// pass lets so many retry windows go by on one side.
func pass(on *merge.Account, windows ledger.Age) { on.Self.Age += windows * on.Self.RetryWindow }

// Bug E5.
func TestADoubleIsDroppedAfterALongOutage(t *testing.T) {
	for _, bWasDown := range []bool{false, true} {
		eachDouble(t, func(r race, _ string) {
			if pass(r.a, 3); !bWasDown {
				pass(r.b, 3)
			}
			r.endsWithCopies(1)
		})
	}
}

// Bug E5. The side that has the kept copy shows both, as it has had its own confirmed. Its user deletes that as the peer drops the other.
func TestALateDropSparesTheLastCopy(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		pass(r.b, 3)
		doubles, _ := r.b.ChangesAfter(0, math.MaxInt)
		id := r.a.Ledger.Recount()[0].ID
		handOver(r.a, r.b)
		r.b.Tree()
		r.a.Ledger.Trim(r.a.Ledger.Seq, 0)
		r.a.Merge(doubles)
		f, err := r.a.OpenName(folder)
		r.must(err)
		if r.a.Ledger.Messages != 2 || r.b.Ledger.Messages != 1 {
			r.Fatalf("the sides have %d and %d copies", r.a.Ledger.Messages, r.b.Ledger.Messages)
		}
		r.must(r.a.Remove(f.Ref(), []mailbox.UID{r.a.Ledger.Message(id).UIDIn(f.ID())}))
		r.endsWithCopies(1)
	})
}

// Bug E3. The copy that would be kept has no body when the double comes, so both stay. It is repaired, and its user deletes it.
func TestADoubleThatStayedForALostCopyOutlastsIt(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		id := r.a.Ledger.Recount()[0].ID
		r.a.SetLost(id, true)
		r.endsWithCopies(2)
		r.a.SetLost(id, false)
		r.endsWithCopies(2)
		f, err := r.a.OpenName(folder)
		r.must(err)
		r.must(r.a.Remove(f.Ref(), []mailbox.UID{r.a.Ledger.Message(id).UIDIn(f.ID())}))
		r.endsWithCopies(1)
	})
}

// Bug E9. Side b has dropped the double. Side a, which has moved the other copy, shows both, and its user deletes that one, or both.
// Its disk is lost before it has stored the drop, and its deletions cross before the rebuild or after it.
func TestADropThatALostDiskNeverStoredSparesTheLastCopy(t *testing.T) {
	for _, c := range []struct {
		late    bool
		deleted []int // 0 is the copy that b keeps, and 1 the double
	}{{false, []int{0}}, {true, []int{0}}, {false, []int{0, 1}}, {false, []int{1, 0}}, {true, []int{0, 1}}, {true, []int{1, 0}}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			eachDouble(t, func(r race, folder string) {
				doubles, _ := r.b.ChangesAfter(0, math.MaxInt)
				handOver(r.a, r.b)
				r.b.Tree()
				r.moveAll(r.a, folder, "Sent")
				r.a.Merge(doubles)
				for _, which := range c.deleted {
					r.must(r.a.Remove(r.sole([]string{"Sent", folder}[which])))
				}
				if !c.late {
					handOver(r.a, r.b)
				}
				r.b.Resupply(new(merge.Offering), math.MaxInt)
				if changes, _ := r.a.ChangesAfter(r.a.Ledger.Stored, math.MaxInt); c.late {
					r.b.MergeLate(changes)
				}
				if want := int64(2 - len(c.deleted)); r.b.Ledger.Messages != want {
					r.Errorf("the pair has %d copies, want %d", r.b.Ledger.Messages, want)
				}
			})
		})
	}
}

// showBoth has b drop the double. Side a has moved the other copy to Sent, and shows both.
func (r race) showBoth(folder string) {
	doubles, _ := r.b.ChangesAfter(0, math.MaxInt)
	handOver(r.a, r.b)
	r.b.Tree()
	r.moveAll(r.a, folder, "Sent")
	r.a.Merge(doubles)
}

// Bug E9. The lost disk's deletions come a line at a time, from an old disk or a replaced machine, before, in or after the rebuild.
func TestALateDiskLeavesWhatItsUserKeptHoweverItsLogIsCut(t *testing.T) {
	takers := map[string]func(*merge.Account, []merge.Change){"disk": (*merge.Account).MergeLate, "machine": (*merge.Account).Inherit}
	for name, take := range takers {
		for _, deleted := range [][]int{{0}, {0, 1}, {1, 0}} { // 0 is the copy that b keeps, and 1 the double
			for steps := range 3 { // of the resupply: none, a part, or all
				t.Run(fmt.Sprint(name, deleted, steps), func(t *testing.T) {
					eachDouble(t, func(r race, folder string) {
						r.showBoth(folder)
						for _, which := range deleted {
							r.must(r.a.Remove(r.sole([]string{"Sent", folder}[which])))
						}
						var offering merge.Offering
						r.b.Ledger.PeerNeedsAll = true
						for _, room := range []int{1, math.MaxInt}[:steps] {
							r.b.Resupply(&offering, room)
						}
						for through := r.a.Ledger.Stored; through < r.a.Ledger.Own; {
							var changes []merge.Change
							changes, through = r.a.ChangesAfter(through, 1)
							take(r.b, changes)
						}
						if r.b.OwesResupply() {
							r.b.Resupply(&offering, math.MaxInt)
						}
						if want := int64(2 - len(deleted)); r.b.Ledger.Messages != want {
							r.Errorf("the pair has %d copies, want %d", r.b.Ledger.Messages, want)
						}
					})
				})
			}
		}
	}
}

// Bug E9. The disk that was rebuilt has had the drop, and has shown one copy. Its user deletes that, and it turns up late in its turn.
func TestALaterDisksDeletionRevivesNoDouble(t *testing.T) {
	for _, moved := range []bool{false, true} {
		eachDouble(t, func(r race, folder string) {
			r.showBoth(folder)
			r.b.Resupply(new(merge.Offering), math.MaxInt)
			r.a = newRace(r.T).a
			r.a.Self.Epoch += 10
			handOver(r.b, r.a)
			if r.a.Tree(); moved {
				r.moveAll(r.a, folder, "Trash")
				folder = "Trash"
			}
			r.must(r.a.Remove(r.sole(folder)))
			r.b.Self.Age += 10 * r.b.Self.RetryWindow
			r.b.Resupply(new(merge.Offering), math.MaxInt)
			if r.b.MergeLate(wholeLog(r.a)); r.b.Ledger.Messages != 0 {
				r.Errorf("the deleted mail is back (moved: %v)", moved)
			}
		})
	}
}

// Bug E9. Side a flags the double, deletes the other copy, and then stores the drop. So the flag's line carries a tombstone.
// Its disk is lost for good when any part of its log has crossed.
func TestADropThatIsRetoldAheadOfItsRescueLeavesACopy(t *testing.T) {
	for lines, more := 0, true; more; lines++ {
		more = false
		eachDouble(t, func(r race, folder string) {
			r.showBoth(folder)
			r.a.Ledger.Confirm(r.a.Ledger.Seq)
			ref, uids := r.sole(folder)
			_, err := r.a.Store(ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{"read"}})
			r.must(err)
			r.must(r.a.Remove(r.sole("Sent")))
			tell(r.b, r.a)
			log := wholeLog(r.a)
			more = more || lines < len(log)
			r.b.Merge(log[:min(lines, len(log))])
			if r.b.Resupply(new(merge.Offering), math.MaxInt); r.b.Ledger.Messages == 0 {
				r.Errorf("%d of %d changes leave the pair no copy", lines, len(log))
			}
		})
	}
}

// Bug E13. A copy of a copy logs the drop again, and its side has deleted the message that was kept since.
func TestADropThatIsLoggedAgainBringsNoDoubleBack(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		kept, _ := r.a.ChangesAfter(0, math.MaxInt)
		r.moveAll(r.a, folder, folder) // so that it shows both
		handOver(r.b, r.a)
		onB := race{r.T, r.b, r.a}
		copySole := func(from, to string) {
			ref, uids := onB.sole(from)
			_, _, err := r.b.Copy(ref, uids, to, mailbox.Quota{})
			r.must(err)
		}
		copySole(folder, "Sent")
		r.b.Merge(kept)
		r.b.Tree()
		r.must(r.b.Remove(onB.sole(folder)))
		copySole("Sent", "Drafts")
		r.endsWithCopies(2)
	})
}

// Bug E14. A RENAME there and back puts a's copy in the twin that has b's double. No drop of a's comes with it.
func TestADoubleGoesWhenThePeerPoursItsDeliveryIn(t *testing.T) {
	r := newRace(t)
	r.mailInWork()
	r.must(r.b.Create("Work", ""))
	r.must(r.b.Delete("Work"))
	r.fileByScript(r.b, "Work", "Work")
	tell(r.a, r.b)
	r.must(r.a.Rename("Work", "Play"))
	r.must(r.a.Rename("Play", "Work"))
	tell(r.a, r.b)
	r.b.Tree()
	if r.b.Ledger.Messages != 1 {
		t.Errorf("side b shows %d copies", r.b.Ledger.Messages)
	}
	r.endsWithCopies(1)
}

// Bug E15. Side b renames the folder with its double. The link ends when a's copy has crossed, and its drop has not.
func TestADoubleThatARenameTookAwayIsKeptAsTheLastCopy(t *testing.T) {
	r := newRace(t)
	r.mailInWork()
	r.fileByScript(r.b, "Work", "Work")
	tell(r.b, r.a)
	r.must(r.b.Rename("Work", "Play"))
	kept, through := r.a.ChangesAfter(0, 2)
	r.b.Merge(kept)
	r.must(r.b.Remove(race{t, r.b, r.a}.sole("Work")))
	drop, _ := r.a.ChangesAfter(through, math.MaxInt)
	r.b.Merge(drop)
	r.endsWithCopies(1)
}
