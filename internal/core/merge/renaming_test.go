package merge_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// Bug CY7.
func TestARenameOfALargeNewFolderGoesInParts(t *testing.T) {
	const room = 2
	for name, c := range map[string]struct {
		meanwhile func(race)
		refusal   error
		want      string
	}{
		"by itself":             {func(race) {}, nil, "Old[abcde] Old/Sub[stu]"},
		"with new mail":         {func(r race) { r.deliver(r.a, 'f', "New") }, nil, "Old[abcdef] Old/Sub[stu]"},
		"with a link":           {func(r race) { handOver(r.a, r.b) }, nil, "Old[abcde] Old/Sub[stu]"},
		"with the peer's twin":  {func(r race) { r.must(r.b.Create("New", "")); r.deliver(r.b, 'z', "New") }, nil, "New[z] Old[abcde] Old/Sub[stu]"},
		"and another takes one": {func(r race) { r.must(r.a.Rename("Old", "Other")) }, mailbox.ErrInUse, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			for folder, letters := range map[string]string{"New": "abcde", "New/Sub": "stu"} {
				r.must(r.a.Create(folder, ""))
				for _, letter := range []byte(letters) {
					r.deliver(r.a, letter, folder)
				}
			}
			f, err := r.a.OpenName("New")
			r.must(err)
			id, renaming := r.a.ShownID(f), &merge.Renaming{From: "New", To: "Old"}
			for steps, done := 0, false; !done && err == nil; steps++ {
				before := r.a.Ledger.Seq
				done, err = renaming.Step(r.a, room)
				if lines := r.a.Ledger.Seq - before; !done && lines > room+2 || steps > 20 {
					t.Fatalf("step %d has logged %d lines", steps, lines)
				}
				if _, unseen := r.a.OpenName("Old"); unseen == nil && c.meanwhile != nil {
					if done {
						t.Fatal("it has taken one step")
					}
					c.meanwhile(r)
					c.meanwhile = nil
				}
			}
			if !errors.Is(err, c.refusal) || r.a.Ledger.Messages < 8 {
				t.Fatalf("it ends with %v, and %d messages", err, r.a.Ledger.Messages)
			}
			if err != nil {
				return
			}
			if f, err = r.a.OpenName("Old"); err != nil || r.a.ShownID(f) != id {
				t.Errorf("the folder has another MAILBOXID (%v)", err)
			}
			r.ends(c.want)
		})
	}
}

func TestALargeFolderIsMergedIntoItsTwinInParts(t *testing.T) {
	if isolate.KnownBug(t, "CY7", "one step has moved") {
		return
	}
	const messages = 2048
	r := newRace(t)
	r.must(r.a.Create("Work", ""))
	r.must(r.a.Delete("Work"))
	r.must(r.a.Create("Work", ""))
	r.must(r.b.Create("Work", ""))
	for i := range messages {
		r.must(r.a.Deliver(mailbox.ID{1, byte(i), byte(i >> 8)}, merge.Mail{}, "", mailbox.Quota{}))
	}
	r.moveAll(r.a, mailbox.Inbox, "Work")
	tell(r.b, r.a)
	before := r.a.Ledger.Seq
	if r.a.Tree(); r.a.Ledger.Seq-before >= messages {
		t.Errorf("one step has moved all %d messages", messages)
	}
}
