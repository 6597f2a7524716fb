package maillog

import (
	"bytes"
	"log/slog"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestOneAccountsFloodCostsOthersNoLines(t *testing.T) {
	var out bytes.Buffer
	l := New(Options{Handler: slog.NewTextHandler(&out, nil)}) // and no Run, so nothing that waits is written
	l.Acting(Client{}, auth.Account{Name: "bully"}, "").Did(make([]mailbox.Deed, maxPending))
	l.Acting(Client{}, auth.Account{Name: "ann"}, "").Did([]mailbox.Deed{{Verb: mailbox.Expunged, Content: mailbox.ContentID{1}}})
	if !bytes.Contains(out.Bytes(), []byte("account=ann id=M01")) {
		t.Errorf("the log has %q", out.Bytes())
	}
}
