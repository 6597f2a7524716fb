package moves_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Bug M6. A move to another pair carries only the rights that are held, and Vacate forgets the records of all revocations.
// An old disk retells its access lists, and relies on those records to lose. So once an account has left a pair and
// come back, restoring a server from an earlier backup gives a guest the rights that were revoked, on both sides.
func TestARestoredBackupUndoesNoRevocationAfterAMove(t *testing.T) {
	t.Run("control: the account stays", func(t *testing.T) { restoreAfterRevocation(t, false) })
	t.Run("the account moves away and back", func(t *testing.T) { restoreAfterRevocation(t, true) })
}

// moveEmptyAccount takes the steps of package move, for an account that has no mail.
func moveEmptyAccount(from, to *rig.Rig, account string) {
	ctx, home := from.T.Context(), mailbox.Home(account)
	vacate := func(acc replica.Installer) error {
		acc.Vacate()
		return nil
	}
	var outline, parcel *merge.Parcel
	to.Must(to.Sides[home].Install(ctx, account, vacate))
	to.Must(to.Sides[home].Survey(ctx, account, func(acc replica.Reader) { outline = acc.Outline() }))
	from.Must(from.Sides[home].Survey(ctx, account, func(acc replica.Reader) { parcel, _ = acc.Pack(outline) }))
	to.Must(to.Sides[home].Install(ctx, account, func(acc replica.Installer) error { return acc.Mirror(parcel) }))
	from.Must(from.Sides[home].Install(ctx, account, vacate))
}

func restoreAfterRevocation(t *testing.T, moves bool) {
	rig.Story(t, func(r *rig.Rig) {
		const guest = "bob"
		account, ctx := rig.AccountAt(a), r.T.Context()
		r.Pair()
		share := func(rights mailbox.Rights) {
			h := r.Sides[a].Open(account)
			defer h.Close()
			r.Must(h.SetRights(ctx, mailbox.Inbox, guest, mailbox.Exactly(rights)))
			r.Settle()
			time.Sleep(5 * time.Second)
		}
		mayRead := func(side int) bool {
			h := r.Sides[side].Visit(account, mailbox.Guest{Key: guest})
			defer h.Close()
			_, _, err := h.Select(ctx, mailbox.Inbox)
			return err == nil
		}

		share(mailbox.MayList | mailbox.MayRead)
		backup := r.Image(b, 100)
		share(0)
		if moves {
			other := rig.NewRig(r.T)
			other.Pair()
			moveEmptyAccount(r, other, account)
			moveEmptyAccount(other, r, account)
		}
		if mayRead(a) || mayRead(b) {
			t.Fatal("the revocation had no effect")
		}

		r.Restore(b, backup)
		r.Start(b)
		r.Settle()
		for side := range r.Sides {
			if mayRead(side) {
				t.Errorf("side %d lets the guest read INBOX again", side)
			}
		}
	})
}

// Bug S9. A right that was revoked comes back, on both sides, when one side is restored from an older backup, if the account has
// moved to another pair and back meanwhile. An old disk retells all its notes, and only the record of the revocation beats
// its grant. But Vacate wipes that record, and a parcel carries only the entries that exist. The former guest reads the folder again.

// moveAwayAndBack does to a pair what a move to another pair and a move back do, if nothing changes there.
func moveAwayAndBack(r *rig.Rig, account string) {
	ctx, home := r.T.Context(), r.Sides[mailbox.Home(account)]
	var parcel *merge.Parcel
	var ids []mailbox.ContentID
	r.Must(home.Survey(ctx, account, func(a replica.Reader) { parcel, ids = a.Pack(new(merge.Parcel)) }))
	var pins []*body.Pin
	for _, id := range ids {
		pin, err := home.Hold(ctx, id)
		r.Must(err)
		pins = append(pins, pin)
	}
	defer body.ReleaseAll(pins)
	r.Must(home.Install(ctx, account, func(a replica.Installer) error {
		a.Vacate()
		return nil
	}))
	r.Must(home.Install(ctx, account, func(a replica.Installer) error { return a.Mirror(parcel) }))
}

