package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// saveDraft appends to u0's inbox. Unlike a delivery's, the tombstone of such a message is pruned at once.
func saveDraft(r *rig, name string) {
	r.t.Helper()
	body, err := r.sides[a].Receive(r.t.Context(), strings.NewReader(name+"\n"))
	r.must(err)
	defer body.Release()
	h := r.sides[a].Open("u0")
	defer h.Close()
	_, err = h.Append(r.t.Context(), mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body})
	r.must(err)
	r.settle()
}

func deleteDraft(r *rig, name string) {
	r.t.Helper()
	moveOrDelete(r, a, mailbox.Inbox, "", name)
	r.settle()
}

func expectDrafts(r *rig, when string, want ...string) {
	r.t.Helper()
	for side := range r.sides {
		_, messages, err := inbox(r.t.Context(), r.sides[side].Node, "u0")
		r.must(err)
		var got []string
		for _, m := range messages {
			got = append(got, nameOf(m.text))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			r.t.Errorf("%s, side %d has %q, want %q", when, side, got, want)
		}
	}
}

func putBack(r *rig, side int, disk *vfs.MemFS) {
	r.t.Helper()
	r.restore(side, disk)
	r.start(side)
	r.awaitLink()
	r.settle()
}

func expectGaps(r *rig, when string, want int) {
	r.t.Helper()
	for side, s := range r.sides {
		if gaps := s.Gaps(); len(gaps) != want {
			r.t.Errorf("%s, side %d knows of the gaps %v, want %d", when, side, gaps, want)
		}
	}
}

func acknowledge(r *rig) {
	r.t.Helper()
	for _, s := range r.sides {
		_, err := s.Acknowledge(r.t.Context(), "", false)
		r.must(err)
	}
}

func TestALateDiskAddsItsMailAndRevivesNone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"a's disk", "b's disk", "b's machine"} {
		t.Run(how, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				saveDraft(r, "deleted before the backup")
				oldest := r.image(b, 100)
				deleteDraft(r, "deleted before the backup")
				saveDraft(r, "deleted after the gap")
				saveDraft(r, "in the backup")
				backup := r.image(a, 100)
				saveDraft(r, "deleted before the gap")
				middle := r.image(a, 100)
				deleteDraft(r, "deleted before the gap")
				saveDraft(r, "late")
				saveDraft(r, "late, and then deleted")
				r.stop(a)
				r.stop(b)
				right, again := [2]*vfs.MemFS{r.image(a, 100), r.image(b, 100)}, r.image(b, 100)

				r.restore(a, backup)
				r.start(a)
				r.restart(b, vfs.NewCrashableMem())
				r.settle()
				expectGaps(r, "after the restore", 1)
				acknowledge(r)
				deleteDraft(r, "deleted after the gap")
				saveDraft(r, "new")
				putBack(r, b, oldest)
				expectDrafts(r, "after an earlier backup", "in the backup", "new")
				before, err := r.list(a, "u0")
				r.must(err)

				if how == "b's machine" {
					successor := r.sides[b].disk
					r.restart(b, right[b])
					r.await("the hand-over", func() bool {
						return r.sides[b].Replaced() && r.sides[b].Disk().Late == 0 && r.sides[b].Status().Backlog.Changes == 0
					})
					time.Sleep(bound)
					r.restart(b, successor)
					r.settle()
				} else {
					side := int(how[0] - 'a')
					putBack(r, side, right[side])
				}
				expectDrafts(r, "after the late disk", "in the backup", "late", "late, and then deleted", "new")

				deleteDraft(r, "late, and then deleted")
				putBack(r, a, middle)
				putBack(r, b, again)
				expectDrafts(r, "after two more", "in the backup", "late", "new")
				expectGaps(r, "at the end", 0)
				if after, err := r.list(a, "u0"); err != nil || after.Validity != before.Validity {
					t.Errorf("UIDVALIDITY has gone from %d to %d (%v)", before.Validity, after.Validity, err)
				}
			})
		})
	}
}

