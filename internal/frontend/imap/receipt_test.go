package imap_test

import (
	"context"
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
