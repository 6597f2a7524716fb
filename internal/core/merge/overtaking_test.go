package merge_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func (r race) flagSole(folder string, op mailbox.FlagOp, flag string) {
	ref, uids := r.sole(folder)
	_, err := r.a.Store(ref, uids, mailbox.FlagChange{Op: op, Flags: []string{flag}})
	r.must(err)
}

func (r race) copySole(from, to string) {
	ref, uids := r.sole(from)
	_, _, err := r.a.Copy(ref, uids, to, mailbox.Quota{})
	r.must(err)
}

func (r race) peerHasAnUnmarkedCopy() {
	if !slices.ContainsFunc(r.b.Ledger.Recount(), func(m *ledger.Message) bool { return !m.Gone && !m.Has(mailbox.Deleted) }) {
		r.Error("a CLOSE on the peer would leave it no copy")
	}
}

// Bug RP10.
func TestNoPartOfTheLogLeavesThePeerOnlyMarkedCopies(t *testing.T) {
	mark := func(r race) { r.flagSole("Work", mailbox.AddFlags, mailbox.Deleted) }
	for name, change := range map[string]func(race){
		"it was read first": func(r race) {
			r.flagSole("Work", mailbox.AddFlags, mailbox.Seen)
			r.copySole("Work", "Sent")
			mark(r)
		},
		"its first copy is deleted": func(r race) {
			r.copySole("Work", "Sent")
			mark(r)
			r.copySole("Sent", "Junk")
			r.must(r.a.Remove(r.sole("Sent")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEachCut(t, race.mailInWork, change, race.peerHasAnUnmarkedCopy, race.peerHasAnUnmarkedCopy)
		})
	}
	t.Run("its mark is cleared", func(t *testing.T) {
		atEachCut(t, func(r race) {
			r.mailInWork()
			r.copySole("Work", "Sent")
			mark(r)
		}, func(r race) {
			r.flagSole("Work", mailbox.RemoveFlags, mailbox.Deleted)
			r.must(r.a.Remove(r.sole("Sent")))
			r.copySole("Work", "Junk")
			r.must(r.a.Remove(r.sole("Work")))
		}, race.peerHasAnUnmarkedCopy, race.peerHasAnUnmarkedCopy)
	})
}

// Bug LM9.
func TestARefusedRedirectLeavesThePeerACopy(t *testing.T) {
	delivery, post := mailbox.ID{'x'}, mailbox.Post{Forwards: true, To: "far@example.org"}
	atEachCut(t, func(r race) {
		_, err := r.a.File(delivery, merge.Mail{}, mailbox.Filing{Redirects: []mailbox.Post{post}}, mailbox.Quota{})
		r.must(err)
	}, func(r race) {
		r.a.EndPost(delivery.Posted(post), true)
		r.copySole(mailbox.Inbox, "Sent")
		r.must(r.a.Remove(r.sole(mailbox.Inbox)))
	}, race.peerHasAnUnmarkedCopy, race.peerHasAnUnmarkedCopy)
}

// Bug RP8.
func TestANewFolderDoesNotOvertakeTheRenameThatFreedItsName(t *testing.T) {
	atEachCut(t, func(r race) { r.must(r.a.Create("Work", "")) }, func(r race) {
		r.deliver(r.a, 'x', "")
		r.must(r.a.Rename("Work", "Old"))
		r.must(r.a.Create("Work", ""))
		r.moveAll(r.a, mailbox.Inbox, "Work")
	}, func(race) {}, func(r race) { r.ends("Old[] Work[x]") })
}

// Bug RP9.
func TestNoPartOfTheLogShowsAGuestPrivateMail(t *testing.T) {
	share := func(r race, folder string, rights mailbox.Rights) {
		r.must(r.a.SetRights(folder, "guest", mailbox.Exactly(rights)))
	}
	private := func(r race) {
		for _, f := range r.b.Ledger.Folders() {
			if f.Holds > 0 && r.b.Ledger.RightsOf(f.ID(), "guest") != 0 {
				r.Errorf("the guest can read the mail in %s", f.Fact.Name)
			}
		}
	}
	for name, change := range map[string]func(race){
		"a move after a revocation": func(r race) {
			r.flagSole("Work", mailbox.AddFlags, mailbox.Seen)
			share(r, "Sent", 0)
			r.moveAll(r.a, "Work", "Sent")
		},
		"a grant after a move": func(r race) {
			share(r, "Work", 0)
			r.moveAll(r.a, "Work", "Junk")
			share(r, "Work", mailbox.MayRead)
		},
		"a grant in a chain of copies": func(r race) {
			r.copySole("Work", "Junk")
			r.must(r.a.Remove(r.sole("Work")))
			share(r, "Work", mailbox.MayRead)
			r.copySole("Junk", "Trash")
			r.must(r.a.Remove(r.sole("Junk")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEachCut(t, func(r race) {
				r.mailInWork()
				share(r, "Sent", mailbox.MayRead)
			}, change, private, private)
		})
	}
}

// A proposal that 1.2.0 has listed goes back behind our log, to a peer whose crash has taken it.
func TestAnAdoptedProposalOvertakesNoneOfOurLaterChanges(t *testing.T) {
	r, beforeCrash := newRace(t), newRace(t)
	beforeCrash.deliver(beforeCrash.b, 'x', "")
	proposed, _ := beforeCrash.b.ChangesAfter(0, math.MaxInt)
	r.a.Merge(proposed)
	r.a.Ledger.Proposals = []ledger.Proposal{{Position: proposed[0].Position, Message: proposed[0].Message.ID, Creates: true}}
	r.copySole(mailbox.Inbox, "Sent")
	r.flagSole(mailbox.Inbox, mailbox.AddFlags, mailbox.Deleted)
	r.a.AdoptProposals()
	told, _ := r.a.ChangesAfter(0, math.MaxInt)
	for i := range told {
		r.b.Merge(told[i : i+1])
		r.peerHasAnUnmarkedCopy()
	}
	if r.b.Ledger.Message(proposed[0].Message.ID) == nil {
		t.Error("the peer has not got its delivery back")
	}
}

// Bug CO3. The disk that had the new folder is lost, and turns up later.
func TestAHandoffWhoseFolderWasLostGetsAPrivateOne(t *testing.T) {
	ann, team := newRace(t), newRace(t)
	ann.mailInWork()
	team.must(team.a.Create("Contracts", ""))
	welcome, err := team.a.Welcome("ann", "team", "Contracts", nil, mailbox.Quota{}, mailbox.Usage{})
	team.must(err)
	ref, uids := ann.sole("Work")
	handed, err := ann.a.HandOff(ref, uids, welcome)
	ann.must(err)
	team.b.Take("ann", handed[0])
	for range 2 {
		f, err := team.b.OpenName("Contracts")
		if err != nil || f.Messages != 1 || team.b.Ledger.Messages != 1 {
			t.Fatalf("the mail is not in its folder alone (%v)", err)
		}
		team.a.Take("ann", handed[0])
		team.b.MergeLate(wholeLog(team.a))
	}
}

// Bug LM8.
func TestABacklogBringsOnlySoManyLongScripts(t *testing.T) {
	r, text := newRace(t), strings.Repeat("#", mailbox.MaxScriptBytes)
	names := []string{"one", "two"}
	r.must(r.a.PutScript(names[0], text))
	r.must(r.a.PutScript("other", text))
	for range 20 {
		r.must(r.a.ActivateScript(names[0]))
		r.must(r.a.RenameScript(names[0], names[1]))
		slices.Reverse(names)
	}
	var bytes int
	for through := uint64(0); through < r.a.Ledger.Own; {
		var changes []merge.Change
		changes, through = r.a.ChangesAfter(through, 256)
		r.b.Merge(changes)
		for i := range changes {
			bytes += len(codec.Append(nil, &changes[i]))
		}
	}
	if bytes > 11*len(text) || r.b.ScriptsDigest() != r.a.ScriptsDigest() {
		t.Errorf("%d bytes have crossed, and the peer's active script is %q", bytes, r.b.ActiveScript().Name)
	}
}

func TestAMarkThatWasClearedAndSetAgainLeavesTheMoversOwn(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "Junk")
	r.flagSole("Junk", mailbox.AddFlags, mailbox.Deleted)
	r.agree(1)
	r.moveAll(r.b, "Junk", mailbox.Inbox)
	r.flagSole("Junk", mailbox.RemoveFlags, mailbox.Deleted)
	r.flagSole("Junk", mailbox.AddFlags, mailbox.Deleted)
	r.endsMarked(true)
}

// Bug LO3.
func TestALongScriptDoesNotOvertakeARevocation(t *testing.T) {
	long := strings.Repeat("#", 40<<10)
	private := func(r race) {
		if text, _ := r.b.Script("rules"); len(text) > len(long) && r.b.Ledger.RightsOf(mailbox.InboxID, "guest") != 0 {
			r.Error("the peer has the new rule, and still the guest")
		}
	}
	atEachCut(t, func(r race) { r.must(r.a.SetRights(mailbox.Inbox, "guest", mailbox.Exactly(mailbox.MayRead))) }, func(r race) {
		r.must(r.a.PutScript("rules", long))
		r.must(r.a.SetRights(mailbox.Inbox, "guest", mailbox.Exactly(0)))
		r.must(r.a.PutScript("rules", long+"\nkeep;"))
	}, private, private)
}

// Bug LO3.
func TestScriptsThatTheLogHasNoRoomForWaitForRightsToCross(t *testing.T) {
	r := newRace(t)
	for range 2 + (8<<20)/mailbox.MaxScriptBytes {
		r.must(r.a.PutScript("rules", strings.Repeat("#", mailbox.MaxScriptBytes)))
	}
	r.must(r.a.SetRights(mailbox.Inbox, "guest", mailbox.Exactly(mailbox.MayRead)))
	for i, err := range []error{r.a.PutScript("rules", "keep;"), r.a.ActivateScript("rules"), r.a.RenameScript("rules", "old"), r.a.DeleteScript("rules")} {
		if err != mailbox.ErrScriptsAhead {
			t.Errorf("change %d would cross ahead of the rights, and gets %v", i, err)
		}
	}
	for r.a.Ledger.Stored < r.a.Ledger.Own {
		handOver(r.a, r.b)
	}
	r.must(r.a.PutScript("rules", "keep;"))
}

// Bug LO2. The disk is lost that had the team's last change. If that left the folder's rights alone, it doesn't matter.
func TestAHandoffWhoseRevocationWasLostIsFiledInPrivate(t *testing.T) {
	for revokedIn, want := range map[string]string{"Sent": "Sent (recovered)", "Junk": "Sent"} {
		ann, team := newRace(t), newRace(t)
		ann.mailInWork()
		team.must(team.a.SetRights("Sent", "guest", mailbox.Exactly(mailbox.MayRead)))
		team.agree(0)
		team.must(team.a.SetRights(revokedIn, "guest", mailbox.Exactly(0)))
		welcome, err := team.a.Welcome("ann", "team", "Sent", nil, mailbox.Quota{}, mailbox.Usage{})
		team.must(err)
		ref, uids := ann.sole("Work")
		handed, err := ann.a.HandOff(ref, uids, welcome)
		ann.must(err)
		if got := team.b.Ledger.Folder(team.b.Take("ann", handed[0]).Folder).Fact.Name; got != want {
			t.Errorf("after a lost revocation in %s, the mail is in %s", revokedIn, got)
		}
	}
}

// Bugs LO7 and LO9. The peer has heard all of the backup's lines, but those of the message only as an omission.
func TestALateDiskBringsMailThatWasLeftOutToItsLastFolder(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	r.moveAll(r.a, mailbox.Inbox, "Junk")
	r.moveAll(r.a, "Junk", "Sent")
	r.must(r.a.SetRights(mailbox.Inbox, "guest", mailbox.Exactly(mailbox.MayRead)))
	var backup []merge.Change
	r.a.Self.Fill = merge.Old
	for through := uint64(0); through < r.a.Ledger.Own; {
		var changes []merge.Change
		changes, through = r.a.ChangesAfter(through, 1)
		backup = append(backup, changes...)
	}
	r.a.Self.Fill = r.b.Self.Fill
	r.must(r.a.Remove(r.sole("Sent")))
	log := wholeLog(r.a)
	r.b.Merge(log[:len(log)-1])
	sent := r.b.FolderNamed("Sent")
	for _, ch := range backup {
		r.b.MergeLate([]merge.Change{ch})
		if ch.Message != nil && (ch.Message.Folder != sent || r.b.Ledger.Folder(sent).Holds != 1) {
			t.Errorf("at line %d the peer, or one on 1.1.0, has the mail in a folder that it had left", ch.Seq)
		}
	}
}

// Bugs LO1 and LO8.
func TestLinesFromBeforeTheUpgradeTakeNoLaterMarkAlong(t *testing.T) {
	file := func(r race, from, to string) {
		r.copySole(from, to)
		r.flagSole(from, mailbox.AddFlags, mailbox.Deleted)
	}
	upgrade := func(r race) {
		r.a.Ledger.VersionsFrom = 0
		r.a.Ledger.Log(0, func(line *ledger.Change) bool { // which is all in memory
			line.Version = nil
			return true
		})
		for _, m := range r.a.Ledger.Recount() {
			m.ChangedAt = 0
		}
	}
	for name, change := range map[string]func(race){
		"it was read": func(r race) {
			r.flagSole("Work", mailbox.AddFlags, mailbox.Seen)
			upgrade(r)
			file(r, "Work", "Sent")
		},
		"it was filed": func(r race) {
			file(r, "Work", "Sent")
			r.must(r.a.Remove(r.sole("Work")))
			upgrade(r)
			file(r, "Sent", "Junk")
			r.must(r.a.Remove(r.sole("Sent")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEachCut(t, race.mailInWork, change, race.peerHasAnUnmarkedCopy, race.peerHasAnUnmarkedCopy)
		})
	}
}
