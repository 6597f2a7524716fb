package durability_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

const copyParts, copyPart = 4, 3

// beginCopy gives an account some mail, and adds all of it to a COPY on side a, into an account's Trash.
func beginCopy(r *rig.Rig, from, to string) backend.Copier {
	for i := range copyParts * copyPart {
		r.Must(r.Send(a, from, fmt.Sprint("original ", i), 1000))
	}
	v, err := r.Look(a, from)
	r.Must(err)
	source := r.Sides[a].Open(from)
	r.T.Cleanup(source.Close)
	target := source
	if to != from {
		target = r.Sides[a].Open(to)
		r.T.Cleanup(target.Close)
	}
	copier := source.BeginCopy(v.Ref, backend.Destination{Account: target, Name: "Trash", Watcher: func([]mailbox.Deed) {}})
	for part := range slices.Chunk(v.Listed, copyPart) {
		var uids []mailbox.UID
		for _, m := range part {
			uids = append(uids, m.UID)
		}
		r.Must(copier.Add(r.T.Context(), uids))
	}
	return copier
}

func file(r *rig.Rig, copier backend.Copier, parts int) {
	for range parts {
		_, _, err := copier.File(r.T.Context())
		r.Must(err)
	}
}

func wantUsage(r *rig.Rig, account string, want int) {
	r.T.Helper()
	h := r.Sides[a].Open(account)
	defer h.Close()
	if used, err := h.Usage(r.T.Context()); err != nil || used.Messages != int64(want) {
		r.T.Errorf("%d messages count against the quota, want %d, with error %v", used.Messages, want, err)
	}
}

func TestACrashLeavesAllOfALargeCopyOrNone(t *testing.T) {
	t.Parallel()
	for _, to := range []string{rig.AccountAt(a), rig.AccountAt(b)} {
		for filed := range copyParts {
			for _, linked := range []bool{true, false} {
				t.Run(fmt.Sprintf("to %s, after %d parts, linked %v", to, filed, linked), func(t *testing.T) {
					rig.Story(t, func(r *rig.Rig) {
						r.Pair()
						file(r, beginCopy(r, rig.AccountAt(a), to), filed)
						r.Must(r.Send(a, "other", "a sync", 10))
						if !linked {
							r.Wire.Cut()
						}
						r.Sides[a].Dead.Store(true)
						r.Unplug(a)
						r.Restart(a, r.Image(a, 0))

						want := min(filed, 1) * copyParts * copyPart
						if !linked { // otherwise only the catch-up can have finished it
							r.WantCopies(a, to, want)
							r.Wire.Repair()
						}
						r.Settle()
						r.Part()
						r.WantCopies(b, to, want)
						r.WantCopies(a, to, want)
						r.Rejoin()
						r.Converge()
					})
				})
			}
		}
	}
}

func TestALargeCopyThatItsClientLeavesIsFinishedOrDropped(t *testing.T) {
	for filed := range 2 {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			copier, all := beginCopy(r, "ann", "ann"), copyParts*copyPart
			r.WantCopies(b, "ann", 0)
			wantUsage(r, "ann", 2*all)
			file(r, copier, filed)
			if committed := copier.Close(); committed != (filed > 0) {
				r.T.Errorf("after %d parts, committed is %v", filed, committed)
			}
			r.WantCopies(a, "ann", filed*all)
			r.Settle()
			wantUsage(r, "ann", all+filed*all)
			r.Converge()
		})
	}
}

func TestALargeCopyKeepsTheBodiesOfOriginalsThatAreDeletedMeanwhile(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		r.Pair()
		copier := beginCopy(r, "ann", "ann")
		r.Must(r.Mark(a, "ann", "original", mailbox.Deleted))
		for _, s := range r.Sides {
			s.Collect()
		}
		time.Sleep(time.Minute)
		r.Await("collection", func() bool { return r.Sides[b].Status().Bodies.Reclaimed > 0 })
		file(r, copier, copyParts)
		r.Settle()
		r.Part()
		r.WantCopies(a, "ann", copyParts*copyPart)
		r.WantCopies(b, "ann", copyParts*copyPart)
	})
}

// Its copies may have been made and deleted since.
func TestAnOldDiskDropsTheCopyThatItWasMaking(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		copier := beginCopy(r, "ann", "ann")
		file(r, copier, 1)
		backup := r.Image(a, 0)
		file(r, copier, copyParts-1)
		h := r.Sides[a].Open("ann")
		status, index, err := h.Select(r.T.Context(), "Trash")
		r.Must(err)
		r.Must(h.Remove(r.T.Context(), status.Ref, []mailbox.UID{mailbox.UID(index.All.Maximum())}))
		h.Close()
		r.Settle()

		r.Restore(a, backup)
		r.Start(a)
		r.Settle()
		r.WantCopies(a, "ann", copyParts*copyPart-1)
		wantUsage(r, "ann", 2*copyParts*copyPart-1)
	})
}