// Bug S9.
func TestARestoredSideGivesNoRevokedRightBack(t *testing.T) {
	t.Parallel()
	for _, moved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved=", moved), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				owner, guest := rig.AccountAt(a), "former"
				setRights := func(rights mailbox.Rights) {
					r.Must(r.Sides[a].Change(r.T.Context(), owner, func(a replica.Editor) error {
						return a.(*merge.Account).SetRights(mailbox.Inbox, guest, mailbox.Exactly(rights))
					}))
					r.Settle()
				}
				shutOut := func(when string) {
					for side, s := range r.Sides {
						h := s.Visit(owner, mailbox.Guest{Key: guest})
						if status, err := h.Status(r.T.Context(), mailbox.Inbox); !errors.Is(err, mailbox.ErrNoFolder) {
							r.T.Errorf("%s, side %d shows the former guest %d messages (%v)", when, side, status.Messages, err)
						}
						h.Close()
					}
				}
				setRights(mailbox.MayList | mailbox.MayRead)
				backup := r.Image(b, 100)
				setRights(0)
				if moved {
					moveAwayAndBack(r, owner)
				}
				r.Converge()
				shutOut("before the restore")

				r.Restore(b, backup)
				r.Start(b)
				r.Converge()
				shutOut("after the restore")
			})
		})
	}
}

// Bug U3. When two folders of one name become one after a partition, the access list of one stands for the mail of both, and the other's is dropped
// with all its revocations. So a guest whose rights the owner has revoked reads the private mail that was put there afterwards,
// or a SETACL that got OK is undone. That happens in pour, and in remake, which gives a renamed folder its twin's identity.
func TestARevocationHoldsWhenTwoFoldersOfOneNameAreMerged(t *testing.T) {
	t.Parallel()
	const revoke, private = "DELETEACL Team/Pay bob", "APPEND Team/Pay {8+}\r\nsalaries"
	for name, onA := range map[string][]string{
		"control: it is created":                  {"CREATE Team/Pay", revoke, private},
		"it is renamed once private":              {"CREATE Team/New", "DELETEACL Team/New bob", "RENAME Team/New Team/Pay", private},
		"it is created a second time, at the top": {"CREATE Pay", "DELETE Pay", "CREATE Pay", "DELETEACL Pay bob", "APPEND Pay {8+}\r\nsalaries"},
	} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			rig.RunCommands(r, a, account, "CREATE Team", "SETACL Team bob lrswik")
			r.Settle()
			r.Part()
			rig.RunCommands(r, a, account, onA...)
			folder := "Team/Pay"
			if strings.Contains(name, "top") {
				folder = "Pay"
				rig.RunCommands(r, b, account, "CREATE Pay", "SETACL Pay bob lr")
			} else {
				rig.RunCommands(r, b, "bob", "CREATE Shared/"+account+"/Team/Pay")
			}
			r.Rejoin()
			r.Settle()
			for side := range r.Sides {
				bob := rig.RunCommands(r, side, "bob")
				if got := bob.Ask("SELECT Shared/"+account+"/"+folder) + bob.Ask("FETCH 1:* BODY.PEEK[]"); strings.Contains(got, "salaries") {
					r.T.Errorf("on side %d the guest reads mail that was saved after his rights were revoked", side)
				}
			}
		})
	}
}

