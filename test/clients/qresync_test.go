package clients

import (
	"maps"
	"reflect"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// resync brings a cache of INBOX up to date as RFC 7162 says, and returns how
// many messages the server had to describe. It reads no message twice.
func resync(t *testing.T, s *pair.Server, cache *folder) (described int) {
	t.Helper()
	c := login(t, s, user)
	defer c.Close()
	c.do("ENABLE QRESYNC")
	result := c.do("SELECT INBOX (QRESYNC (%d %d))", cache.UIDValidity, cache.HighestModSeq)
	for _, response := range result.Untagged {
		if response.Kind == "VANISHED" {
			uids, _, err := response.Vanished()
			must.Succeed(t, err)
			maps.DeleteFunc(cache.Mail, func(uid uint32, _ mail) bool { return uids.Contains(uid) })
		}
	}
	for _, m := range result.Messages() {
		known, ok := cache.Mail[m.UID]
		if !ok {
			known.Subject = subjectOf(c.do("UID FETCH %d BODY.PEEK[HEADER]", m.UID).Messages()[0].Body)
		}
		cache.Mail[m.UID] = mail{known.Subject, strings.Join(m.Flags, " ")}
	}
	cache.Folder = result.Folder()
	return len(result.Messages())
}

func TestAQResyncCacheCrossesSides(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	deliver(t, p.A, "1", "2", "3", "4", "5", "6")
	cache := converged(t, p, user)["INBOX"]
	change := func(s *pair.Server, flagged, deleted, delivered string) {
		t.Helper()
		c := login(t, s, user)
		c.do("SELECT INBOX")
		c.do(`UID STORE %d +FLAGS (\Flagged)`, cache.uidOf(flagged))
		c.do(`UID STORE %d +FLAGS (\Deleted)`, cache.uidOf(deleted))
		c.do("CLOSE")
		deliver(t, s, delivered)
	}
	agree := func(want ...string) {
		t.Helper()
		expect(t, "the cache", cache.contents(), want...)
		if inbox := converged(t, p, user)["INBOX"]; !reflect.DeepEqual(cache, inbox) {
			t.Fatalf("the cache is %v, but the folder %v", cache, inbox)
		}
	}

	change(p.A, "1", "2", "7")
	if n := resync(t, p.B, &cache); n != 2 {
		t.Errorf("two messages changed, but %d were described", n)
	}
	agree(`1 \Flagged`, "3", "4", "5", "6", "7")

	pairtest.Part(t, p)
	change(p.A, "3", "4", "8a")
	change(p.B, "5", "6", "8b")
	resync(t, p.A, &cache)
	resync(t, p.B, &cache)
	p.Wire.Heal()
	converged(t, p, user)
	resync(t, p.A, &cache)
	agree(`1 \Flagged`, `3 \Flagged`, `5 \Flagged`, "7", "8a", "8b")
}

// Most clients wait for each answer. The first must not take away the UID that the next command names.
func TestACopyAndDeletionInThreeCommandsSurviveAPromotion(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	converged(t, p, user)
	p.Wire.Cut()
	deliver(t, p.A, "filed", "deleted")
	deliver(t, p.B, "other")
	apart := must.Get(survey(p.A, user))(t)["INBOX"]
	must.Get(survey(p.B, user))(t)
	filer, deleter := login(t, p.A, user), login(t, p.A, user)
	filer.do("SELECT INBOX")
	deleter.do("SELECT INBOX")
	p.Wire.Heal()
	if joined := converged(t, p, user)["INBOX"]; joined.uidOf("filed") < apart.UIDNext {
		t.Fatalf("nothing was promoted: %v became %v", apart, joined)
	}

	filer.do("UID COPY %d Junk", apart.uidOf("filed"))
	for subject, s := range map[string]session{"filed": filer, "deleted": deleter} {
		s.do(`UID STORE %d +FLAGS (\Deleted)`, apart.uidOf(subject))
		s.do("UID EXPUNGE %d", apart.uidOf(subject))
	}
	folders := converged(t, p, user)
	expect(t, "INBOX", folders["INBOX"].contents(), "other")
	expect(t, "Junk", folders["Junk"].contents(), "filed")
}

// A session that has not heard of a promotion can go on using the numbers that it knows.
func TestCommandsInFlightSurviveAPromotion(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	deliver(t, p.A, "old")
	converged(t, p, user)
	pairtest.Part(t, p)
	deliver(t, p.A, "copied", "deleted", "moved")
	deliver(t, p.B, "other")
	apart := must.Get(survey(p.A, user))(t)["INBOX"]
	must.Get(survey(p.B, user))(t)
	var sessions [5]session
	for i := range sessions {
		sessions[i] = login(t, p.A, user)
		sessions[i].do("SELECT INBOX")
	}
	p.Wire.Heal()
	if joined := converged(t, p, user)["INBOX"]; joined.uidOf("moved") < apart.UIDNext {
		t.Fatalf("nothing was promoted: %v became %v", apart, joined)
	}

	var fetched []string
	for _, m := range sessions[0].do("UID FETCH 1:* BODY.PEEK[]").Messages() {
		fetched = append(fetched, subjectOf(m.Body))
	}
	expect(t, "the old numbering", fetched, "old", "copied", "deleted", "moved")
	// This can tell of no expunge, so it tells of no new mail either.
	sessions[4].do("FETCH 1 FLAGS")
	fetched = nil
	for _, m := range sessions[4].do("FETCH 1:* BODY.PEEK[]").Messages() {
		fetched = append(fetched, subjectOf(m.Body))
	}
	expect(t, "a promotion that waits", fetched, "old", "copied", "deleted", "moved")
	// After a change by an old UID the next command may name that again: the session then has both numbers.
	sessions[4].do(`UID STORE %d -FLAGS.SILENT (\Draft)`, apart.uidOf("moved"))
	if found := sessions[4].do("SEARCH SUBJECT moved").Untagged[0].Fields; len(found) != 1 {
		t.Errorf("SEARCH found one message %d times", len(found))
	}
	fetched = nil
	for _, m := range sessions[4].do("FETCH 1:* BODY.PEEK[]").Messages() {
		fetched = append(fetched, subjectOf(m.Body))
	}
	expect(t, "both numberings", fetched, "old", "copied", "deleted", "moved", "other")
	sessions[1].do("UID MOVE %d Trash", apart.uidOf("moved"))
	sessions[2].do(`STORE 3 +FLAGS.SILENT (\Deleted)`)
	sessions[2].do("UID EXPUNGE %d", apart.uidOf("deleted"))
	sessions[3].Send("UID COPY %d Junk", apart.uidOf("copied"))
	sessions[3].Send(`UID STORE %d +FLAGS (\Flagged)`, apart.uidOf("copied"))
	must.Get(sessions[3].Wait())(t)
	must.Get(sessions[3].Wait())(t)

	folders := converged(t, p, user)
	expect(t, "INBOX", folders["INBOX"].contents(), `copied \Flagged`, "old", "other")
	expect(t, "Junk", folders["Junk"].contents(), "copied")
	expect(t, "Trash", folders["Trash"].contents(), "moved")
}
