package main

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

func notesWideGaps(p status.Pair, sides int) bool {
	return len(slices.DeleteFunc(p.Notes, func(n status.Note) bool { return n.Kind != "wide-uid-gaps" })) == sides
}

func TestStatusNamesWideGapsAndRenumberClosesThem(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, `peer.lease = "4s"`, "one", "two")
	bob := pair.User(1)
	must.Succeed(t, deliver(p.A.LMTP, bob, "his"))
	imapSession(t, p.A, ann, "SELECT INBOX", `STORE 2 +FLAGS (\Flagged)`)
	awaitInStep(t, p)
	expect(t, p.A, "renumber --list", 0, "No folder has a gap")
	expect(t, p.A, "renumber "+ann+" INBOX", 0, "No folder has a gap")

	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
	start(t, p.B) // with nobody to vouch for a small jump
	awaitCalm(t, p)
	must.Succeed(t, deliver(p.A.LMTP, ann, "three"))
	before := must.Get(examine(p.A))(t)
	if before.UIDNext < merge.WideGap {
		t.Fatalf("UIDNEXT is only %d", before.UIDNext)
	}
	awaitStatus(t, p.A, "both sides name the gaps", func(p status.Pair) bool { return notesWideGaps(p, 2) })
	expect(t, p.A, "status", 0, "INBOX of "+ann, "twinbox renumber --list")
	expect(t, p.B, "renumber --list", 0, ann+`  INBOX  3 messages, \d\d,\d+,\d+ unused UIDs`, bob+"  INBOX  1 message")
	expect(t, p.A, "renumber "+ann+" Nowhere", 1, "no such folder")
	expect(t, p.A, "renumber", 1, "name one account")
	if now := must.Get(examine(p.B))(t); now.UIDValidity != before.UIDValidity {
		t.Fatalf("unasked, UIDVALIDITY has gone from %d to %d", before.UIDValidity, now.UIDValidity)
	}

	// One of the two is not the account's home.
	expect(t, p.A, "renumber "+ann+" INBOX", 0, "Renumbered 1 folder")
	expect(t, p.B, "renumber "+ann+" Trash", 0, "Renumbered 1 folder")
	for _, s := range p.Servers() {
		now := must.Get(examine(s))(t)
		if now.UIDValidity <= before.UIDValidity || now.UIDNext != 4 {
			t.Errorf("side %v shows %+v, after %+v", s.Side, now, before)
		}
		flagged := must.Get(imapSession(t, s, ann, "SELECT INBOX").Do("UID FETCH 1:* FLAGS"))(t).Messages()
		if len(flagged) != 3 || !slices.Contains(flagged[1].Flags, `\Flagged`) {
			t.Errorf("side %v has %+v", s.Side, flagged)
		}
	}
	expect(t, p.B, "renumber "+ann+" INBOX", 0, "No folder has a gap")

	pairtest.Part(t, p)
	expect(t, p.A, "renumber "+bob, 1, "must be linked")
	expect(t, p.A, "renumber --list", 0, bob+"  INBOX")
	p.Wire.Heal()
	awaitCalm(t, p)
	expect(t, p.B, "renumber --all", 0, bob+"  INBOX")
	awaitStatus(t, p.A, "neither side names a gap", func(p status.Pair) bool { return notesWideGaps(p, 0) })
	expect(t, p.A, "verify", 0)
}

// Bug K9. What is left of it is a limit, of which status warns.
func TestStatusWarnsOfWithdrawnUIDsThatOnlyOneMachineKnows(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, `peer.lease = "1s"`, "rotten")
	awaitInStep(t, p)
	must.Succeed(t, errors.Join(p.B.Stop(), p.A.Stop()))
	must.Succeed(t, filepath.WalkDir(p.A.Data, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".seg") {
			return err
		}
		return os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path))(t), []byte("rotten"), []byte("ROTTEN")), 0o600)
	}))
	start(t, p.A)
	warns := func(p status.Pair) bool {
		return slices.ContainsFunc(p.Sides[0].Findings, func(f status.Finding) bool { return f.Kind == "withdrawn-uids" })
	}
	_, _ = imapSession(t, p.A, ann, "SELECT INBOX").Do("FETCH 1 BODY.PEEK[]")
	awaitStatus(t, p.A, "it warns", warns)
	expect(t, p.A, "status", 2, "WARNING: side a: it has withdrawn the UIDs of 1 message")
	start(t, p.B)
	awaitStatus(t, p.A, "the peer knows", func(p status.Pair) bool { return !warns(p) })
}