// Bug U3. A merge never adds a right, and the old folder's mail was never shared.
func TestAFolderThatIsMadeAgainKeepsItsUseButNoNewGrantWhenMailReachesTheOldOne(t *testing.T) {
	t.Parallel()
	for name, onB := range map[string]string{"control: no mail does": "NOOP", "mail does": "APPEND Work {3+}\r\nnew"} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			rig.RunCommands(r, a, account, "CREATE Work")
			r.Settle()
			r.Part()
			rig.RunCommands(r, a, account, "DELETE Work", `CREATE Work (USE (\Archive))`, "SETACL Work bob lr")
			rig.RunCommands(r, b, account, onB)
			r.Rejoin()
			r.Settle()
			for _, side := range []int{a, b} {
				owner, merged := rig.RunCommands(r, side, account), onB != "NOOP"
				got := owner.Ask("GETACL Work") + owner.Ask(`LIST "" Work`) + owner.Ask("STATUS Work (MESSAGES)")
				if strings.Contains(got, "bob lr") == merged || strings.Contains(got, "MESSAGES 1") != merged || !strings.Contains(got, `\Archive`) {
					r.T.Errorf("on side %d the folder is %q", side, got)
				}
			}
			rig.RunCommands(r, a, account, "SETACL Work bob lr")
			rig.RunCommands(r, b, "bob", "SELECT Shared/"+account+"/Work")
		})
	}
}

// Bug U3.
func TestAMergeKeepsTheSpecialUseAndShowsNoPrivateMailToTheTwinsGuests(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "one is private, and nothing was revoked", func(r *rig.Rig, account string) {
		r.Part()
		rig.RunCommands(r, a, account, "CREATE Pay", "DELETE Pay", `CREATE Pay (USE (\Archive))`, "SETACL Pay eve lr", "APPEND Pay {8+}\r\nsalaries")
		rig.RunCommands(r, b, account, "CREATE Pay", "SETACL Pay bob lr", "SETACL Pay eve lr")
		r.Rejoin()
		r.Settle()
		for side := range r.Sides {
			owner := rig.RunCommands(r, side, account)
			if got := owner.Ask("GETACL Pay") + owner.Ask(`LIST "" Pay`); strings.Contains(got, "bob") || !strings.Contains(got, `\Archive`) {
				r.T.Errorf("on side %d the folder is %q", side, got)
			}
		}
	})
}

// Bug Y3. A guard for the fix of U3: it passes on 101206c and on a right fix. When a folder is poured into its twin, its grants must
// not be made again as if they were new. They would then beat the twin's revocations, and a guest whom the owner has shut
// out would read the mail that was saved afterwards. A revocation beats a concurrent grant (shared-folders.md).
// Nor may they be carried in any other way, as the merge can be taken back.
func TestARevocationBeatsAGrantInAFolderThatIsPouredIntoItsTwin(t *testing.T) {
	t.Parallel()
	for name, onB := range map[string][]string{
		"the owner makes it again": {"DELETE Team/Work", "CREATE Team/Work"},
		"control: it is granted":   {"SETACL Team/Work bob lrs"},
	} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			rig.RunCommands(r, a, account, "CREATE Team", "SETACL Team bob lr", "CREATE Team/Work")
			r.Settle()
			r.Part()
			rig.RunCommands(r, b, account, onB...)
			rig.RunCommands(r, a, account, "DELETEACL Team/Work bob", "APPEND Team/Work {8+}\r\nsalaries")
			r.Rejoin()
			r.Settle()
			for side := range r.Sides {
				bob := rig.RunCommands(r, side, "bob")
				if got := bob.Ask("SELECT Shared/"+account+"/Team/Work") + bob.Ask("FETCH 1:* BODY.PEEK[]"); strings.Contains(got, "salaries") {
					r.T.Errorf("on side %d the guest reads mail that was saved after his rights were revoked", side)
				}
			}
		})
	}
}

