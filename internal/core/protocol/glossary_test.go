package protocol

import (
	"fmt"
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// flagged returns a part with a flag that every part has, an entry without any, and some flags of its own.
func flagged(n int) *merge.Views {
	entries := []mailbox.Entry{{UID: 1, Flags: []string{"$All", "$all"}}, {UID: 2}}
	for i := range 100 {
		entries = append(entries, mailbox.Entry{UID: mailbox.UID(3 + i), Flags: []string{"$All", fmt.Sprint(n, "k", i)}})
	}
	return &merge.Views{Folders: []merge.FolderView{{ID: 1, Delta: mailbox.Delta{Entries: entries}}, {ID: 2}}}
}

func TestAGlossaryGivesBackEveryFlag(t *testing.T) {
	var sender, receiver words
	for n := range 150 { // a report that is given up, a verdict with more than maxWords, and short ones
		part := flagged(n)
		sent, got := Message{Verdict: part, More: n < 140 || n == 145}, Message{}
		if n < 5 {
			sent.Report, sent.Verdict = part, nil
		}
		sender.abridge(&sent)
		if err := codec.Decode(codec.Append(nil, &sent), &got); err != nil || !receiver.restore(&got) {
			t.Fatalf("part %d is refused (%v)", n, err)
		}
		if n < 5 {
			got.Verdict = got.Report
		}
		if !reflect.DeepEqual(got.Verdict, flagged(n)) || !reflect.DeepEqual(part, flagged(n)) {
			t.Fatalf("part %d has changed", n)
		}
		if len(receiver.heard) > maxWords+102 {
			t.Fatalf("the receiver keeps %d words", len(receiver.heard))
		}
	}
	if sender.said != nil || receiver.heard != nil {
		t.Error("words are kept after the last part")
	}
}

func TestAGlossaryThatDoesNotFitSetsTheAccountAside(t *testing.T) {
	for _, g := range []Glossary{{Known: 1, Numbers: []int{0}}, {}, {Numbers: []int{1}}, {Numbers: []int{-1}}, {Numbers: []int{1, 0}}, {Numbers: []int{0, 0}}} {
		pair := diverged()
		exchange(pair, 100, func(int, []byte) {})
		s := pair[1]
		part := &merge.Views{Folders: []merge.FolderView{{ID: mailbox.InboxID, Delta: mailbox.Delta{Entries: []mailbox.Entry{{UID: 9000}}}}}}
		revision := s.account.Ledger.Revision()
		s.receive(&Message{Account: "u", Number: s.account.taken + 1, Verdict: part, More: true, Glossary: &g})
		if len(s.Side.Aside()) != 1 || s.account.Ledger.Revision() != revision {
			t.Errorf("%+v was taken", g)
		}
	}
}
