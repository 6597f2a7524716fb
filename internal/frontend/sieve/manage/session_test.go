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

	"twinbox.dev/twinbox/internal/accounts/auth"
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

// Bug B2.
func TestAChangeOfScriptsThatWasMadeNeverGetsNo(t *testing.T) {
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

// anybody lets everybody in.
type anybody struct{ Authenticator }

func (anybody) TakesTokens() bool        { return false }
func (anybody) Confirm(auth.Grant) error { return nil }

func (anybody) Login(_ context.Context, _ net.Addr, user, _, _ string) (auth.Grant, error) {
	return auth.Grant{Account: auth.Account{Name: user}}, nil
}

// waitingStore waits for ever in an upload, as for a peer, and hands over its context.
type waitingStore struct {
	backend.ScriptStore
	begun chan context.Context
}

func (s waitingStore) PutScript(ctx context.Context, _, _, _ string) error {
	s.begun <- ctx
	<-ctx.Done()
	return ctx.Err()
}

// Bug I6.
func TestAnEndedEditorsCommandIsCancelledAndTheNextIsNotRun(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	store, log := waitingStore{begun: make(chan context.Context, 2)}, maillog.New(maillog.Options{Handler: slog.DiscardHandler})
	go NewServer(Options{Store: store, Auth: anybody{}, Fairness: fairness.NewPool(fairness.Limits{}), Strangers: 10, MailLog: log}).Serve(t.Context(), l)
	c := must.Get(net.Dial("tcp", l.Addr().String()))(t)
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	const upload = `PUTSCRIPT "main" "discard;"` + "\r\n"
	fmt.Fprint(c, `AUTHENTICATE "PLAIN" "AGFubgBzZWNyZXQ="`+"\r\n"+upload+upload)
	command := <-store.begun
	if log.Sessions()[0].End(); command.Err() == nil {
		t.Error("the upload goes on")
	}
	said, _ := io.ReadAll(c) // on a starved machine the BYE may be cut off
	if len(store.begun) > 0 || strings.Count(string(said), "\nOK") > 2 || strings.Contains(string(said), "\nNO") {
		t.Errorf("an upload was answered, or the second was run: %q", said)
	}
}
