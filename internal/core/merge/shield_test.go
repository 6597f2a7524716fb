package merge_test

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug FF5. Either side may be the first to hear of the other's change, and neither may ever have both in one folder.
func TestMailThatIsRestoredAloneNeverMeetsAGuestThatItsSideKnewNothingOf(t *testing.T) {
	for _, folder := range []string{mailbox.Inbox, "Sent"} {
		for _, known := range []bool{false, true} {
			for first := range 2 {
				t.Run(fmt.Sprint(folder, known, first), func(t *testing.T) {
					r, want := newRace(t), folder+merge.Recovered
					r.share(r.b, folder, mailbox.MayRead)
					if known {
						tell(r.b, r.a)
						want = folder
					}
					r.restore(r.a, 'x', folder)
					sides := []*merge.Account{r.a, r.b}
					check := func(on *merge.Account) {
						on.EachMessage(func(m *mailbox.Message) {
							if got := on.FolderName(m.Folder); got != want {
								t.Errorf("%v has it in %q, want %q", on.Self.Side, got, want)
							}
						})
					}
					tell(sides[first], sides[1-first])
					check(sides[1-first])
					r.endsWithCopies(1)
					check(r.a)
					check(r.b)
				})
			}
		}
	}
}

// Bug RA3. The sides have met since the restore, so whoever shares the folder now has seen that mail in it.
func TestRetellingShieldsNoMailThatWasSharedOnPurpose(t *testing.T) {
	for _, folder := range []string{mailbox.Inbox, mailbox.Inbox + merge.Recovered} {
		t.Run(folder, func(t *testing.T) {
			r := newRace(t)
			if folder != mailbox.Inbox {
				r.share(r.b, mailbox.Inbox, mailbox.MayRead)
			}
			r.restore(r.a, 'x', mailbox.Inbox)
			r.endsIn(folder)
			r.share(r.a, folder, mailbox.MayRead)
			r.endsIn(folder)
			r.a.Retell()
			r.endsIn(folder)
		})
	}
}

// Bug LR1. Both sides have restored it, and b chose a folder with no guest.
func TestARestoreThatBothSidesMadeNeverMeetsAnUnknownGuest(t *testing.T) {
	for _, folders := range [][2]string{{"Junk", "Sent"}, {"Sent", "Junk"}} { // one of them wins
		t.Run(folders[0], func(t *testing.T) {
			r, shared := newRace(t), folders[0]
			r.share(r.b, shared, mailbox.MayRead)
			r.restore(r.a, 'x', shared)
			r.restore(r.b, 'x', folders[1])
			tell(r.a, r.b)
			r.b.EachMessage(func(m *mailbox.Message) {
				if r.b.FolderName(m.Folder) == shared {
					t.Errorf("b has it in %s", shared)
				}
			})
			r.endsWithCopies(1)
		})
	}
}

// Bug LR3. No client could make the private folder, on either side.
func TestShieldedMailHasAFolderThoughTheAccountIsAtALimit(t *testing.T) {
	for limit, reach := range map[string]func(*merge.Account){
		"names":        func(a *merge.Account) { a.Ledger.NameBytes += mailbox.MaxNameBytes },
		"UIDVALIDITYs": func(a *merge.Account) { a.Ledger.Counter = max(a.Ledger.Counter, a.Ledger.Floor) + merge.ValidityJump },
	} {
		for first := range 2 {
			t.Run(fmt.Sprint(limit, first), func(t *testing.T) {
				r := newRace(t)
				r.share(r.b, "Sent", mailbox.MayRead)
				r.restore(r.a, 'x', "Sent")
				sides := []*merge.Account{r.a, r.b}
				for _, side := range sides {
					reach(side)
					r.wantError("CREATE", side.Create("Work", ""), mailbox.ErrLimit)
				}
				tell(sides[first], sides[1-first])
				r.endsIn("Sent" + merge.Recovered)
			})
		}
	}
}

// Bug LR3. A folder that a client or a script makes has the guests of the one above it.
func TestShieldedMailsFolderInheritsNoGuest(t *testing.T) {
	for first := range 2 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			const folder = "Sent" + mailbox.Separator + "Old"
			r := newRace(t)
			r.must(r.a.Create(folder, ""))
			r.endsWithCopies(0)
			r.share(r.b, "Sent", mailbox.MayRead)
			r.share(r.b, folder, mailbox.MayRead)
			r.restore(r.a, 'x', folder)
			sides := []*merge.Account{r.a, r.b}
			tell(sides[first], sides[1-first])
			r.endsIn(folder + merge.Recovered)
			for _, side := range sides {
				r.wantShared(side, folder+merge.Recovered, 0)
			}
		})
	}
}
