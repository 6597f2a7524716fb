package imap_test

import (
	"regexp"
	"testing"
)

// A client's connections share its cache. This one never listed the message, and its HIGHESTMODSEQ goes past the expunge.
func TestBugB4VanishedNamesMailThatOnlyAnotherConnectionHasSeen(t *testing.T) {
	t.Parallel()
	p := startPair(t, testLimits())
	p.sides[0].deliver(t, "Subject: old\r\n\r\n")
	c, other := p.sides[0].login(t), p.sides[1].selected(t, "ann")
	c.do("ENABLE QRESYNC", "OK")
	c.do("SELECT INBOX", "OK")
	uid := regexp.MustCompile(`APPENDUID \d+ (\d+)`).FindStringSubmatch(other.do(appendCommand("INBOX", "Subject: new\r\n\r\n"), "OK"))[1]
	cached := regexp.MustCompile(`MODSEQ \((\d+)`).FindStringSubmatch(other.do("UID FETCH "+uid+" MODSEQ", "OK"))[1]
	other.do("UID MOVE "+uid+" Trash", "OK")
	c.says("UID FETCH 1:* FLAGS (CHANGEDSINCE "+cached+" VANISHED)", "* VANISHED (EARLIER) "+uid+"\n", 1)
}