// Side b is lost while it rebuilds a, and its backup is put in after the salvage. That is needed only for the accounts that had not crossed.
func TestABackupRevivesNothingInAnAccountThatCameThroughTheGapWhole(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const accounts = 400
	story(t, func(r *rig) {
		r.pair()
		for i := range accounts {
			r.must(r.send(b, fmt.Sprint("m", i), fmt.Sprint(i), 10))
		}
		saveDraft(r, "kept")
		saveDraft(r, "deleted")
		backup := r.image(b, 100)
		deleteDraft(r, "deleted")
		r.wire.limit(64 << 10)
		r.restore(a, vfs.NewCrashableMem())
		r.start(a)
		r.awaitLink()
		expectDrafts(r, "in the rebuild", "kept")
		r.stop(b)
		r.wire.limit(0)
		time.Sleep(bound)
		r.must(r.sides[a].Resume())
		r.restart(b, vfs.NewCrashableMem())
		r.settle()
		expectGaps(r, "after the salvage", 1)

		putBack(r, a, vfs.NewCrashableMem())
		putBack(r, b, backup)
		expectDrafts(r, "after the backup", "kept")
		for i := range accounts {
			if len(r.readWhatIsLeft(a, fmt.Sprint("m", i)).messages) != 1 {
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
			story(t, func(r *rig) {
				r.pair()
				saveDraft(r, "early")
				snapshot := r.image(b, 100)
				saveDraft(r, "late")
				r.stop(a)
				r.stop(b)
				right := r.sides[b].disk
				r.restart(b, snapshot)
				for range rebuilds {
					putBack(r, a, vfs.NewCrashableMem())
				}
				saveDraft(r, "meanwhile")
				r.restart(b, right)
				r.awaitLink()
				r.settle()
				expectDrafts(r, "in the end", "early", "late", "meanwhile")
			})
		})
	}
}

// The pair has gone on from such a snapshot, and has had other losses, before either right disk comes.
func TestBugO9ASnapshotThatPassedForSoundNeverCoversARightDisk(t *testing.T) {
	t.Parallel()
	restoreAlone := func(side int) func(*rig) {
		return func(r *rig) {
			backup := r.image(side, 100)
			r.stop(a)
			r.stop(b)
			r.restore(1-side, vfs.NewCrashableMem())
			r.start(1 - side)
			putBack(r, side, backup)
		}
	}
	for loss, lose := range map[string]func(*rig){
		"b's disk is replaced":    func(r *rig) { putBack(r, b, vfs.NewCrashableMem()) },
		"only a's backup is left": restoreAlone(a),
		"only b's backup is left": restoreAlone(b),
	} {
		for side := range 2 {
			for _, restarted := range []bool{false, true} {
				t.Run(fmt.Sprint(loss, ", side ", side, " comes, restarted=", restarted), func(t *testing.T) {
					story(t, func(r *rig) {
						r.pair()
						saveDraft(r, "early")
						snapshot := r.image(b, 100)
						if restarted {
							r.restart(b, r.sides[b].disk)
							r.settle()
						}
						saveDraft(r, "late")
						r.stop(a)
						r.stop(b)
						right := r.image(side, 100)
						r.restart(b, snapshot)
						putBack(r, a, vfs.NewCrashableMem())
						saveDraft(r, "meanwhile")
						lose(r)
						putBack(r, side, right)
						expectDrafts(r, "in the end", "early", "late", "meanwhile")
					})
				})
			}
		}
	}
}

// Each start of a server that can't stay up ends an epoch. Those must not crowd out the ends that give the snapshot away.
func TestBugO9ASnapshotThatHasStartedManyTimesCoversNoRightDisk(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for side := range 2 {
		t.Run(fmt.Sprint("side ", side, " comes"), func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				saveDraft(r, "early")
				snapshot := r.image(b, 100)
				saveDraft(r, "late")
				r.stop(a)
				r.stop(b)
				right := r.image(side, 100)
				for range 300 {
					r.restart(b, snapshot)
				}
				putBack(r, a, vfs.NewCrashableMem())
				saveDraft(r, "meanwhile")
				putBack(r, b, vfs.NewCrashableMem())
				putBack(r, side, right)
				expectDrafts(r, "in the end", "early", "late", "meanwhile")
			})
		})
	}
}

