package imap_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug CL6.
func TestMailThatNeverReachedTheClientStaysUnseen(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	other := s.selected(t, "ann")
	other.fill("", "\r\n"+strings.Repeat("x", 600<<10), 0)
	c := s.selected(t, "ann")
	must.Succeed(t, c.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	c.send("x FETCH 1 BODY[]")
	time.Sleep(time.Second) // the server's kernel takes it all meanwhile
	c.Close()
	other.says("STATUS INBOX (UNSEEN)", "UNSEEN 1", 1)
}

// Bug CL6.
func TestAClientThatPipelinesGetsEveryAnswerOfAServerThatStops(t *testing.T) {
	t.Parallel()
	s := startPair(t, testLimits()).sides[0]
	c := s.selected(t, "ann")
	c.fill("", "\r\n"+strings.Repeat("x", 600<<10), 0)
	must.Succeed(t, c.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	c.send(strings.Repeat("x FETCH 1 BODY.PEEK[]\r\n", 1000))
	c.await("x OK")
	go s.Shutdown(context.Background())
	time.Sleep(100 * time.Millisecond)
	c.await("* BYE [UNAVAILABLE]")
}

// Bug LO5.
func TestAClientMayWriteAllItsCommandsBeforeItReadsItsMail(t *testing.T) {
	t.Parallel()
	c := startPair(t, testLimits()).sides[0].selected(t, "ann")
	text := "\r\n" + strings.Repeat("x", 300<<10)
	c.fill("", text, 0)
	must.Succeed(t, c.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	must.Succeed(t, c.Conn.(*net.TCPConn).SetWriteBuffer(64<<10))
	appends := strings.Repeat(fmt.Sprintf("a APPEND Sent {%d+}\r\n%s\r\n", len(text), text), 40)
	c.send("f FETCH 1 BODY[]\r\n" + appends + "z NOOP")
	c.await("z OK")
	c.says("STATUS INBOX (UNSEEN)", "UNSEEN 0", 1)
	c.says("STATUS Sent (MESSAGES)", "MESSAGES 40", 1)
}
