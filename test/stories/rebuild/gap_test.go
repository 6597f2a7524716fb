package rebuild_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

func deleteDraft(r *rig.Rig, name string) {
	r.T.Helper()
	moveOrDelete(r, a, mailbox.Inbox, "", name)
	r.Settle()
}

func acknowledge(r *rig.Rig) {
	r.T.Helper()
	for _, s := range r.Sides {
		_, err := s.Acknowledge(r.T.Context(), "", false)
		r.Must(err)
	}
}

func TestALateDiskAddsItsMailAndRevivesNone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"a's disk", "b's disk", "b's machine"} {
		t.Run(how, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.SaveDraft(r, "deleted before the backup")
				oldest := r.Image(b, 100)
				deleteDraft(r, "deleted before the backup")
				rig.SaveDraft(r, "deleted after the gap")
				rig.SaveDraft(r, "in the backup")
				backup := r.Image(a, 100)
				rig.SaveDraft(r, "deleted before the gap")
				middle := r.Image(a, 100)
				deleteDraft(r, "deleted before the gap")
				rig.SaveDraft(r, "late")
				rig.SaveDraft(r, "late, and then deleted")
				r.Stop(a)
				r.Stop(b)
				right, again := [2]*vfs.MemFS{r.Image(a, 100), r.Image(b, 100)}, r.Image(b, 100)

				r.Restore(a, backup)
				r.Start(a)
				r.Restart(b, vfs.NewCrashableMem())
				r.Settle()
				rig.ExpectGaps(r, "after the restore", 1)
				acknowledge(r)
				deleteDraft(r, "deleted after the gap")
				rig.SaveDraft(r, "new")
				rig.PutBack(r, b, oldest)
				rig.ExpectDrafts(r, "after an earlier backup", "in the backup", "new")
				before, err := r.List(a, "u0")
				r.Must(err)

				if how == "b's machine" {
					successor := r.Sides[b].FS
					r.Restart(b, right[b])
					r.Await("the hand-over", func() bool {
						return r.Sides[b].Replaced() && r.Sides[b].Disk().Late == 0 && r.Sides[b].Status().Backlog.Changes == 0
					})
					time.Sleep(rig.Bound)
					r.Restart(b, successor)
					r.Settle()
				} else {
					side := int(how[0] - 'a')
					rig.PutBack(r, side, right[side])
				}
				rig.ExpectDrafts(r, "after the late disk", "in the backup", "late", "late, and then deleted", "new")

				deleteDraft(r, "late, and then deleted")
				rig.PutBack(r, a, middle)
				rig.PutBack(r, b, again)
				rig.ExpectDrafts(r, "after two more", "in the backup", "late", "new")
				rig.ExpectGaps(r, "at the end", 0)
				if after, err := r.List(a, "u0"); err != nil || after.Validity != before.Validity {
					t.Errorf("UIDVALIDITY has gone from %d to %d (%v)", before.Validity, after.Validity, err)
				}
			})
		})
	}
}

// Side b is lost while it rebuilds a, and its backup is put in after the salvage. That is needed only for the accounts that had not crossed.
func TestABackupRevivesNothingInAnAccountThatCameThroughTheGapWhole(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const accounts = 400
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		for i := range accounts {
			r.Must(r.Send(b, fmt.Sprint("m", i), fmt.Sprint(i), 10))
		}
		rig.SaveDraft(r, "kept")
		rig.SaveDraft(r, "deleted")
		backup := r.Image(b, 100)
		deleteDraft(r, "deleted")
		r.Wire.Limit(64 << 10)
		r.Restore(a, vfs.NewCrashableMem())
		r.Start(a)
		r.AwaitLink()
		rig.ExpectDrafts(r, "in the rebuild", "kept")
		r.Stop(b)
		r.Wire.Limit(0)
		time.Sleep(rig.Bound)
		r.Must(r.Sides[a].Resume())
		r.Restart(b, vfs.NewCrashableMem())
		r.Settle()
		rig.ExpectGaps(r, "after the salvage", 1)

		rig.PutBack(r, a, vfs.NewCrashableMem())
		rig.PutBack(r, b, backup)
		rig.ExpectDrafts(r, "after the backup", "kept")
		for i := range accounts {
			if len(r.ReadWhatIsLeft(a, fmt.Sprint("m", i)).Listed) != 1 {
				t.Fatalf("account %d lacks its mail", i)
			}
		}
	})
}

