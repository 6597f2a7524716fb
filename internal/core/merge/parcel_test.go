package merge_test

import (
	"errors"
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func TestWhatAnAccountLeftBehindIsNotMirrored(t *testing.T) {
	var left, owned merge.Account
	for _, a := range []*merge.Account{&left, &owned} {
		a.Ledger = ledger.Open(new(memkv.KV), 3000)
	}
	left.Vacate()
	_, err := owned.Import(&merge.Import{Name: mailbox.Inbox, Validity: 7, Through: 2, Entries: []mailbox.Entry{{UID: 1}}})
	p, _ := left.Pack(owned.Outline())
	if mirrored := owned.Mirror(p); err != nil || !errors.Is(mirrored, merge.ErrDiverged) || owned.Ledger.Messages != 1 {
		t.Errorf("got %v and %v, and %d messages are left", err, mirrored, owned.Ledger.Messages)
	}
}

// The account may go back to the pair that lost a disk, and that disk may turn up.
func TestARetryLastsAfterAMoveFromAPairThatLostADisk(t *testing.T) {
	old := merge.Account{Ledger: ledger.Open(new(memkv.KV), 3000), Self: merge.Self{Age: 54, RetryWindow: 7, Births: merge.Births{Birth: 1, Latest: 50}}}
	kv := new(memkv.KV)
	moved := merge.Account{Ledger: ledger.Open(kv, 3000), Self: merge.Self{Age: 900, RetryWindow: 7}}
	moved.Vacate()
	p, _ := old.Pack(moved.Outline())
	if err := moved.Mirror(p); err != nil {
		t.Fatal(err)
	}
	moved.Ledger.Flush()
	moved.Ledger = ledger.Open(kv, 3000)
	for day, want := range []bool{true, true, true, false} {
		id := mailbox.ID{byte(day)}
		moved.Self.Age = ledger.Age(900 + day)
		if err := moved.Deliver(id, merge.Mail{}, "", mailbox.Quota{}); err != nil || moved.Ledger.Message(id).Pinned != want {
			t.Errorf("day %d: got %+v and %v, want pinned to be %v", day, moved.Ledger.Message(id), err, want)
		}
	}
}

// The cases that a real Dovecot won't produce on demand; test/clients has the rest.
// Messages go by their sizes, and the source gives each its UID as its size.
func TestImport(t *testing.T) {
	const base, inboxValidity = 3000, 3003
	from := func(validity uint32, uids ...mailbox.UID) func(*merge.Account) error {
		return func(a *merge.Account) error {
			next := uids[len(uids)-1] + 1
			in := merge.Import{Name: mailbox.Inbox, Validity: validity, HighWater: mailbox.HighWater{Next: next}, From: uids[0], Through: next}
			for _, uid := range uids {
				in.Entries = append(in.Entries, mailbox.Entry{UID: uid, Size: int64(uid)})
			}
			_, err := a.Import(&in)
			return err
		}
	}
	deliver := func(a *merge.Account) error {
		return a.Deliver(mailbox.ID{1}, merge.Mail{Size: 99}, "", mailbox.Quota{})
	}
	type steps []func(*merge.Account) error
	for _, c := range []struct {
		name string
		steps
		want string
		err  error
	}{
		{"a batch that comes twice", steps{from(7, 1, 2), from(7, 1, 2)}, "7: 1=1 2=2", nil},
		{"a batch that is missing", steps{from(7, 1, 2), from(7, 8)}, "7: 1=1 2=2", merge.ErrDiverged},
		{"the source starts again", steps{from(7, 1, 2), from(8, 1, 3)}, "8: 1=1 3=3", nil},
		// Bug import.
		{"our own mail keeps clear of the source's next", steps{from(7, 1), deliver}, "7: 1=1 65538=99", nil},
		{"and keeps its UID when that comes", steps{from(7, 1), deliver, from(7, 2)}, "7: 1=1 65538=99 65539=2", nil},
		{"but gives way once the source has come so far", steps{from(7, 1), deliver, from(7, 2, 65538)}, "7: 1=1 131075=99 131076=2 131077=65538", nil},
		{"it does so after mail came here", steps{from(7, 1), deliver, from(8, 1, 2)}, "8: 1=1 2=2 65539=1 65540=99", nil},
		{"our own UIDVALIDITY, unused", steps{from(inboxValidity, 1, 2)}, "3003: 1=1 2=2", nil},
		{"our own UIDVALIDITY, used", steps{deliver, from(inboxValidity, 1, 2)}, "3003: 65539=99 65540=1 65541=2", nil},
		{"a UID that clients break on", steps{from(7, 1, 1<<31)}, "3003: 1=1 2=2147483648", nil},
		{"a UIDVALIDITY with no room above", steps{from(1<<32-1, 1, 2)}, "3003: 1=1 2=2", nil},
	} {
		a := &merge.Account{Ledger: ledger.Open(new(memkv.KV), base), Home: true}
		var err error
		for _, step := range c.steps {
			a.Begin(merge.Self{Epoch: 1, Base: base})
			err = step(a)
			a.Number(0, int(a.Ledger.Seq))
			a.Agree(a.Issue())
			a.Ledger.Flush()
		}
		f := a.Ledger.Folder(mailbox.InboxID)
		got := fmt.Sprint(f.Validity, ":")
		for _, e := range a.Ledger.Entries(f, 0, mailbox.MaxUID) {
			got += fmt.Sprintf(" %d=%d", e.UID, e.Size)
		}
		if got != c.want || !errors.Is(err, c.err) || len(a.Unsound()) > 0 {
			t.Errorf("%s: got %q and %v, want %q and %v", c.name, got, err, c.want, c.err)
		}
	}
}