// Bug U5. A large DELETE first empties its folder in parts, by the folder's identity, and only then deletes it by name. If another session
// renames the folder or its parent meanwhile, the RENAME gets OK, and the DELETE goes on to destroy all that the renamed folder holds.
// It then says that there is no such folder. No order of the two commands gives those answers and loses the mail.
func TestALargeDeleteStopsOnceItsFolderHasBeenRenamed(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, copies := range []int{6, 13} { // the first is the control, and takes one step
		rig.AtEachHome(t, fmt.Sprint(2<<copies, " messages"), func(r *rig.Rig, account string) {
			r.Multiply(account, copies)
			deleting, renaming := r.Login(account), r.Login(account)
			r.Must(errors.Join(deleting.Do("CREATE Old"), deleting.Do("SELECT Trash"), deleting.Do("MOVE 1:* Old"), deleting.Do("SELECT INBOX")))
			r.Settle()
			r.Wire.SetRoundTrip(20 * time.Millisecond)

			deleted := make(chan string)
			go func() { deleted <- deleting.Ask("DELETE Old") }()
			time.Sleep(5 * time.Millisecond)
			if renaming.Do("RENAME Old Kept") != nil {
				<-deleted
				return // it came too late, and was told so
			}
			saved := renaming.Ask("STATUS Kept (MESSAGES)")
			answer := <-deleted
			if strings.Contains(renaming.Ask("STATUS Kept (MESSAGES)"), "MESSAGES 0") && !strings.Contains(saved, "MESSAGES 0") {
				r.T.Errorf("after RENAME's OK the folder was %q. It is now empty, and the DELETE got %q", saved, answer)
			}
		})
	}
}

// cutAtEachStage times a join, and then tells its story again with the link cut at each quarter of that.
func cutAtEachStage(t *testing.T, before, afterCut func(*rig.Rig)) {
	const stages = 4
	begin := func(r *rig.Rig) {
		before(r)
		r.Wire.SetRoundTrip(2 * time.Millisecond)
		r.Wire.Limit(4 << 20) // so that parts arrive one by one
		r.Rejoin()
	}
	var whole time.Duration
	rig.Story(t, func(r *rig.Rig) {
		begin(r)
		r.Await("the join", func() bool { return r.Sides[a].Status().Current })
		whole = time.Since(r.Sides[a].Status().Since)
	})
	for stage := range time.Duration(stages - 1) {
		t.Run(fmt.Sprint("stage ", int(stage)), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				begin(r)
				time.Sleep(time.Until(r.Sides[a].Status().Since.Add(whole * (stage + 1) / stages)))
				r.Wire.Cut()
				afterCut(r)
			})
		})
	}
}

func TestACutBetweenTwoPartsLosesAndRenumbersNothing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const messages = 2000 // on a short link, that takes five verdicts, or one of four parts
	for i := range 8 {
		home, reader, servedApart := i%2, i/2%2, i/4 == 1
		t.Run(fmt.Sprint("home ", home, ", reader ", reader, ", b has served: ", servedApart), func(t *testing.T) {
			t.Parallel()
			account := rig.AccountAt(home)
			cutAtEachStage(t, func(r *rig.Rig) {
				rig.Stock(r)
				if r.DeliverApart(a, account, messages); servedApart {
					r.Must(r.Mark(b, account, "old 0", mailbox.Deleted))
				}
			}, func(r *rig.Rig) {
				newUIDs := 0
				r.Must(r.Sides[a].Peek(account, func(l *ledger.Ledger) {
					if servedApart && reader == a && l.Absorbed == 0 {
						newUIDs = 1 // the cut came before a heard what b has shown, so both serve in one partition
					}
				}))
				if v := r.ReadWhatIsLeft(reader, account); reader == a && len(v.Listed) < messages {
					r.T.Errorf("a side that is alone shows %d of the messages that it holds", len(v.Listed))
				}
				r.Wire.Repair()
				r.ConvergeWithin(newUIDs)
			})
		})
	}
}

// Home numbered it alone, and nobody has looked since it was deleted. Its body never crosses.
func TestACutBetweenTwoPartsShowsNoMailThatWasDeletedApart(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const messages = 2000
		account := rig.AccountAt(a)
		rig.Stock(r)
		r.DeliverApart(a, account, messages)
		r.Must(r.Send(a, account, "doomed", 10))
		r.Must(r.Mark(a, account, "doomed", mailbox.Deleted))
		r.Wire.SetRoundTrip(2 * time.Millisecond)
		r.Wire.Repair()
		for numbered := 0; numbered < messages/8; time.Sleep(time.Millisecond / 2) {
			r.Must(r.Sides[b].Peek(account, func(l *ledger.Ledger) { numbered = int(l.Folder(mailbox.InboxID).Messages) }))
		}
		r.Wire.Cut()
		// Facts go first, so other bodies may be missing too. Reading would withdraw them all, and that one with them.
		v, err := r.List(b, account)
		if shown := slices.ContainsFunc(v.Listed, func(m rig.Shown) bool { return rig.NameOf(m.Text) == "doomed" }); err != nil || shown {
			t.Errorf("the deleted message is shown: %v (%v)", shown, err)
		}
		r.ReadWhatIsLeft(b, account)
		r.Wire.Repair()
		r.Converge()
	})
}

// Each side has shown more than one part holds, so the report is as long as the verdict.
func TestACutInALongReportOrVerdictPromotesMailOnce(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	account := rig.AccountAt(a)
	cutAtEachStage(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		for side := range r.Sides {
			for i := range 1100 {
				r.Must(r.Send(side, account, fmt.Sprint(side, " kept ", i), 10))
			}
			r.Must(r.Read(side, account))
		}
	}, func(r *rig.Rig) {
		r.Wire.Repair()
		r.ConvergeWithin(1)
	})
}