// Side b is put back to a snapshot with its witness, and rebuilds a. Nobody can know until b's right disk comes.
func TestADiskThatIsLaterThanASnapshotWhichPassedForSoundKeepsItsMail(t *testing.T) {
	t.Parallel()
	for _, rebuilds := range []int{1, 2} {
		t.Run(fmt.Sprint("a is rebuilt ", rebuilds, " times"), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.SaveDraft(r, "early")
				snapshot := r.Image(b, 100)
				rig.SaveDraft(r, "late")
				r.Stop(a)
				r.Stop(b)
				right := r.Sides[b].FS
				r.Restart(b, snapshot)
				for range rebuilds {
					rig.PutBack(r, a, vfs.NewCrashableMem())
				}
				rig.SaveDraft(r, "meanwhile")
				r.Restart(b, right)
				r.AwaitLink()
				r.Settle()
				rig.ExpectDrafts(r, "in the end", "early", "late", "meanwhile")
			})
		})
	}
}

// Bug O9. The pair has gone on from such a snapshot, and has had other losses, before either right disk comes.
func TestASnapshotThatPassedForSoundNeverCoversARightDisk(t *testing.T) {
	t.Parallel()
	restoreAlone := func(side int) func(*rig.Rig) {
		return func(r *rig.Rig) {
			backup := r.Image(side, 100)
			r.Stop(a)
			r.Stop(b)
			r.Restore(1-side, vfs.NewCrashableMem())
			r.Start(1 - side)
			rig.PutBack(r, side, backup)
		}
	}
	for loss, lose := range map[string]func(*rig.Rig){
		"b's disk is replaced":    func(r *rig.Rig) { rig.PutBack(r, b, vfs.NewCrashableMem()) },
		"only a's backup is left": restoreAlone(a),
		"only b's backup is left": restoreAlone(b),
	} {
		for side := range 2 {
			for _, restarted := range []bool{false, true} {
				t.Run(fmt.Sprint(loss, ", side ", side, " comes, restarted=", restarted), func(t *testing.T) {
					rig.Story(t, func(r *rig.Rig) {
						r.Pair()
						rig.SaveDraft(r, "early")
						snapshot := r.Image(b, 100)
						if restarted {
							r.Restart(b, r.Sides[b].FS)
							r.Settle()
						}
						rig.SaveDraft(r, "late")
						r.Stop(a)
						r.Stop(b)
						right := r.Image(side, 100)
						r.Restart(b, snapshot)
						rig.PutBack(r, a, vfs.NewCrashableMem())
						rig.SaveDraft(r, "meanwhile")
						lose(r)
						rig.PutBack(r, side, right)
						rig.ExpectDrafts(r, "in the end", "early", "late", "meanwhile")
					})
				})
			}
		}
	}
}

// Bug O9. Each start of a server that can't stay up ends an epoch. Those must not crowd out the ends that give the snapshot away.
func TestASnapshotThatHasStartedManyTimesCoversNoRightDisk(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for side := range 2 {
		t.Run(fmt.Sprint("side ", side, " comes"), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.SaveDraft(r, "early")
				snapshot := r.Image(b, 100)
				rig.SaveDraft(r, "late")
				r.Stop(a)
				r.Stop(b)
				right := r.Image(side, 100)
				for range 300 {
					r.Restart(b, snapshot)
				}
				rig.PutBack(r, a, vfs.NewCrashableMem())
				rig.SaveDraft(r, "meanwhile")
				rig.PutBack(r, b, vfs.NewCrashableMem())
				rig.PutBack(r, side, right)
				rig.ExpectDrafts(r, "in the end", "early", "late", "meanwhile")
			})
		})
	}
}

// Bug O9. Snapshots of both machines from one moment agree with each other, so nobody is old at their meeting.
func TestTwoSnapshotsAndThenANewDiskCoverNoRightDisk(t *testing.T) {
	t.Parallel()
	for side := range 2 {
		for _, replaced := range [][]int{{a}, {b}, {a, b}, {b, a}} {
			t.Run(fmt.Sprint("new disks on ", replaced, ", side ", side, " comes"), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					r.Pair()
					rig.SaveDraft(r, "early")
					ofA, ofB := r.Image(a, 100), r.Image(b, 100)
					rig.SaveDraft(r, "late")
					r.Stop(a)
					r.Stop(b)
					right := r.Image(side, 100)
					r.Restart(a, ofA)
					r.Restart(b, ofB)
					r.Settle()
					rig.SaveDraft(r, "meanwhile")
					for _, lost := range replaced {
						rig.PutBack(r, lost, vfs.NewCrashableMem())
					}
					rig.PutBack(r, side, right)
					rig.ExpectDrafts(r, "in the end", "early", "late", "meanwhile")
				})
			})
		}
	}
}

