package status

import (
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

func TestAnAccountThatIsSetAsideIsNamedUntilItJoins(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		t := r.T
		r.Tweak = func(o *node.Options) { o.Lease = time.Second }
		r.Start(rig.A)
		r.Start(rig.B)
		r.Settle()
		a, b := r.Sides[rig.A].Node, r.Sides[rig.B].Node
		monitors := [2]*Monitor{NewMonitor(a, ""), NewMonitor(b, "")}
		headline := func() string { return Judge("", [2]Side{monitors[0].Side(false), monitors[1].Side(false)}).Headline() }
		var once sync.Once
		a.OnLag(func(time.Duration) { once.Do(func() { panic("a bug, inside one of the account's steps") }) })
		account := a.Open("ann@example.org*1")
		defer account.Close()
		created := make(chan error, 1) // the client waits for the retry
		go func() { created <- account.Create(t.Context(), "Work", "") }()

		must.Await(t, "both sides have set it aside", func() bool { return monitors[0].Side(false).Aside+monitors[1].Side(false).Aside == 2 })
		if got := headline(); !strings.HasPrefix(got, "CRITICAL: set aside") || !strings.Contains(got, " ann@example.org;") {
			t.Errorf("status says %q", got)
		}
		page := httptest.NewRecorder()
		monitors[1].Metrics().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
		if !strings.Contains(page.Body.String(), "\ntwinbox_accounts_set_aside 1\n") {
			t.Errorf("the metrics don't count it:\n%s", page.Body)
		}
		must.Await(t, "it has been tried again", func() bool { return strings.HasPrefix(headline(), "OK") })
		must.Succeed(t, <-created)
	})
}

// Bug C11. Most of this disk is reserved, and counts neither way.
func TestTheDiskIsMeasuredAsDfDoes(t *testing.T) {
	for used, want := range map[uint64]string{78: "OK", 80: "WARNING: side a's disk is filling up (80% used)"} {
		a, b := nodetest.Pair(t, func(o *node.Options) {
			o.FS.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 300 << 30, UsedBytes: used << 30, AvailBytes: (100 - used) << 30})
		})
		warns := NewMonitor(a, "")
		warns.DiskWarning = 80
		quiet := NewMonitor(b, "")
		must.Await(t, want, func() bool {
			return strings.HasPrefix(Judge("", [2]Side{warns.Side(false), quiet.Side(false)}).Headline(), want)
		})
	}
}
