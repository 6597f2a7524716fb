package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// reply has a side that is unsure of its scripts queue one, and returns its identity.
func (r race) reply(on *merge.Account, to mailbox.Recipient, handle string) mailbox.ID {
	reply := &mailbox.Reply{Once: mailbox.Remembrance{Name: handle, Seconds: 100}}
	on.NoteScripts(&reply.Post)
	_, err := on.File(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{For: to, Reply: reply}, mailbox.Quota{})
	r.must(err)
	return mailbox.ID{'x'}.Posted(mailbox.Post{Memo: handle})
}

// Bug SH4.
func TestEachAliasSendsItsOwnReply(t *testing.T) {
	for handle, want := range map[string]int64{"sales": 1, "support": 2} {
		for side := range 2 {
			r := newUpgradedRace(t)
			r.reply(r.a, sales, "sales")
			r.reply([]*merge.Account{r.a, r.b}[side], support, handle)
			if tell(r.b, r.a); r.a.Ledger.Posts != want {
				t.Errorf("with the handle %s on side %d, %d replies wait", handle, side, r.a.Ledger.Posts)
			}
		}
	}
}

// Bug SH5.
func TestOnlyAnEarlierChangeOnThePeerCallsAReplyOff(t *testing.T) {
	for _, script := range []string{"main", "part", "draft"} {
		for _, when := range []string{"before, on the peer", "later, on the peer", "later, here"} {
			r := newUpgradedRace(t)
			r.must(r.b.PutScript("main", `include "part";`))
			r.must(r.b.ActivateScript("main"))
			tell(r.b, r.a)
			change := func(on *merge.Account, now string) {
				if now == when {
					r.must(on.PutScript(script, "keep;"))
				}
			}
			change(r.b, "before, on the peer")
			id := r.reply(r.a, itself, "away")
			change(r.b, "later, on the peer")
			change(r.a, "later, here")
			tell(r.b, r.a)
			if off := r.a.CalledOff(&r.a.Ledger.Message(id).Message); off != (script != "draft" && when == "before, on the peer") {
				t.Errorf("%s is changed %s: called off is %v", script, when, off)
			}
		}
	}
}
