package manage

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// unconfirmingStore activates a script, and then can't confirm that.
type unconfirmingStore struct{ backend.ScriptStore }

func (unconfirmingStore) ActivateScript(context.Context, string, string) error {
	return backend.ErrUnconfirmed
}

func TestBugB2AChangeOfScriptsThatWasMadeNeverGetsNo(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	log := maillog.New(maillog.Options{Handler: slog.DiscardHandler})
	go NewServer(Options{Store: unconfirmingStore{}, Auth: anybody{}, Fairness: fairness.NewPool(fairness.Limits{}), Strangers: 10, MailLog: log}).Serve(t.Context(), l)
	c := must.Get(net.Dial("tcp", l.Addr().String()))(t)
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	fmt.Fprint(c, `AUTHENTICATE "PLAIN" "AGFubgBzZWNyZXQ="`+"\r\n"+`SETACTIVE "discard"`+"\r\nLOGOUT\r\n")
	if said, _ := io.ReadAll(c); strings.Contains(string(said), "\nNO") || !strings.Contains(string(said), "\nBYE") {
		t.Errorf("the answers were %q", said)
	}
}