// Bug O9. The ends that give the snapshots away must outlast any number of later ones, or the right disk passes for a mere old one.
func TestSnapshotsFromManyStartsAndRebuildsAgoCoverNoRightDisk(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	startOften := func(r *rig.Rig, side int) {
		for range 70 {
			r.Restart(side, r.Sides[side].FS)
		}
		r.AwaitLink()
		r.Settle()
	}
	for name, goOn := range map[string]func(*rig.Rig){
		"the peer's ends": func(r *rig.Rig) {
			startOften(r, b)
			rig.PutBack(r, b, vfs.NewCrashableMem())
		},
		"the pair's ends": func(r *rig.Rig) {
			for range 6 {
				rig.PutBack(r, b, vfs.NewCrashableMem())
				startOften(r, b)
			}
			rig.PutBack(r, b, vfs.NewCrashableMem())
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.SaveDraft(r, "early")
				ofA, ofB := r.Image(a, 100), r.Image(b, 100)
				rig.SaveDraft(r, "late")
				r.Stop(a)
				r.Stop(b)
				right := r.Image(a, 100)
				r.Restart(a, ofA)
				r.Restart(b, ofB)
				r.Settle()
				rig.SaveDraft(r, "meanwhile")
				goOn(r)
				rig.PutBack(r, a, right)
				rig.ExpectDrafts(r, "in the end", "early", "late", "meanwhile")
			})
		})
	}
}

// Bug O9. Side b's backup knew less of a than a's own did. That must not make a disk from between them look later than all that the pair has had.
func TestADiskThatOneGapCoveredRevivesNothingAfterTheNext(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		restoreBoth := func(ofA, ofB *vfs.MemFS) {
			r.Stop(b)
			r.Restore(a, ofA)
			r.Start(a)
			rig.PutBack(r, b, ofB)
		}
		r.Pair()
		rig.SaveDraft(r, "kept")
		oldest := r.Image(b, 100)
		rig.SaveDraft(r, "deleted")
		between := r.Image(b, 100)
		deleteDraft(r, "deleted")
		time.Sleep(rig.Bound)
		latest := r.Image(a, 100)
		rig.SaveDraft(r, "lost")
		restoreBoth(latest, oldest)
		ofA, ofB := r.Image(a, 100), r.Image(b, 100)
		rig.SaveDraft(r, "lost too")
		restoreBoth(ofA, ofB)
		rig.ExpectGaps(r, "after two restores", 2)
		rig.PutBack(r, b, between)
		rig.ExpectDrafts(r, "in the end", "kept")
	})
}

// loseAllBut leaves the pair with one backup of a's, and returns b's disk.
func loseAllBut(r *rig.Rig, backup *vfs.MemFS) (right *vfs.MemFS) {
	r.Stop(a)
	r.Stop(b)
	right = r.Image(b, 100)
	r.Restore(a, backup)
	r.Start(a)
	rig.PutBack(r, b, vfs.NewCrashableMem())
	return right
}

func TestALateDiskKnowsOfTheMovesSinceTheBackup(t *testing.T) {
	t.Parallel()
	account := rig.AccountAt(a)
	for _, vacated := range []bool{false, true} {
		t.Run(fmt.Sprint("the account has come, vacated in the backup=", vacated), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				old := rig.StartOldPair(r)
				if vacated {
					r.Must(r.Sides[a].Install(r.T.Context(), account, rig.VacateAccount))
				}
				backup := r.Image(a, 100)
				rig.MoveAccount(old, r, account)
				r.Must(r.Send(b, account, "new mail", 100))
				r.Settle()
				rig.PutBack(r, b, loseAllBut(r, backup))
				rig.ExpectMessages(r, "with the late disk", account, rig.MovedMessages+1)
			})
		})
	}
	t.Run("the account has left", func(t *testing.T) {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.Must(r.Send(b, account, "moved", 100))
			r.Settle()
			backup := r.Image(a, 100)
			r.Must(r.Sides[a].Install(r.T.Context(), account, rig.VacateAccount))
			r.Settle()
			rig.PutBack(r, b, loseAllBut(r, backup))
			for side, s := range r.Sides {
				r.Must(s.Peek(account, func(l *ledger.Ledger) {
					if acc := (merge.Account{Ledger: l}); !acc.Vacated() {
						r.T.Errorf("side %d would serve its %d messages", side, l.Messages)
					}
				}))
			}
		})
	})
}

