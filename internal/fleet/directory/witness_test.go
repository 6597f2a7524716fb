package directory_test

import (
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
)

// During a fleet's upgrade, the commands of 1.2.0 lock no account unless each side has written both in one step.
func TestEachTestimonyTellsTheLastReleaseThatRulesAreObeyed(t *testing.T) {
	d := start(t)
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	for range 2 {
		must.Succeed(t, d.Testify(t.Context(), "p", mailbox.B, protocol.Testimony{}))
		testimony := must.Get(raw.Get(t.Context(), "/twinbox/1/witness/p/b"))(t).Kvs
		mark := must.Get(raw.Get(t.Context(), "/twinbox/1/witness/p/b-obeys-rules"))(t).Kvs
		if len(testimony) != 1 || len(mark) != 1 || mark[0].ModRevision != testimony[0].ModRevision {
			t.Errorf("the testimony is %v, and the mark %v", testimony, mark)
		}
	}
}
