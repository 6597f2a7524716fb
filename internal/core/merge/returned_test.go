package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// byWayOfTheTeam has a move a message to Sent, to another account, and back to a folder. Side b expunges it in INBOX.
func byWayOfTheTeam(t *testing.T, back string) race {
	ann, team := newRace(t), newRace(t)
	ann.deliver(ann.a, 'x', "")
	ann.agree(1)
	for _, a := range []*merge.Account{ann.a, ann.b} {
		a.Unlinked, a.Self.Meetings = true, 1
	}
	hand := func(from, to race, source, target, folder, into string) {
		ref, uids := from.sole(folder)
		entries, err := from.a.Sources(ref, uids, mailbox.MayRemove)
		from.must(err)
		welcome, err := to.a.Welcome(source, target, into, entries, mailbox.Quota{}, mailbox.Usage{})
		to.must(err)
		handed, err := from.a.HandOff(ref, uids, welcome)
		from.must(err)
		to.a.Take(source, handed[0])
		from.a.EndHandoff(handed[0], false)
	}
	ann.moveAll(ann.a, mailbox.Inbox, "Sent")
	hand(ann, team, "ann", "team", "Sent", mailbox.Inbox)
	hand(team, ann, "team", "ann", mailbox.Inbox, back)
	ann.removeFirst(ann.b, mailbox.Inbox)
	return ann
}

// Bug EL2.
func TestATripByAFolderAndAnotherAccountSavesNothing(t *testing.T) {
	ann := byWayOfTheTeam(t, mailbox.Inbox)
	ann.turned().endsWithCopies(0)
}

// Bug EL3. All of a's changes reach b before its tombstone leaves.
func TestABacklogLetsNoDeletionTakeMailThatCameBackToAnotherFolder(t *testing.T) {
	ann := byWayOfTheTeam(t, "Sent")
	tell(ann.a, ann.b)
	ann.endsWithCopies(1)
}

// Bug MV8. After a meeting, a may have heard of the deletion before its user brought the message back.
func TestALostDisksTripByAnotherAccountSavesNothing(t *testing.T) {
	for _, c := range []struct {
		back     string
		meetings uint32
		left     int64
	}{{mailbox.Inbox, 1, 0}, {"Junk", 1, 1}, {mailbox.Inbox, 2, 1}} {
		o := &outage{race: byWayOfTheTeam(t, c.back)}
		o.a.Self.Meetings = c.meetings
		o.answer()
		if o.read(); o.b.Ledger.Messages != c.left {
			t.Errorf("%+v: %d messages are left", c, o.b.Ledger.Messages)
		}
	}
}
