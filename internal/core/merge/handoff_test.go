package merge_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// give is a MOVE on side a, from one account's INBOX to another's. It is a guest's there, unless that is nil.
func give(from, to race, source, target string, guest *mailbox.Guest) error {
	ref, uids := from.sole(mailbox.Inbox)
	entries, err := from.a.Sources(ref, uids, mailbox.MayRemove)
	from.must(err)
	var welcome merge.Welcome
	to.a.As(guest, func() {
		welcome, err = to.a.Welcome(source, target, mailbox.Inbox, entries, mailbox.Quota{}, mailbox.Usage{})
	})
	to.must(err)
	handed, err := from.a.HandOff(ref, uids, welcome)
	for _, h := range handed {
		to.a.Take(source, h)
	}
	return err
}

// listedInBoth has b move a message from Ann to the team. Only the team's log crosses.
func listedInBoth(t *testing.T) (ann, team race) {
	ann, team = newRace(t), newRace(t)
	ann.deliver(ann.a, 'x', "")
	handOver(ann.a, ann.b)
	ann.must(give(ann.turned(), team.turned(), "ann", "team", nil))
	tell(team.b, team.a)
	return ann, team
}

// Bug LK1.
func TestTheSameMoveOnBothSidesRecallsACopyThatWasFiled(t *testing.T) {
	ann, team := listedInBoth(t)
	team.moveAll(team.a, mailbox.Inbox, "Trash")
	ann.must(give(ann, team, "ann", "team", nil))
	team.endsIn(mailbox.Inbox)
}

// Bug LK1.
func TestTheSameMoveOnBothSidesIsRefusedIfItsCopyIsOutOfReach(t *testing.T) {
	for where, file := range map[string]func(team race){
		"in a private folder": func(team race) { team.moveAll(team.a, mailbox.Inbox, "Junk") },
		"in a third account":  func(team race) { team.must(give(team, newRace(team.T), "team", "bob", nil)) },
	} {
		t.Run(where, func(t *testing.T) {
			ann, team := listedInBoth(t)
			team.must(team.a.SetRights(mailbox.Inbox, "ann", mailbox.Exactly(mailbox.AllRights)))
			file(team)
			guest := &mailbox.Guest{Key: "ann"}
			if err := give(ann, team, "ann", "team", guest); !errors.Is(err, mailbox.ErrMovedApart) {
				t.Fatalf("the MOVE got %v", err)
			}
			ann.only(ann.a, mailbox.Inbox)

			ann.a.Stance = merge.Joined // and the original is still here, so b's disk was lost
			ann.must(give(ann, team, "ann", "team", guest))
			team.only(team.a, mailbox.Inbox)
		})
	}
}

// Bug MF1. Bug MF4.
func TestASpareThatALostDiskHasLeftIsNotRecalled(t *testing.T) {
	for how, lose := range map[string]func(*merge.Account){
		"rebuilt":       func(a *merge.Account) { a.Resupply(new(merge.Offering), 1000) },
		"declared gone": func(a *merge.Account) { a.Self.PeerGone = true },
	} {
		t.Run(how, func(t *testing.T) {
			ann, team := listedInBoth(t)
			lose(ann.a)
			team.moveAll(team.a, mailbox.Inbox, "Trash")
			team.removeFirst(team.b, mailbox.Inbox)
			ann.must(give(ann, team, "ann", "team", nil))
			team.endsIn(mailbox.Inbox, "Trash")
		})
	}
}

// Bug MF3. A lost disk has left the message in both accounts. Apart, one user expunges the spare, and another moves the original beside it.
func TestASpareFromBeforeARebuildStandsForNoMove(t *testing.T) {
	ann, team := listedInBoth(t)
	for _, r := range []race{ann, team} {
		r.a.Resupply(new(merge.Offering), 1000)
	}
	team.removeFirst(team.b, mailbox.Inbox)
	ann.must(give(ann, team, "ann", "team", nil))
	team.endsIn(mailbox.Inbox)
}

// Bug LK1. The message is older than a rebuild, but its copy is not, so the original's deletion is still to come.
func TestTheSameMoveOfMailFromBeforeARebuildIsOneMessage(t *testing.T) {
	ann, team := newRace(t), newRace(t)
	ann.deliver(ann.a, 'x', "")
	handOver(ann.a, ann.b)
	for _, r := range []race{ann, team} {
		r.must(nil)
		r.a.Resupply(new(merge.Offering), 1000)
		r.must(nil)
	}
	ann.must(give(ann.turned(), team.turned(), "ann", "team", nil))
	tell(team.b, team.a)
	team.moveAll(team.a, mailbox.Inbox, "Trash")
	ann.must(give(ann, team, "ann", "team", nil))
	team.endsIn(mailbox.Inbox)
}

// Bug LK1. Side b is sound, and its deletion of the original does come.
func TestTheSameMoveIsOneMessageThoughThePeerWasDeclaredGone(t *testing.T) {
	if isolate.KnownBug(t, "LK1", `the sides end with 2 and 2 copies`) {
		return
	}
	ann, team := listedInBoth(t)
	ann.a.Self.PeerGone = true
	team.moveAll(team.a, mailbox.Inbox, "Trash")
	ann.must(give(ann, team, "ann", "team", nil))
	team.endsWithCopies(1)
}
