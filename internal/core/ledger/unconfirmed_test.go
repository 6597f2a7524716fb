package ledger_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestCopiesRecoverWhatThePeerHasNotConfirmed(t *testing.T) {
	const epoch, work = 7, mailbox.FolderID(99)
	l := ledger.Open(new(memkv.KV), 0)
	var copies []*ledger.Unconfirmed
	step := func(change func()) {
		change()
		if u := l.CopyNews(); u != nil {
			copies = append(copies, u)
		}
		l.Flush()
	}
	record := func(id byte, own, gone bool) {
		step(func() {
			l.PutFact(mailbox.Message{ID: mailbox.ID{id}, Folder: work, Gone: gone}, 0)
			l.Append(ledger.Change{Position: ledger.Position{Epoch: epoch}, Own: own, Message: mailbox.ID{id}, Creates: !gone, Deletes: gone, To: work}, 0)
		})
	}
	l.Folder(work).Fact = mailbox.Folder{ID: work, Name: "Work", Exists: true}
	record(1, true, false)
	record(2, true, false)
	step(func() { l.Confirm(1) })
	record(3, false, false)
	record(4, true, false)
	record(2, false, true)

	kv := new(memkv.KV)
	recovered := ledger.Open(kv, 0)
	recovered.Recover(nil, copies, 0, 0)
	var own []string
	recovered.Log(0, func(ch *ledger.Change) bool {
		if ch.Own {
			own = append(own, fmt.Sprintf("%d at %v, gone %v", ch.Message[0], ch.Position, recovered.Message(ch.Message).Gone))
		}
		return true
	})
	if want := []string{"2 at {7 2}, gone true", "4 at {7 4}, gone false"}; !slices.Equal(own, want) {
		t.Errorf("the peer would be handed %q, and not %q", own, want)
	}
	if name := recovered.Folder(work).Fact.Name; name != "Work" || kv.Links() != 1 {
		t.Errorf("the folder is %q, and %d bodies are in use", name, kv.Links())
	}
}

// Bug G8.
func TestARecoveryFromAnEarlierBuildsOutboxMakesMailNoYounger(t *testing.T) {
	const came, recovery = 1000, 5000
	stamp := func(second int64) mailbox.Stamp { return mailbox.StampAt(second * 1e6) }
	for name, m := range map[string]mailbox.Message{
		"delivered":                     {Delivered: true, Date: came, Arrived: stamp(came)},
		"delivered after a fast clock":  {Delivered: true, Date: came, Arrived: stamp(2 * recovery)},
		"appended with an earlier date": {Date: 1, Arrived: stamp(came)},
		"appended with a later date":    {Date: 2 * recovery, Arrived: stamp(came)},
	} {
		l := ledger.Open(new(memkv.KV), 0)
		add := func(id byte, m mailbox.Message, now int64) {
			m.ID, m.Folder = mailbox.ID{id}, mailbox.InboxID
			l.PutFact(m, 0)
			l.Append(ledger.Change{Position: ledger.Position{Epoch: 7}, Own: true, Message: m.ID, Creates: true, To: mailbox.InboxID}, now)
		}
		add(1, mailbox.Message{Delivered: true, Date: 10, Arrived: stamp(10)}, 10)
		confirmed := l.CopyNews()
		l.Confirm(l.Seq)
		add(2, m, came)
		add(3, mailbox.Message{Delivered: true, Date: came + 10, Arrived: stamp(came + 10)}, came+10)
		waiting := l.CopyNews()
		confirmed.Since, waiting.Since = 0, 0 // an earlier build wrote none

		recovered := ledger.Open(new(memkv.KV), 0)
		recovered.Recover(nil, []*ledger.Unconfirmed{confirmed, waiting}, 0, recovery)
		if since := recovered.Backlog.Since; since != came {
			t.Errorf("%s: mail of second %d has waited since second %d", name, came, since)
		}
	}
}

// Bug EB5.
func TestCopiesStandOnlyIfTheyHaveEveryLine(t *testing.T) {
	kv := new(memkv.KV)
	l := ledger.Open(kv, 0)
	stand := func(copies []*ledger.Unconfirmed) bool {
		var copied ledger.Copied
		for _, u := range copies {
			copied.Add(u)
		}
		return copied.IsAllOf(kv)
	}
	var copies []*ledger.Unconfirmed
	for n := range byte(4) {
		id := mailbox.ID{n + 1}
		l.PutFact(mailbox.Message{ID: id, Folder: mailbox.InboxID}, 0)
		l.Append(ledger.Change{Own: true, Message: id, Creates: true, To: mailbox.InboxID}, 0)
		copies = append(copies, l.CopyNews())
		l.Flush()
	}
	l.Confirm(1)
	l.Flush()
	if !stand(copies) {
		t.Error("copies that lack only a confirmation don't stand")
	}
	for lost := 1; lost < len(copies); lost++ {
		if stand(slices.Concat(copies[:lost], copies[lost+1:])) {
			t.Errorf("they stand without copy %d", lost)
		}
	}
	copies[2].Lines[0].Epoch++
	if stand(copies) {
		t.Error("they stand with a line of another log")
	}
}

// Bug LX1.
func TestACopyInPagesRecoversAllThatAWholeOneDoes(t *testing.T) {
	const messages, confirmed = 5000, 700
	kv := new(memkv.KV)
	l := ledger.Open(kv, 0)
	idOf := func(n int) mailbox.ID { return mailbox.ID{1, byte(n >> 8), byte(n)} }
	for n := range messages {
		l.PutFact(mailbox.Message{ID: idOf(n), Folder: mailbox.InboxID}, 0)
		l.Append(ledger.Change{Own: n%7 != 0, Message: idOf(n), Creates: true, To: mailbox.InboxID}, 1)
	}
	l.Confirm(confirmed)
	for n := 0; n < messages; n += 2 {
		own := n%3 != 0
		m := l.PutFact(mailbox.Message{ID: idOf(n), Gone: true, Deletion: new(mailbox.Deletion)}, 0)
		l.Append(ledger.Change{Own: own, Message: m.ID, Deletes: true, From: mailbox.InboxID}, 1)
		if l.PutBinned(ledger.Binned{ID: m.ID, At: int64(n)}); own {
			l.NoteDeletion(m)
		}
	}
	l.Flush()

	var pages []*ledger.Unconfirmed
	var copied ledger.Copied
	ended := false
	for u, last := range ledger.CopyInPages(kv) {
		if n := len(u.Lines) + len(u.Binned); n > 1024 || ended {
			t.Fatalf("page %d has %d records, and follows the last: %v", len(pages), n, ended)
		}
		pages, ended = append(pages, u), last
		copied.Add(u)
	}
	if !ended || !copied.IsAllOf(kv) {
		t.Error("the pages are not all of the backlog")
	}
	recovered := func(copies ...*ledger.Unconfirmed) (*ledger.Unconfirmed, int64) {
		l := ledger.Open(new(memkv.KV), 0)
		l.Recover(nil, copies, 0, 2)
		return l.CopyAll(), l.Bin.Messages
	}
	got, gotBinned := recovered(pages...)
	want, wantBinned := recovered(l.CopyAll())
	if !reflect.DeepEqual(got, want) || gotBinned != wantBinned || wantBinned < 1024 {
		t.Errorf("they recover %d lines and %d deleted messages, and not %d and %d", len(got.Lines), gotBinned, len(want.Lines), wantBinned)
	}
}
