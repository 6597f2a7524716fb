package chaos_test

import (
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A single server under both names is a perfect pair, and one that we didn't write,
// so long as its users take turns: Dovecot has races of its own (see journal/history-checker.md).
// An alarm here is a mistake in the clients or in the checker.
func TestOneDovecotAsBothSidesRaisesNoAlarm(t *testing.T) {
	p := pairtest.New(t, pair.Options{Dovecot: true, Config: chaos.DovecotConfig})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(p.A.Start())
	must(p.A.WaitReady(t.Context()))
	one := chaos.Endpoint{IMAP: p.A.IMAP, LMTP: p.A.LMTP}
	clients, err := chaos.NewClients(chaos.Target{
		Sides:    map[history.Side]chaos.Endpoint{history.A: one, history.B: one},
		Accounts: []string{pair.User(0), pair.User(1), pair.User(2)},
		Password: pair.Password,
	}, filepath.Join(t.TempDir(), chaos.RecordName), 1)
	must(err)
	must(clients.Prepare(t.Context()))
	traffic := chaos.Traffic{Seed: 1, Pace: 100 * time.Millisecond, NoRepeats: true, TakeTurns: true}
	must(clients.Drive(t.Context(), chaos.Plan{Traffic: traffic, Duration: 3 * time.Second}))
	report, err := clients.Check(history.Options{})
	must(err)
	if len(report.Broken()) > 0 {
		t.Error(report)
	}
}
