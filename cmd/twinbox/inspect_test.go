package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/inspect"
)

func TestInspectChangesNothingAndExplainsPromotions(t *testing.T) {
	t.Parallel()
	p, user := patientPair(t), pair.User(0)
	look := func(s *pair.Server) (found inspect.Pair) {
		must.Succeed(t, json.Unmarshal(expect(t, s, "inspect --json --folder INBOX "+user, 0), &found))
		return found
	}
	breakAndDeliver := func(subject string) {
		p.Wire.Cut()
		for _, s := range p.Servers() {
			must.Succeed(t, deliver(s.LMTP, user, subject+s.Side.String()))
		}
	}

	// Had looking counted as serving, both sides would have served the folder.
	breakAndDeliver("first ")
	inbox(p.A.IMAP, user, pair.Password)
	expect(t, p.A, "inspect "+user, 0, `INBOX +a +1 .* served alone`)
	before := look(p.B)
	expect(t, p.B, "inspect "+user, 0, `INBOX +b +0 .* 1 more not numbered yet`)
	if after := look(p.B); !reflect.DeepEqual(before, after) {
		t.Errorf("looking changed\n%v to\n%v", before, after)
	}
	p.Wire.Heal()
	awaitCalm(t, p)
	expect(t, p.B, "inspect "+user, 0, `INBOX +both +2 `, "No promotions")

	breakAndDeliver("\x1b[31m ")
	inbox(p.A.IMAP, user, pair.Password)
	inbox(p.B.IMAP, user, pair.Password)
	shown := [2]inspect.Message{look(p.A).Sides[0].Messages[2], look(p.B).Sides[1].Messages[2]}
	p.Wire.Heal()
	awaitCalm(t, p)
	for _, m := range look(p.A).Sides[0].Messages[2:] {
		old := shown[0]
		if m.ID != old.ID {
			old = shown[1]
		}
		out := expect(t, p.B, "inspect --folder INBOX "+user, 0, fmt.Sprintf(`INBOX +%d +UID %d +both sides served`, old.UID, m.UID))
		if bytes.ContainsRune(out, '\x1b') {
			t.Errorf("a subject reaches the terminal raw: %q", out)
		}
	}
	expect(t, p.A, "inspect --folder Inbox "+user, 0, "both sides served")
	expect(t, p.A, "inspect --folder Absent "+user, 1, `no folder "Absent"`)
	expect(t, p.A, "inspect nobody@example.test", 1, "no account")
}
