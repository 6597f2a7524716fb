package imap_test

import "testing"

// Bug CL11.
func TestAPastedAddressAndASloppyEncodingAreUnderstood(t *testing.T) {
	t.Parallel()
	c := startPair(t, testLimits()).sides[0].selected(t, "ann")
	c.fill("", "From: \"Doe, Jo\" <jo@example.org>\r\nContent-Transfer-Encoding: base64;\r\n\r\naW52b2ljZQ==\r\n", 0)
	for range 2 { // the second time from summaries
		for _, key := range []string{`FROM "\"Doe, Jo\" <jo@example.org>"`, `FROM "Doe, Jo <jo@"`, "BODY invoice"} {
			c.says("SEARCH "+key, "SEARCH 1", 1)
		}
		c.says("FETCH 1 (PREVIEW BINARY.PEEK[1])", "invoice", 2)
	}
}

// Bug CL13.
func TestOnlyRev2OpensAGlobalMessage(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	rev1, rev2 := s.selected(t, "ann"), s.selected(t, "ann")
	rev1.fill("", "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\nContent-Type: message/Global\r\n\r\nSubject: enclosed\r\n\r\nwords\r\n"+
		"--b\r\nContent-Type: message/global\r\nContent-Transfer-Encoding: base64\r\n\r\naW52b2ljZQ==\r\n--b--\r\n", 0)
	for _, command := range []string{"UNSELECT", "ENABLE IMAP4rev2", "SELECT INBOX"} {
		rev2.do(command, "OK")
	}
	for range 2 { // neither gets a summary that the other has left
		for times, c := range []*client{rev1, rev2} {
			c.says("FETCH 1 (BODY BODYSTRUCTURE)", `"enclosed"`, 2*times)
			c.says("FETCH 1 BODY", "octet-stream", times)
			c.says("FETCH 1 BODY.PEEK[1.TEXT]", "words", times)
			c.says("FETCH 1 BINARY.PEEK[2]", "invoice", 1)
		}
	}
}