// Bug O1. The machine is told that its mail has been taken over as soon as one disk has it.
func TestAReplacedMachineHandsOverAgainWhatOnlyALostDiskHadTaken(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		r.Must(r.Send(b, "u0", "only on the old machine", 100))
		old := r.Image(b, 100)
		r.Restart(b, vfs.NewCrashableMem())
		r.Wire.Repair()
		r.Settle()
		successor := r.Sides[b].FS
		handOver := func() {
			r.Restart(b, old)
			time.Sleep(time.Minute)
		}
		handOver()
		r.Restore(a, vfs.NewCrashableMem())
		r.Restart(b, successor)
		r.Start(a)
		r.Settle()
		if handOver(); !hasMail(r, a, "only on the old machine") {
			t.Error("the pair lacks mail that the replaced machine still has")
		}
	})
}

// Bug O1. Whether or not the successor had the mail when the host's disk was lost, the machine adds just what the pair never dealt with.
func TestAHandOverAfterALostDiskRevivesAndDoublesNothing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, how := range []string{"passed on", "not passed on", "not passed on, and reinstated"} {
		t.Run(how, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Part()
				h := r.Sides[b].Open("u0")
				for _, name := range []string{"deleted", "kept"} {
					body, err := r.Sides[b].Receive(r.T.Context(), strings.NewReader(name+"\n"))
					r.Must(err)
					_, err = h.Append(r.T.Context(), mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body})
					body.Release()
					r.Must(err)
				}
				h.Close()
				old := r.Image(b, 100)
				r.Restart(b, vfs.NewCrashableMem())
				r.Wire.Repair()
				r.Settle()
				successor := r.Sides[b].FS
				handOver := func() {
					r.Restart(b, old)
					time.Sleep(time.Minute)
				}
				replaceHost := func() {
					r.Restore(a, vfs.NewCrashableMem())
					r.Restart(b, successor)
					r.Start(a)
					r.Settle()
				}
				handOver()
				if how == "passed on" {
					r.Restart(b, successor)
					r.Settle()
					deleteDraft(r, "deleted")
				}
				replaceHost()
				if how == "not passed on, and reinstated" {
					r.Stop(a)
					r.Restart(b, old)
					r.Must(r.Sides[b].Reinstate())
					r.Start(a)
					r.AwaitLink()
					r.Settle()
					rig.ExpectDrafts(r, "in the end", "deleted", "kept")
					return
				}
				handOver()
				r.Restart(b, successor)
				r.Settle()
				if how != "passed on" {
					rig.ExpectDrafts(r, "after the second hand-over", "deleted", "kept")
					deleteDraft(r, "deleted")
				}
				replaceHost()
				handOver()
				r.Restart(b, successor)
				r.Settle()
				rig.ExpectDrafts(r, "in the end", "kept")
			})
		})
	}
}

// Side b's machine had no reason to think that its peer lacked anything.
func TestAReplacedMachineBringsBackBodiesThatThePairHasLostSince(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "large", 100<<10))
		r.Settle()
		r.Stop(b)
		old := r.Sides[b].FS
		r.Stop(a)
		for _, file := range r.Files(r.Sides[a].FS, "/data/bodies/*"+rig.Bodies) {
			r.Spoil(r.Sides[a].FS, file, nil)
		}
		r.Restart(a, r.Sides[a].FS)
		r.Restart(b, vfs.NewCrashableMem())
		r.Await("the loss", func() bool { return r.Sides[a].Status().Losses.Lost == 1 })

		r.Restart(b, old)
		r.Await("the hand-over", func() bool {
			s := r.Sides[b].Status()
			return r.Sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
		})
		r.Stop(b)
		r.Await("the mail", func() bool { return r.Sides[a].Status().Losses.Lost == 0 && hasMail(r, a, "large") })
	})
}

func TestAGapKeepsBodiesUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		r.Pair()
		r.Must(r.Send(a, "u0", "large", 100<<10))
		r.Settle()
		rig.RecoverSide(r, a)
		r.Settle()
		rig.ExpectGaps(r, "after a recovery beside a sound peer", 0)

		r.Part()
		rig.RecoverSide(r, a)
		rig.RecoverSide(r, b)
		r.Rejoin()
		r.Settle()
		r.Must(r.Mark(a, "u0", "large", mailbox.Deleted))
		rig.PutBack(r, a, vfs.NewCrashableMem())
		r.Restart(b, r.Image(b, 0))
		r.Settle()
		time.Sleep(5 * time.Minute)
		if rig.ExpectGaps(r, "after a rebuild and a power cut", 1); r.Sides[b].Status().Bodies.Bytes < 100<<10 {
			t.Error("a body was collected")
		}
		if _, err := r.Sides[b].Acknowledge(r.T.Context(), "u0", false); err != nil || len(r.Sides[b].Gaps()) != 1 {
			t.Errorf("giving up one account's mail has closed the gap (%v)", err)
		}

		r.Part()
		_, err := r.Sides[a].Acknowledge(r.T.Context(), "", true)
		r.Must(err)
		r.Rejoin()
		rig.ExpectGaps(r, "after the next meeting", 0)
		r.AwaitSpace(b)
	})
}

// The rebuild is cut at each moment, and the side is resumed. It has all that its backup had, and a peer that comes back takes none of that.
func TestDoubtedMailIsKeptButRevivesNothingOnASoundPeer(t *testing.T) {
	t.Parallel()
	for cut := 0 * time.Millisecond; cut < 1500*time.Millisecond; cut += 150 * time.Millisecond {
		t.Run(fmt.Sprint("cut after ", cut), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.SaveDraft(r, "kept")
				rig.SaveDraft(r, "deleted")
				backup := r.Image(b, 100)
				deleteDraft(r, "deleted")
				r.Wire.Cut()
				r.Restore(b, backup)
				r.Start(b)
				r.Wire.Limit(4 << 10)
				r.Rejoin()
				time.Sleep(cut)
				r.Part()
				time.Sleep(rig.Bound)
				r.Must(r.Sides[b].Resume())
				if !hasMail(r, b, "kept") {
					t.Error("the resumed side lacks mail that its backup had")
				}
				r.RejoinAtFullSpeed()
				r.Settle()
				rig.ExpectDrafts(r, "with the peer back", "kept")
				rig.ExpectGaps(r, "with the peer back", 0)
			})
		})
	}
}

func TestTheRealDiskCanBeMountedAfterResumeWithNoWitness(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		rig.SaveDraft(r, "kept")
		r.Stop(a)
		r.Stop(b)
		disk := r.Image(a, 100)
		r.Restart(a, vfs.NewCrashableMem())
		r.Must(r.Sides[a].Resume())
		r.Restore(a, disk)
		r.Start(a)
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		rig.ExpectDrafts(r, "in the end", "kept")
	})
}

// Bug O9.
func TestDeletedMailThatTwoOlderCopiesBroughtBackGoesWithTheRightDisks(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		rig.SaveDraft(r, "deleted")
		older := [2]*vfs.MemFS{r.Image(a, 100), r.Image(b, 100)}
		deleteDraft(r, "deleted")
		r.Stop(a)
		r.Stop(b)
		right := [2]*vfs.MemFS{r.Image(a, 100), r.Image(b, 100)}
		for side := range r.Sides {
			r.Restore(side, older[side])
		}
		r.Pair()
		for side := range r.Sides {
			rig.PutBack(r, side, right[side])
		}
		rig.ExpectDrafts(r, "on the right disks")
		rig.ExpectGaps(r, "on the right disks", 1)
	})
}

// The only backup that went into the salvage is from before the message, and the right disk, which comes last, has forgotten it.
func TestDeletedMailThatALaterBackupBroughtBackGoesWithTheRightDisk(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		oldest := r.Image(a, 100)
		rig.SaveDraft(r, "deleted")
		later := r.Image(a, 100)
		deleteDraft(r, "deleted")
		right := loseAllBut(r, oldest)
		rig.PutBack(r, a, later)
		rig.PutBack(r, b, right)
		rig.ExpectDrafts(r, "after a later backup, and then a right disk")
	})
}
