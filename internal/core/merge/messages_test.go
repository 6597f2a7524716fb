package merge_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// only returns the one message that a folder shows.
func (r race) only(a *merge.Account, name string) (mailbox.Ref, mailbox.Entry) {
	r.Helper()
	f, err := a.OpenName(name)
	r.must(err)
	entries := a.Ledger.Entries(f, 1, mailbox.MaxUID)
	if len(entries) != 1 {
		r.Fatalf("%s has %v", name, entries)
	}
	return f.Ref(), entries[0]
}

func (r race) move(a *merge.Account, from, to string) {
	r.Helper()
	ref, e := r.only(a, from)
	_, _, err := a.Move(ref, []mailbox.UID{e.UID}, to)
	r.must(err)
}

func TestAUIDLSurvivesARescueAndAMoveBetweenPairs(t *testing.T) {
	for _, imported := range []string{"", "0000000100000007"} {
		r := newRace(t)
		_, _, err := r.a.Add(mailbox.Inbox, merge.Mail{UIDL: imported}, mailbox.Quota{})
		r.must(err)
		_, first := r.only(r.a, mailbox.Inbox)
		r.move(r.a, mailbox.Inbox, "Junk")
		tell(r.a, r.b)
		r.move(r.a, "Junk", mailbox.Inbox)
		junk, e := r.only(r.b, "Junk")
		r.must(r.b.Remove(junk, []mailbox.UID{e.UID}))
		tell(r.b, r.a)

		other := &merge.Account{Ledger: ledger.Open(new(memkv.KV), 3000), Self: r.a.Self, Home: true, Stance: merge.Apart}
		other.Vacate()
		p, _ := r.a.Pack(other.Outline())
		r.must(other.Mirror(p))
		r.move(other, mailbox.Inbox, "Trash") // which makes the entry again, from the fact
		_, rescued := r.only(r.a, mailbox.Inbox)
		_, moved := r.only(other, "Trash")
		for _, e := range []mailbox.Entry{rescued, moved} {
			if got, want := e.Message.UIDL(e.UIDL), first.Message.UIDL(imported); got != want || e.Message == first.Message {
				t.Errorf("message %v has the UIDL %s; %v had %s", e.Message, got, first.Message, want)
			}
		}
	}
}

func TestTheSaveDateIsWhenAMessageCameToItsFolder(t *testing.T) {
	r := newRace(t)
	want := func(folder string, saved int64) {
		t.Helper()
		if _, e := r.only(r.b, folder); e.Saved != saved {
			t.Errorf("%s: got %d, want %d", folder, e.Saved, saved)
		}
	}
	r.deliver(r.a, 'a', "")
	tell(r.a, r.b)
	r.b.Self.Now = time.Unix(5000, 0)
	want(mailbox.Inbox, 1000) // and not when it was numbered

	r.a.Self.Now = time.Unix(9000, 0)
	r.move(r.a, mailbox.Inbox, "Junk")
	tell(r.a, r.b)
	want("Junk", 9001)

	r.a.Self.Now = time.Unix(1e9, 0)
	r.move(r.a, "Junk", "Trash")
	tell(r.a, r.b)
	r.b.Self.Now = time.Unix(9500, 0)
	want("Trash", 9500) // the peer's clock is fast
}

func TestAddAllAddsAllOrNone(t *testing.T) {
	r := newRace(t)
	mail := []merge.Mail{{Size: 1000, Flags: []string{"Work"}}, {Size: 1000, Flags: []string{"work"}}}
	_, _, err := r.a.AddAll(mailbox.Inbox, mail, mailbox.Quota{Bytes: 1999})
	if r.wantError("two that fit only one by one", err, mailbox.ErrOverQuota); r.a.Ledger.Messages != 0 {
		t.Errorf("%d were added", r.a.Ledger.Messages)
	}
	_, _, err = r.a.AddAll(mailbox.Inbox, mail, mailbox.Quota{Bytes: 2000})
	r.must(err)
	if f, _ := r.a.OpenName(mailbox.Inbox); f.Messages != 2 || len(f.Keywords) != 1 {
		t.Errorf("got %d messages, and the keywords %q", f.Messages, f.Keywords)
	}
}
