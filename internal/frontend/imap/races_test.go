package imap_test

import (
	"context"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// racedStore has another session get in just before a command's own change: it expunges a message, or creates a child.
type racedStore struct{ backend.Store }

type racedAccount struct{ backend.Account }

func (s racedStore) Open(name string) backend.Account { return racedAccount{s.Store.Open(name)} }

func (a racedAccount) expunge(f backend.Ref, uids []mailbox.UID) {
	_ = a.Remove(context.Background(), f, uids[:1]) // the test counts what is left
}

func (a racedAccount) Copy(ctx context.Context, f backend.Ref, uids []mailbox.UID, to string, quota mailbox.Quota) (backend.Placed, error) {
	if to == "Trash" {
		a.expunge(f, uids)
	}
	return a.Account.Copy(ctx, f, uids, to, quota)
}

func (a racedAccount) Move(ctx context.Context, f backend.Ref, uids []mailbox.UID, to string) (backend.Placed, error) {
	a.expunge(f, uids)
	return a.Account.Move(ctx, f, uids, to)
}

type racedCopier struct {
	backend.Copier
	before func([]mailbox.UID)
}

func (a racedAccount) BeginCopy(f backend.Ref, to backend.Destination) backend.Copier {
	to.Account = a.Account
	if to.Name != "Trash" {
		return a.Account.BeginCopy(f, to)
	}
	return racedCopier{a.Account.BeginCopy(f, to), func(uids []mailbox.UID) { a.expunge(f, uids) }}
}

func (c racedCopier) Add(ctx context.Context, uids []mailbox.UID) error {
	c.before(uids)
	return c.Copier.Add(ctx, uids)
}

func (a racedAccount) RenameWith(ctx context.Context, from, to string, children map[string]bool) error {
	if err := a.Create(ctx, from+"/News", ""); err != nil {
		return err
	}
	return a.Account.RenameWith(ctx, from, to, children)
}

// Bug CO7.
func TestACopyBySequenceNumbersRefusesIfAMessageGoesMeanwhile(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	c := serve(t, testLimits(), racedStore{a}, b).sides[0].selected(t, "ann")
	c.fill(heavy, "x", 5)
	for _, command := range []string{"COPY 1:2 Trash", "COPY 1:* Trash", "MOVE 1:2 Trash"} {
		c.do(command, "NO [EXPUNGEISSUED]")
		c.says("STATUS Trash (MESSAGES)", "MESSAGES 0", 1)
		c.do("NOOP", "OK")
	}
	if got := c.do("UID COPY 1:* Trash", "OK"); !strings.Contains(got, "COPYUID") {
		t.Errorf("by UID, got %q", got)
	}
}

// Bug B25.
func TestARenameToPublicTakesNoChildThatItHasNotChecked(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	c := serve(t, testLimits(), racedStore{a}, b).sides[0].selected(t, "ann")
	c.do("CREATE Old", "OK")
	c.do("RENAME Old Public", "NO [INUSE]")
	c.do("STATUS Old/News (MESSAGES)", "OK")
}

// thinnedStore has another session expunge three of many changed messages, before they have been read.
type thinnedStore struct{ backend.Store }

type thinnedAccount struct{ backend.Account }

func (s thinnedStore) Open(name string) backend.Account { return thinnedAccount{s.Store.Open(name)} }

func (a thinnedAccount) BeginCopy(f backend.Ref, to backend.Destination) backend.Copier {
	to.Account = a.Account
	return a.Account.BeginCopy(f, to)
}

func (a thinnedAccount) Changes(ctx context.Context, f backend.Ref, since mailbox.ModSeq, most int) (backend.Changes, error) {
	c, err := a.Account.Changes(ctx, f, since, most)
	if err == nil && c.Unread != nil && since == 1 {
		err = a.Remove(ctx, f, []mailbox.UID{5, 6, 7})
	}
	return c, err
}

func TestAResyncDescribesEachMessageThatItCountsOrSaysThatItHasGone(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	c := serve(t, testLimits(), thinnedStore{a}, b).sides[0].selected(t, "ann")
	c.fill("", "x", 11)
	validity := regexp.MustCompile(`UIDVALIDITY (\d+)`).FindStringSubmatch(c.do("SELECT INBOX", "OK"))[1]
	c.do("UNSELECT", "OK")
	c.do("ENABLE QRESYNC", "OK")
	got := c.do("SELECT INBOX (QRESYNC ("+validity+" 1))", "OK")
	if !strings.Contains(got, "* 2048 EXISTS") || strings.Count(got, " FETCH ") != 2045 || !strings.Contains(got, "* VANISHED 5:7") {
		t.Errorf("%d messages are described, and the answer ends in %q", strings.Count(got, " FETCH "), got[len(got)-100:])
	}
	c.says("NOOP", "VANISHED", 0)
}