// Snapshots of both machines from one moment agree with each other, so nobody is old at their meeting.
func TestBugO9TwoSnapshotsAndThenANewDiskCoverNoRightDisk(t *testing.T) {
	t.Parallel()
	for side := range 2 {
		for _, replaced := range [][]int{{a}, {b}, {a, b}, {b, a}} {
			t.Run(fmt.Sprint("new disks on ", replaced, ", side ", side, " comes"), func(t *testing.T) {
				story(t, func(r *rig) {
					r.pair()
					saveDraft(r, "early")
					ofA, ofB := r.image(a, 100), r.image(b, 100)
					saveDraft(r, "late")
					r.stop(a)
					r.stop(b)
					right := r.image(side, 100)
					r.restart(a, ofA)
					r.restart(b, ofB)
					r.settle()
					saveDraft(r, "meanwhile")
					for _, lost := range replaced {
						putBack(r, lost, vfs.NewCrashableMem())
					}
					putBack(r, side, right)
					expectDrafts(r, "in the end", "early", "late", "meanwhile")
				})
			})
		}
	}
}

// The ends that give the snapshots away must outlast any number of later ones, or the right disk passes for a mere old one.
func TestBugO9SnapshotsFromManyStartsAndRebuildsAgoCoverNoRightDisk(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	startOften := func(r *rig, side int) {
		for range 70 {
			r.restart(side, r.sides[side].disk)
		}
		r.awaitLink()
		r.settle()
	}
	for name, goOn := range map[string]func(*rig){
		"the peer's ends": func(r *rig) {
			startOften(r, b)
			putBack(r, b, vfs.NewCrashableMem())
		},
		"the pair's ends": func(r *rig) {
			for range 6 {
				putBack(r, b, vfs.NewCrashableMem())
				startOften(r, b)
			}
			putBack(r, b, vfs.NewCrashableMem())
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				saveDraft(r, "early")
				ofA, ofB := r.image(a, 100), r.image(b, 100)
				saveDraft(r, "late")
				r.stop(a)
				r.stop(b)
				right := r.image(a, 100)
				r.restart(a, ofA)
				r.restart(b, ofB)
				r.settle()
				saveDraft(r, "meanwhile")
				goOn(r)
				putBack(r, a, right)
				expectDrafts(r, "in the end", "early", "late", "meanwhile")
			})
		})
	}
}

// Side b's backup knew less of a than a's own did. That must not make a disk from between them look later than all that the pair has had.
func TestBugO9ADiskThatOneGapCoveredRevivesNothingAfterTheNext(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		restoreBoth := func(ofA, ofB *vfs.MemFS) {
			r.stop(b)
			r.restore(a, ofA)
			r.start(a)
			putBack(r, b, ofB)
		}
		r.pair()
		saveDraft(r, "kept")
		oldest := r.image(b, 100)
		saveDraft(r, "deleted")
		between := r.image(b, 100)
		deleteDraft(r, "deleted")
		time.Sleep(bound)
		latest := r.image(a, 100)
		saveDraft(r, "lost")
		restoreBoth(latest, oldest)
		ofA, ofB := r.image(a, 100), r.image(b, 100)
		saveDraft(r, "lost too")
		restoreBoth(ofA, ofB)
		expectGaps(r, "after two restores", 2)
		putBack(r, b, between)
		expectDrafts(r, "in the end", "kept")
	})
}

// loseAllBut leaves the pair with one backup of a's, and returns b's disk.
func loseAllBut(r *rig, backup *vfs.MemFS) (right *vfs.MemFS) {
	r.stop(a)
	r.stop(b)
	right = r.image(b, 100)
	r.restore(a, backup)
	r.start(a)
	putBack(r, b, vfs.NewCrashableMem())
	return right
}