// Bug Y3. A merge is taken back if one of the two turns out to have been renamed. Its guests must not keep rights to the other.
func TestAMergeThatIsTakenBackLeavesNoGuestInTheOtherFolder(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a cut in the catch-up", func(r *rig.Rig, account string) {
		rig.RunCommands(r, a, account, "CREATE Work")
		r.Settle()
		r.Part()
		rig.RunCommands(r, b, account, "DELETE Work", "CREATE Work", "SETACL Work bob lr")
		r.Must(r.Send(b, account, "the last of b's", 0))
		for i := range 1000 {
			r.Must(r.Send(a, account, fmt.Sprint("other mail ", i), 0))
		}
		rig.RunCommands(r, a, account, "APPEND Work {8+}\r\nsalaries")
		before, err := r.Sides[a].Usage(account)
		r.Must(err)

		r.Wire.Limit(16 << 10)
		r.Rejoin()
		r.Await("b's changes", func() bool {
			used, err := r.Sides[a].Usage(account)
			return err == nil && used.Messages > before.Messages
		})
		r.Part()
		rig.RunCommands(r, a, account, `LIST "" *`)
		rig.RunCommands(r, b, account, "RENAME Work Team")
		r.RejoinAtFullSpeed()
		r.Settle()
		for side := range r.Sides {
			if got := rig.RunCommands(r, side, account).Ask(`LIST "" *`); !strings.Contains(got, "Work") || !strings.Contains(got, "Team") {
				r.T.Fatalf("the story needs both folders: %q", got)
			}
			bob := rig.RunCommands(r, side, "bob")
			if got := bob.Ask("SELECT Shared/"+account+"/Work") + bob.Ask("FETCH 1:* BODY.PEEK[]"); strings.Contains(got, "salaries") {
				r.T.Errorf("on side %d the guest of Team reads Work, which was never shared", side)
			}
		}
	})
}

// Bug Z7. Guards for the fix of M6, F4 and S9. The first test PASSES without any fix and with a right one, and fails if Mirror revokes
// from everybody with a stamp of its own. That stamp and the old disk's know nothing of each other, so a restore takes
// away a right that the owner never took. The second FAILS without a fix, and also if the parcel merely carries what is revoked.

// restoreAfterAMove shares on the side that isn't home, before and after a backup. Then the account moves away and back, and b is restored.
func restoreAfterAMove(t *testing.T, before, after []mailbox.Rights) {
	rig.Story(t, func(r *rig.Rig) {
		const guest = "bob"
		account, ctx := rig.AccountAt(a), r.T.Context()
		r.Pair()
		share := func(each []mailbox.Rights) {
			h := r.Sides[b].Open(account)
			defer h.Close()
			for _, rights := range each {
				r.Must(h.SetRights(ctx, mailbox.Inbox, guest, mailbox.Exactly(rights)))
			}
			r.Settle()
			time.Sleep(5 * time.Second)
		}
		share(before)
		backup := r.Image(b, 100)
		share(after)

		var parcel *merge.Parcel
		r.Must(r.Sides[a].Survey(ctx, account, func(acc replica.Reader) { parcel, _ = acc.Pack(new(merge.Parcel)) }))
		r.Must(r.Sides[a].Install(ctx, account, func(acc replica.Installer) error { acc.Vacate(); return nil }))
		r.Must(r.Sides[a].Install(ctx, account, func(acc replica.Installer) error { return acc.Mirror(parcel) }))

		r.Restore(b, backup)
		r.Start(b)
		r.Settle()
		for side, s := range r.Sides {
			h := s.Visit(account, mailbox.Guest{Key: guest})
			if _, _, err := h.Select(ctx, mailbox.Inbox); err != nil {
				t.Errorf("side %d shuts the guest out: %v", side, err)
			}
			h.Close()
		}
	})
}

// Bug Z7.
func TestARestoreAfterAMoveTakesNoRightAway(t *testing.T) {
	t.Parallel()
	restoreAfterAMove(t, []mailbox.Rights{mailbox.MayList, mailbox.MayList | mailbox.MayRead}, nil)
}

// Bug Z7.
func TestARestoreAfterAMoveUndoesNoLaterGrant(t *testing.T) {
	t.Parallel()
	restoreAfterAMove(t, []mailbox.Rights{mailbox.MayList}, []mailbox.Rights{mailbox.MayList | mailbox.MayRead})
}
