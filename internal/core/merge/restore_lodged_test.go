package merge_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func (o *outage) restoreOnB(letter byte) {
	_, _, err := o.b.Add(mailbox.Inbox, merge.Mail{Content: mailbox.ContentID{letter}, Restores: mailbox.ID{letter}}, mailbox.Quota{})
	o.must(err)
}

// foldersOf returns where a side has a letter.
func foldersOf(on *merge.Account, letter byte) (folders []string) {
	on.EachMessage(func(m *mailbox.Message) {
		if !m.Gone && m.Content[0] == letter {
			folders = append(folders, on.FolderName(m.Folder))
		}
	})
	return folders
}

// Bugs OT1 and OT6. Side a moves or deletes a message, and is lost. Side b has then brought it back, and reads a's stream.
func TestMailThatIsRestoredBesideAStreamIsThereOnce(t *testing.T) {
	for seed := range uint64(2000) {
		o, dice := newOutage(t), rand.New(rand.NewPCG(seed, 1))
		letter, steps := byte('x'), []string{"b had it"}
		if seed%2 == 0 { // so that it is the only one
			o.removeFirst(o.a, mailbox.Inbox)
			handOver(o.a, o.b)
			letter, steps = 'y', []string{"only a had it"}
			o.bring(letter)
			o.answer()
		}
		for range 1 + dice.IntN(4) {
			in := foldersOf(o.a, letter)
			switch to := []string{mailbox.Inbox, "Sent", "Drafts", ""}[dice.IntN(4)]; {
			case len(in) == 0 || in[0] == to:
			case to == "":
				o.removeFirst(o.a, in[0])
				steps = append(steps, "a deletes")
			default:
				o.moveAll(o.a, in[0], to)
				steps = append(steps, "a moves to "+to)
			}
			if dice.IntN(3) > 0 {
				o.answer()
				steps = append(steps, "a lodges")
			}
		}
		o.answer()
		if letter == 'x' {
			o.removeFirst(o.b, mailbox.Inbox)
		}
		o.restoreOnB(letter)
		o.read()
		if in := foldersOf(o.b, letter); len(in) != 1 {
			t.Fatalf("seed %d: it is in %s after: %s", seed, fmt.Sprint(in), strings.Join(steps, "; "))
		}
	}
}
