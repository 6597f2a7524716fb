package directory_test

import (
	"errors"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestNoRuleIsSetWhileASideHasGoneBackToAReleaseThatIgnoresIt(t *testing.T) {
	d := start(t)
	add(t, d, "ann@x", "p")
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	set := func() error {
		_, err := d.Set(t.Context(), "ann@x", auth.Settings{Rules: auth.ChangeApp("phone", "{PLAIN}secret")}, true)
		return err
	}
	for range 2 {
		must.Succeed(t, d.Testify(t.Context(), "p", mailbox.B, protocol.Testimony{}))
		must.Succeed(t, set())
		must.Get(raw.Put(t.Context(), "/twinbox/1/witness/p/b", "", etcd.WithIgnoreValue()))(t) // as 1.0.0 testifies
		if err := set(); !errors.Is(err, auth.ErrRulesIgnored) {
			t.Errorf("got %v", err)
		}
	}
}
