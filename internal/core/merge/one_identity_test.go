package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// newUpgradedRace has sides that have met with this release.
func newUpgradedRace(t *testing.T) race {
	r := newRace(t)
	r.a.Self.Peer15, r.b.Self.Peer15, r.a.Self.Peer16, r.b.Self.Peer16 = true, true, true, true
	return r
}

// Bug KN11. Only b runs a script, and a client moves a's attempt before the sides meet.
func TestARetryThatOnlyOneSideFilteredEndsInOneFolder(t *testing.T) {
	r := newUpgradedRace(t)
	r.deliver(r.a, 'x', "Junk")
	r.fileByScript(r.b, "Junk", "Junk")
	r.moveAll(r.a, "Junk", "Trash")
	r.endsIn("Trash")
}

// Bug KN14.
func TestARetryIsOneMessageInATwinThatWasRenamedThereAndBack(t *testing.T) {
	r := newUpgradedRace(t)
	r.must(r.b.Create("Work", ""))
	r.must(r.b.Delete("Work"))
	r.fileByScript(r.a, "Work", "")
	r.fileByScript(r.b, "Work", "")
	r.must(r.b.Rename("Work", "Other"))
	r.must(r.b.Rename("Other", "Work"))
	r.endsWithCopies(1)
}

// Bug KN15. Only the retry meets a script, and its user expunges it.
func TestADeletedRetryTakesItsFirstAttempt(t *testing.T) {
	r := newUpgradedRace(t)
	r.deliver(r.a, 'x', "Junk")
	r.fileByScript(r.b, "Junk", "Junk")
	r.removeFirst(r.b, "Junk")
	r.endsIn()
}

// For a moment only one side may know that its peer is upgraded. The other still names its copy after the folder.
func TestARetryIsOneMessageWhileOnlyOneSideKnowsOfTheUpgrade(t *testing.T) {
	for _, detail := range []string{"", "Junk"} {
		for first := range 2 {
			r := newRace(t)
			r.a.Self.Peer15 = true
			r.fileByScript(r.a, "Junk", detail)
			r.fileByScript(r.b, "Junk", detail)
			if first == 1 {
				r = r.turned()
			}
			r.endsIn("Junk")
		}
	}
}

// The first attempt was filed before the upgrade, and the retry comes after it, on either side.
func TestARetryAcrossTheUpgradeIsOneMessage(t *testing.T) {
	for _, crossed := range []bool{false, true} {
		r := newRace(t)
		r.fileByScript(r.a, "Junk", "")
		if crossed {
			tell(r.a, r.b)
		}
		r.a.Self.Peer15, r.b.Self.Peer15 = true, true
		r.fileByScript(r.a, "Junk", "")
		r.fileByScript(r.b, "Junk", "")
		r.endsIn("Junk")
	}
}

// An alias's script adds a copy in INBOX to one elsewhere.
func TestALaterCopyInINBOXIsNotTakenForTheOnlyOne(t *testing.T) {
	r := newUpgradedRace(t)
	r.fileByScript(r.a, "Junk", "")
	r.fileFor("sales", mailbox.Inbox)
	r.fileFor("info", "Junk")
	r.endsIn(mailbox.Inbox, "Junk")
}

// An alias with no script files the delivery in INBOX, though the account's own address has had it filed elsewhere.
func TestAnUnfilteredAliasStillGetsItsCopyInINBOX(t *testing.T) {
	r := newUpgradedRace(t)
	r.fileByScript(r.a, "Junk", "")
	r.must(r.a.DeliverTo(mailbox.ID{'x'}, merge.Mail{}, mailbox.Recipient{Alias: "sales"}, mailbox.Quota{}))
	r.endsIn(mailbox.Inbox, "Junk")
}

func (r race) fileFor(alias, folder string) {
	want := mailbox.Filing{For: mailbox.Recipient{Alias: alias}, Copies: []mailbox.Copy{{Folder: folder}}}
	_, err := r.a.File(mailbox.ID{'x'}, merge.Mail{}, want, mailbox.Quota{})
	r.must(err)
}