func TestALateDiskKnowsOfTheMovesSinceTheBackup(t *testing.T) {
	t.Parallel()
	account := accountAt(a)
	for _, vacated := range []bool{false, true} {
		t.Run(fmt.Sprint("the account has come, vacated in the backup=", vacated), func(t *testing.T) {
			story(t, func(r *rig) {
				old := startOldPair(r)
				if vacated {
					r.must(r.sides[a].Install(r.t.Context(), account, vacateAccount))
				}
				backup := r.image(a, 100)
				moveAccount(old, r, account)
				r.must(r.send(b, account, "new mail", 100))
				r.settle()
				putBack(r, b, loseAllBut(r, backup))
				expectMessages(r, "with the late disk", account, movedMessages+1)
			})
		})
	}
	t.Run("the account has left", func(t *testing.T) {
		story(t, func(r *rig) {
			r.pair()
			r.must(r.send(b, account, "moved", 100))
			r.settle()
			backup := r.image(a, 100)
			r.must(r.sides[a].Install(r.t.Context(), account, vacateAccount))
			r.settle()
			putBack(r, b, loseAllBut(r, backup))
			for side, s := range r.sides {
				r.must(s.Peek(account, func(l *ledger.Ledger) {
					if acc := (merge.Account{Ledger: l}); !acc.Vacated() {
						r.t.Errorf("side %d would serve its %d messages", side, l.Messages)
					}
				}))
			}
		})
	})
}

// The machine is told that its mail has been taken over as soon as one disk has it.
func TestBugO1AReplacedMachineHandsOverAgainWhatOnlyALostDiskHadTaken(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.part()
		r.must(r.send(b, "u0", "only on the old machine", 100))
		old := r.image(b, 100)
		r.restart(b, vfs.NewCrashableMem())
		r.wire.repair()
		r.settle()
		successor := r.sides[b].disk
		handOver := func() {
			r.restart(b, old)
			time.Sleep(time.Minute)
		}
		handOver()
		r.restore(a, vfs.NewCrashableMem())
		r.restart(b, successor)
		r.start(a)
		r.settle()
		if handOver(); !hasMail(r, a, "only on the old machine") {
			t.Error("the pair lacks mail that the replaced machine still has")
		}
	})
}

// Whether or not the successor had the mail when the host's disk was lost, the machine adds just what the pair never dealt with.
func TestBugO1AHandOverAfterALostDiskRevivesAndDoublesNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, how := range []string{"passed on", "not passed on", "not passed on, and reinstated"} {
		t.Run(how, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				r.part()
				h := r.sides[b].Open("u0")
				for _, name := range []string{"deleted", "kept"} {
					body, err := r.sides[b].Receive(t.Context(), strings.NewReader(name+"\n"))
					r.must(err)
					_, err = h.Append(t.Context(), mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body})
					body.Release()
					r.must(err)
				}
				h.Close()
				old := r.image(b, 100)
				r.restart(b, vfs.NewCrashableMem())
				r.wire.repair()
				r.settle()
				successor := r.sides[b].disk
				handOver := func() {
					r.restart(b, old)
					time.Sleep(time.Minute)
				}
				replaceHost := func() {
					r.restore(a, vfs.NewCrashableMem())
					r.restart(b, successor)
					r.start(a)
					r.settle()
				}
				handOver()
				if how == "passed on" {
					r.restart(b, successor)
					r.settle()
					deleteDraft(r, "deleted")
				}
				replaceHost()
				if how == "not passed on, and reinstated" {
					r.stop(a)
					r.restart(b, old)
					r.must(r.sides[b].Reinstate())
					r.start(a)
					r.awaitLink()
					r.settle()
					expectDrafts(r, "in the end", "deleted", "kept")
					return
				}
				handOver()
				r.restart(b, successor)
				r.settle()
				if how != "passed on" {
					expectDrafts(r, "after the second hand-over", "deleted", "kept")
					deleteDraft(r, "deleted")
				}
				replaceHost()
				handOver()
				r.restart(b, successor)
				r.settle()
				expectDrafts(r, "in the end", "kept")
			})
		})
	}
}

// Side b's machine had no reason to think that its peer lacked anything.
func TestAReplacedMachineBringsBackBodiesThatThePairHasLostSince(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.must(r.send(a, "u0", "large", 100<<10))
		r.settle()
		r.stop(b)
		old := r.sides[b].disk
		r.stop(a)
		for _, file := range r.files(r.sides[a].disk, "/data/bodies/*"+bodies) {
			r.spoil(r.sides[a].disk, file, nil)
		}
		r.restart(a, r.sides[a].disk)
		r.restart(b, vfs.NewCrashableMem())
		r.await("the loss", func() bool { return r.sides[a].Status().Losses.Lost == 1 })

		r.restart(b, old)
		r.await("the hand-over", func() bool {
			s := r.sides[b].Status()
			return r.sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
		})
		r.stop(b)
		r.await("the mail", func() bool { return r.sides[a].Status().Losses.Lost == 0 && hasMail(r, a, "large") })
	})
}

func TestAGapKeepsBodiesUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.keepDeleted = 0
		r.pair()
		r.must(r.send(a, "u0", "large", 100<<10))
		r.settle()
		recoverSide(r, a)
		r.settle()
		expectGaps(r, "after a recovery beside a sound peer", 0)

		r.part()
		recoverSide(r, a)
		recoverSide(r, b)
		r.rejoin()
		r.settle()
		r.must(r.mark(a, "u0", "large", mailbox.Deleted))
		putBack(r, a, vfs.NewCrashableMem())
		r.restart(b, r.image(b, 0))
		r.settle()
		time.Sleep(5 * time.Minute)
		if expectGaps(r, "after a rebuild and a power cut", 1); r.sides[b].Status().Bodies.Bytes < 100<<10 {
			t.Error("a body was collected")
		}
		if _, err := r.sides[b].Acknowledge(r.t.Context(), "u0", false); err != nil || len(r.sides[b].Gaps()) != 1 {
			t.Errorf("giving up one account's mail has closed the gap (%v)", err)
		}

		r.part()
		_, err := r.sides[a].Acknowledge(r.t.Context(), "", true)
		r.must(err)
		r.rejoin()
		expectGaps(r, "after the next meeting", 0)
		r.awaitSpace(b)
	})
}

// The rebuild is cut at each moment, and the side is resumed. It has all that its backup had, and a peer that comes back takes none of that.
func TestDoubtedMailIsKeptButRevivesNothingOnASoundPeer(t *testing.T) {
	t.Parallel()
	for cut := 0 * time.Millisecond; cut < 1500*time.Millisecond; cut += 150 * time.Millisecond {
		t.Run(fmt.Sprint("cut after ", cut), func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				saveDraft(r, "kept")
				saveDraft(r, "deleted")
				backup := r.image(b, 100)
				deleteDraft(r, "deleted")
				r.wire.cut()
				r.restore(b, backup)
				r.start(b)
				r.wire.limit(4 << 10)
				r.rejoin()
				time.Sleep(cut)
				r.part()
				time.Sleep(bound)
				r.must(r.sides[b].Resume())
				if !hasMail(r, b, "kept") {
					t.Error("the resumed side lacks mail that its backup had")
				}
				r.rejoinAtFullSpeed()
				r.settle()
				expectDrafts(r, "with the peer back", "kept")
				expectGaps(r, "with the peer back", 0)
			})
		})
	}
}

func TestTheRealDiskCanBeMountedAfterResumeWithNoWitness(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		saveDraft(r, "kept")
		r.stop(a)
		r.stop(b)
		disk := r.image(a, 100)
		r.restart(a, vfs.NewCrashableMem())
		r.must(r.sides[a].Resume())
		r.restore(a, disk)
		r.start(a)
		r.restart(b, r.sides[b].disk)
		r.settle()
		expectDrafts(r, "in the end", "kept")
	})
}

// What is left of bug O9 is a limit.
func TestDeletedMailThatTwoOlderCopiesBroughtBackOutlastsTheRightDisks(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		saveDraft(r, "deleted")
		older := [2]*vfs.MemFS{r.image(a, 100), r.image(b, 100)}
		deleteDraft(r, "deleted")
		r.stop(a)
		r.stop(b)
		right := [2]*vfs.MemFS{r.image(a, 100), r.image(b, 100)}
		for side := range r.sides {
			r.restore(side, older[side])
		}
		r.pair()
		for side := range r.sides {
			putBack(r, side, right[side])
		}
		expectDrafts(r, "on the right disks", "deleted")
		expectGaps(r, "on the right disks", 1)
	})
}

// The only backup that went into the salvage is from before the message, and the right disk, which comes last, has forgotten it.
func TestDeletedMailThatALaterBackupBroughtBackOutlastsTheRightDisk(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		oldest := r.image(a, 100)
		saveDraft(r, "deleted")
		later := r.image(a, 100)
		deleteDraft(r, "deleted")
		right := loseAllBut(r, oldest)
		putBack(r, a, later)
		putBack(r, b, right)
		expectDrafts(r, "after a later backup, and then a right disk", "deleted")
	})
}
