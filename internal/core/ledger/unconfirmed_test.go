package ledger_test

import (
	"fmt"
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
