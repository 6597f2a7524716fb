package imap_test

import (
	"regexp"
	"strings"
	"testing"
)

// Bug B4. A client's connections share its cache. This one never listed the message, and its HIGHESTMODSEQ goes past the expunge.
func TestVanishedNamesMailThatOnlyAnotherConnectionHasSeen(t *testing.T) {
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

// Bug I4. A session looks for new mail only before UID FETCH and SEARCH, and not even then if another session has expunged anything.
// So a command that names the UID of acknowledged mail, which the client has from another of its connections, passes it over
// and gets OK. The answer to a UID COPY then announces the message, so the UID STORE and UID EXPUNGE behind it do reach it:
// it is deleted, and was never copied.

// arriveOnThePeer gives a session that has selected INBOX, and the UID of a message that another session, on the other side, has added since.
func arriveOnThePeer(t *testing.T, meanwhile ...string) (c *client, uid string) {
	p := startPair(t, testLimits())
	p.sides[0].deliver(t, "Subject: old\r\n\r\n")
	c, other := p.sides[0].selected(t, "ann"), p.sides[1].selected(t, "ann")
	for _, command := range meanwhile {
		other.do(command, "OK")
	}
	added := other.do(appendCommand("INBOX", "Subject: new\r\n\r\n"), "OK")
	return c, regexp.MustCompile(`APPENDUID \d+ (\d+)`).FindStringSubmatch(added)[1]
}

// Bug I4.
func TestTheNextCommandSeesMailThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{"control, a copy and deletion after NOOP": "NOOP", "a copy and deletion": "CAPABILITY"} {
		t.Run(name, func(t *testing.T) {
			c, uid := arriveOnThePeer(t)
			for _, command := range []string{first, "UID COPY " + uid + " Junk", "UID STORE " + uid + ` +FLAGS (\Deleted)`, "UID EXPUNGE " + uid} {
				c.do(command, "OK")
			}
			got := c.do(`LIST "" (INBOX Junk) RETURN (STATUS (MESSAGES))`, "OK")
			if !strings.Contains(got, "INBOX (MESSAGES 1)") || !strings.Contains(got, "Junk (MESSAGES 1)") {
				t.Errorf("one of two messages was filed in Junk, and the folders hold:\n%s", got)
			}
		})
	}
	t.Run("a MOVE", func(t *testing.T) {
		c, uid := arriveOnThePeer(t)
		c.do("UID MOVE "+uid+" Junk", "OK")
		c.says("STATUS Junk (MESSAGES)", "MESSAGES 1", 1)
	})
	for name, meanwhile := range map[string][]string{"control, a FETCH": nil, "a FETCH after another's expunge": {`STORE 1 +FLAGS (\Deleted)`, "EXPUNGE"}} {
		t.Run(name, func(t *testing.T) {
			c, uid := arriveOnThePeer(t, meanwhile...)
			c.says("UID FETCH "+uid+" BODY.PEEK[]", "Subject: new", 1)
		})
	}
}
