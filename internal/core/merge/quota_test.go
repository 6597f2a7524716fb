package merge_test

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func longKeywords(prefix string, n int) (flags []string) {
	for i := range n {
		flags = append(flags, fmt.Sprintf("%s%0239d", prefix, i)) // with its overhead, 256 bytes
	}
	return flags
}

func (r race) inbox(a *merge.Account) mailbox.Ref {
	f, err := a.OpenName(mailbox.Inbox)
	r.must(err)
	return f.Ref()
}

func (r race) wantError(what string, got, want error) {
	r.Helper()
	if got != want {
		r.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestTinyMessagesAreNotFree(t *testing.T) {
	r, quota := newRace(t), mailbox.Quota{Bytes: 1024}
	for range 4 {
		_, _, err := r.a.Add(mailbox.Inbox, merge.Mail{Size: 1}, quota)
		r.must(err)
	}
	_, _, err := r.a.Add(mailbox.Inbox, merge.Mail{Size: 1}, quota)
	r.wantError("APPEND", err, mailbox.ErrOverQuota)
	_, _, err = r.a.Copy(r.inbox(r.a), []mailbox.UID{1}, "Trash", quota)
	r.wantError("COPY", err, mailbox.ErrOverQuota)
	r.wantError("a delivery", r.a.Deliver(mailbox.ID{1}, merge.Mail{Size: 1}, "", quota), mailbox.ErrOverQuota)
}

func TestRecordsOfFoldersAreBoundedWithNoQuota(t *testing.T) {
	r := newRace(t)
	r.must(r.a.Create("Old", ""))
	r.must(r.a.Delete("Old"))
	if tell(r.a, r.b); r.a.Ledger.NameBytes == 0 || r.b.Ledger.NameBytes != r.a.Ledger.NameBytes {
		t.Errorf("the sides count %d and %d bytes", r.a.Ledger.NameBytes, r.b.Ledger.NameBytes)
	}
	r.a.Ledger.NameBytes = mailbox.MaxNameBytes
	r.wantError("CREATE", r.a.Create("New", ""), mailbox.ErrLimit)
	r.wantError("RENAME", r.a.Rename("Trash", "New"), mailbox.ErrLimit)
	r.wantError("SUBSCRIBE", r.a.Subscribe("New", true), mailbox.ErrLimit)
	r.wantError("SUBSCRIBE of a known name", r.a.Subscribe(mailbox.Inbox, true), nil)

	r.must(r.b.Create("New", ""))
	if tell(r.b, r.a); r.a.Ledger.NameBytes == mailbox.MaxNameBytes {
		t.Error("the peer's folder was refused")
	}
}

func TestKeywordsCountOnlyOnceTheyOutweighTheMessage(t *testing.T) {
	const size = 1024
	r := newRace(t)
	r.must(r.a.Deliver(mailbox.ID{1}, merge.Mail{Size: size}, "", mailbox.Quota{Bytes: size}))
	store := func(op mailbox.FlagOp, quota int64, flags ...string) error {
		_, err := r.a.Store(r.inbox(r.a), []mailbox.UID{1}, mailbox.FlagChange{Op: op, Flags: flags, Quota: quota})
		return err
	}
	r.wantError("a few keywords, over quota", store(mailbox.AddFlags, 1, longKeywords("a", 3)...), nil)
	r.wantError("one more", store(mailbox.AddFlags, size, longKeywords("b", 1)...), mailbox.ErrOverQuota)
	r.wantError("as many as a message takes", store(mailbox.SetFlags, 0, longKeywords("c", 61)...), nil)
	r.wantError("those again", store(mailbox.SetFlags, 1, strings.ToUpper(longKeywords("a", 1)[0])), nil)
	r.wantError("one more", store(mailbox.SetFlags, 0, "d"), mailbox.ErrLimit)
	r.wantError("a system flag", store(mailbox.AddFlags, 1, mailbox.Deleted), nil)

	tell(r.a, r.b)
	if a, b := r.a.Usage(), r.b.Usage(); a != b || a.Bytes != 256+mailbox.MaxKeywordBytes {
		t.Errorf("the sides count %+v and %+v", a, b)
	}
	r.must(r.a.Expunge(r.inbox(r.a), nil))
	if used := r.a.Usage(); used != (mailbox.Usage{}) {
		t.Errorf("an empty account uses %+v", used)
	}
}

func TestThePeersMailIsNeverRefused(t *testing.T) {
	r, quota := newRace(t), mailbox.Quota{Messages: 1}
	r.must(r.a.Deliver(mailbox.ID{1}, merge.Mail{}, "", quota))
	r.must(r.b.Deliver(mailbox.ID{2}, merge.Mail{}, "", quota))
	tell(r.b, r.a)
	if r.a.Usage().Messages != 2 {
		t.Errorf("a holds %+v", r.a.Usage())
	}
	r.wantError("a retry", r.a.Deliver(mailbox.ID{2}, merge.Mail{}, "", quota), nil)
	r.wantError("new mail", r.a.Deliver(mailbox.ID{3}, merge.Mail{}, "", quota), mailbox.ErrOverQuota)
}
