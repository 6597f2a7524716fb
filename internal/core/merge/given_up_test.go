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

// Bug MR1.
func TestARetryOnASideThatHasNotHeardOfTheLossIsKept(t *testing.T) {
	for name, meet := range map[string]func(race){
		"the retry crosses first": func(r race) { tell(r.b, r.a) },
		"the loss crosses first":  func(r race) { tell(r.a, r.b) },
		"both cross at once": func(r race) {
			ofA, ofB := wholeLog(r.a), wholeLog(r.b)
			r.a.Merge(ofB)
			r.b.Merge(ofA)
		},
		"an old disk hands it over": func(r race) { r.a.MergeLate(wholeLog(r.b)) },
		"both take a retry":         func(r race) { r.deliverNow(r.a) },
		"a client has moved it":     func(r race) { r.moveAll(r.b, mailbox.Inbox, "Sent"); tell(r.a, r.b) },
		"its move crosses first":    func(r race) { r.moveAll(r.b, mailbox.Inbox, "Sent"); tell(r.b, r.a) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			r.deliverNow(r.a)
			giveUpAll(r.a)
			r.deliverNow(r.b)
			meet(r)
			r.endsWithCopies(1)
			r.deliverNow(r.b)
			r.endsWithCopies(1)
		})
	}
}

// Bug MR6.
func TestARetryOfMailThatWasGivenUpAndRestoredIsOneMessage(t *testing.T) {
	r := newRace(t)
	r.deliverNow(r.a)
	giveUpAll(r.a)
	_, _, err := r.a.Add(mailbox.Inbox, merge.Mail{Date: r.a.Self.Now.Unix(), Restores: mailbox.ID{'x'}}, mailbox.Quota{})
	r.must(err)
	r.endsWithCopies(1)
	r.deliverNow(r.a)
	r.deliverNow(r.b)
	r.endsWithCopies(1)
}

// Bug CY5.
func TestMailThatIsLostHasNoDuplicates(t *testing.T) {
	r, first, second := newRace(t), mailbox.ID{1}, mailbox.ID{2}
	want := mailbox.Filing{Copies: []mailbox.Copy{{Folder: mailbox.Inbox}}, Remember: []mailbox.Remembrance{{Name: "id", Seconds: 60}}}
	must.Get(r.a.File(first, merge.Mail{}, want, mailbox.Quota{}))(t)
	for _, lost := range []bool{true, false, true} {
		r.a.SetLost(first, lost)
		if duplicate := r.a.Remembers("id", second); duplicate == lost {
			t.Errorf("the first copy is lost: %v; the second is its duplicate: %v", lost, duplicate)
		}
	}
	must.Get(r.a.File(second, merge.Mail{}, want, mailbox.Quota{}))(t)
	if !r.a.Remembers("id", mailbox.ID{3}) {
		t.Error("a third copy is no duplicate of the second")
	}
}
