package clients

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug I41: each message was a change of its own, and waited for both disks.
func TestARestoreAddsManyMessagesAtOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const many = 300 // more than go in one call
	p, backups := operated(t, stayLinked), t.TempDir()
	s := login(t, p.A, user)
	flags := []string{"", `\Seen`, `\Flagged ` + strings.Repeat("k", 250)} // and more keywords than go in one change
	for i := range many {
		s.append("INBOX", flags[i%len(flags)], fmt.Sprint(i))
	}
	inOrder := func() (all []mail) {
		awaitSafe(t, p)
		inbox := converged(t, p, user)["INBOX"]
		for _, uid := range slices.Sorted(maps.Keys(inbox.Mail)) {
			all = append(all, inbox.Mail[uid])
		}
		return all
	}
	before := inOrder()
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	s.do("SELECT INBOX")
	s.do(`STORE 1:* +FLAGS.SILENT (\Deleted)`)
	s.do("CLOSE")
	awaitSafe(t, p)

	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", backups, user))(t), "300 messages restored")
	after := inOrder()
	if !slices.Equal(after, before) {
		t.Errorf("INBOX holds %v, and held %v", after, before)
	}
	s.do("SELECT INBOX")
	changes := map[uint64]bool{}
	for _, fetched := range s.do("FETCH 1:* (MODSEQ)").Messages() {
		changes[fetched.ModSeq] = true
	}
	if len(changes) == 0 || len(changes) > many/10 {
		t.Errorf("the mail came back in %d changes", len(changes))
	}
}
