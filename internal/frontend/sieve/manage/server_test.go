package manage

import (
	"io"
	"net"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestThereAreNoMoreStrangersThanThereMayBeSessions(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	go NewServer(Options{Auth: auth.New(nil), Fairness: fairness.NewPool(fairness.Limits{}), Strangers: 10_000}).Serve(t.Context(), l)
	dial := func() net.Conn {
		c := must.Get(net.Dial("tcp", l.Addr().String()))(t)
		t.Cleanup(func() { c.Close() })
		must.Get(c.Read(make([]byte, 1)))(t)
		return c
	}
	beforeItsTimeout := time.Now().Add(loginTimeout * 3 / 4)
	oldest := dial()
	oldest.SetDeadline(beforeItsTimeout)
	for range maxSessions {
		dial()
	}
	must.Get(io.ReadAll(oldest))(t)
}
