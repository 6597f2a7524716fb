package merge_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

func giveUpAll(a *merge.Account) {
	for _, m := range a.Ledger.Recount() {
		a.Discard(m.ID)
	}
}

// Bug LM1.
func TestARetryOfMailThatWasGivenUpIsFiledOnce(t *testing.T) {
	for name, next := range map[string]func(*merge.Account) *merge.Account{
		"on that side": func(a *merge.Account) *merge.Account { return a },
		"on its peer": func(a *merge.Account) *merge.Account {
			peer := emptyAccount(a.Self.Epoch + 1)
			changes, _ := a.ChangesAfter(0, 100)
			peer.Merge(changes)
			return peer
		},
		"on the pair that it moves to": func(a *merge.Account) *merge.Account {
			to := emptyAccount(a.Self.Epoch + 1)
			to.Vacate()
			must.Succeed(t, mirror(a, to))
			return to
		},
	} {
		a := emptyAccount(1)
		takeMail(t, a, 1)
		for loss := range 2 {
			giveUpAll(a)
			a = next(a)
			takeMail(t, a, 1)
			if takeMail(t, a, 1); a.Ledger.Messages != 1 {
				t.Errorf("%s, two retries after loss %d leave %d messages", name, loss+1, a.Ledger.Messages)
			}
		}
	}
}

// Bug LM1.
func TestMailThatWasGivenUpHasNoDuplicates(t *testing.T) {
	a := emptyAccount(1)
	a.Self.Now = time.Unix(5000, 0)
	want := mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}, {Folder: "Sent"}}, Remember: []mailbox.Remembrance{{Name: "id", Seconds: 60}}}
	for range 2 {
		_, err := a.File(mailbox.ID{1}, merge.Mail{}, want, mailbox.Quota{})
		if err != nil || a.Ledger.Messages != 2 || !a.Remembers("id", mailbox.ID{2}) {
			t.Fatalf("it has %d of 2 copies, or is not remembered (%v)", a.Ledger.Messages, err)
		}
		if giveUpAll(a); a.Remembers("id", mailbox.ID{2}) {
			t.Error("the sender's next copy would be discarded as a duplicate")
		}
	}
}
