package protocol

import (
	"fmt"
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// flagChanges returns a chunk with a flag that every chunk has, changes without any, and some flags of its own.
func flagChanges(n int) []merge.Change {
	changes := []merge.Change{{Vacates: true}, {Message: &mailbox.Message{Gone: true}}}
	for i := range 100 {
		flags := []mailbox.Flag{{Name: "$All"}, {Name: fmt.Sprint(n, "k", i), On: true, Changed: 7}}
		changes = append(changes, merge.Change{Message: &mailbox.Message{Flags: flags}})
	}
	return changes
}

// Bug N1.
func TestAGlossaryGivesChangesBackEveryFlag(t *testing.T) {
	var sender, receiver words
	const chunks = 100 // with more than maxWords
	for n := range chunks {
		chunk := flagChanges(n)
		sent := Message{Changes: chunk}
		sender.abridgeChanges(&sent, n != 3 && n != chunks-1)
		got := decode(codec.Append(nil, &sent))
		if !receiver.restoreChanges(got) {
			t.Fatalf("chunk %d is refused", n)
		}
		if !reflect.DeepEqual(got.Changes, flagChanges(n)) || !reflect.DeepEqual(chunk, flagChanges(n)) {
			t.Fatalf("chunk %d has changed", n)
		}
	}
	if sender.said != nil || receiver.heard != nil {
		t.Error("words are kept after the last chunk")
	}
}

func TestChangesThatDoNotFitTheirGlossaryAreRefused(t *testing.T) {
	one := []string{"$One"}
	for _, g := range []Glossary{
		{Words: one}, {Words: one, Numbers: []int{1}}, {Words: one, Numbers: []int{-1}}, {Words: one, Numbers: []int{0, 0}}, {Known: 1, Words: one, Numbers: []int{0}},
	} {
		m := Message{Changes: []merge.Change{{Message: &mailbox.Message{Flags: make([]mailbox.Flag, 1)}}}, Keywords: &g}
		if new(words).restoreChanges(&m) {
			t.Errorf("%+v was taken", g)
		}
	}
}
