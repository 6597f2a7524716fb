package main

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestStatusFollowsAnOutage(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	expect(t, p.B, "status", 0, "^OK: linked", `link +linked for \S+ +linked for`, `disk only +no mail +no mail`)

	p.Wire.Cut()
	for i := range 3 {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(0), fmt.Sprint(i)))
	}
	sent := time.Now() // status gives only an upper bound, which may fall
	awaitStatus(t, p.A, "the mail has aged", func(p status.Pair) bool { return time.Since(sent) > time.Second && p.Sides[0].Backlog.Oldest >= 1 })
	expect(t, p.A, "status", 1, "^WARNING: apart", `disk only +3 messages, \d+ B, for up to \d+s +\?`, "set admin.peer")
	expect(t, p.A, "status --json", 1, `"state":"apart"`, `"oldest_account":"u0@`)
	if _, open := page(t, "GET", "http://"+p.A.Admin+"/api/status"); strings.Contains(open, "u0@") {
		t.Errorf("an account is named without the token: %s", open)
	}
	if _, text := page(t, "GET", "http://"+p.A.Admin+"/metrics"); !strings.Contains(text, "\ntwinbox_backlog_messages 3\n") ||
		!strings.Contains(text, "\ntwinbox_ack_seconds_count 3\n") {
		t.Errorf("the metrics miss the three messages:\n%s", text)
	}

	must.Succeed(t, p.B.Stop())
	expect(t, p.B, "status", 2, "^CRITICAL: side b is down")
	must.Succeed(t, p.B.Configure(fmt.Sprintf("admin.peer = %q", p.A.Admin)))
	must.Succeed(t, p.B.Start())
	awaitStatus(t, p.B, "b sees a without a link", func(p status.Pair) bool { return p.Sides[0].Backlog.Messages == 3 })

	p.Wire.Heal()
	awaitCalm(t, p)
	_, text := page(t, "GET", "http://"+p.A.Admin+"/metrics")
	if !strings.Contains(text, `twinbox_lag_seconds_bucket{le="0.5"} 0`) || strings.Contains(text, "twinbox_lag_seconds_count 0") {
		t.Errorf("the lag doesn't show the outage:\n%s", text)
	}
	expect(t, &pair.Server{ConfigFile: "absent"}, "status", 3, "^UNKNOWN")
	expect(t, &pair.Server{ConfigFile: "absent"}, "status --json", 3, `^{"health":3,.*absent`)
}

// The names are read from the document that promises them.
func TestStatusKeepsItsJSONNames(t *testing.T) {
	t.Parallel()
	side := status.Side{Error: "rare", Findings: []status.Finding{{Kind: "rare"}}, Backlog: status.Backlog{Account: "rare"}, Seat: status.Seat{Term: 1}}
	text := must.Get(json.Marshal(status.Pair{CatchUp: &status.CatchUp{ETA: 1}, Sides: [2]status.Side{side, side}}))(t)
	var pair map[string]any
	must.Succeed(t, json.Unmarshal(text, &pair))
	sides, _ := pair["sides"].([]any)
	if len(sides) != 2 {
		t.Fatalf("there are no two sides in %s", text)
	}
	a := sides[0].(map[string]any)
	document := string(must.Get(os.ReadFile("../../docs/monitoring.md"))(t))
	for row, object := range map[string]any{"the pair": pair, "a side": a, "`backlog`": a["backlog"], "`catch_up`": pair["catch_up"]} {
		line := regexp.MustCompile(`\n\| ` + row + ` \| (.+)`).FindStringSubmatch(document)
		if line == nil {
			t.Fatalf("the document has no row for %s", row)
		}
		have, _ := object.(map[string]any)
		for _, name := range regexp.MustCompile("`(\\w+)`(?: \\(.*?\\))?").FindAllStringSubmatch(line[1], -1) {
			if _, found := have[name[1]]; !found {
				t.Errorf("%s has lost the name %q", row, name[1])
			}
		}
	}
}

// noise is the rest of a message that doesn't compress.
func noise(size int) string {
	bytes := make([]byte, size)
	rand.Read(bytes)
	return "noise\r\n\r\n" + base64.StdEncoding.EncodeToString(bytes)
}

// Facts cross in a moment, and leave no change in the backlog. The mail is still on one disk, and growing old there.
func TestStatusCountsBodiesThatHaveNotCrossed(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	p.Wire.Cut()
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), noise(8<<20)))
	delivered := time.Now()
	p.Wire.SetRate(256 << 10)
	p.Wire.Heal()
	awaitStatus(t, p.A, "only the body is left, and has aged", func(p status.Pair) bool {
		return p.Sides[0].Current && p.Sides[1].Current && p.Sides[0].Backlog.Changes == 0 && time.Since(delivered) > 3*time.Second
	})
	expect(t, p.B, "status", 1, "^WARNING: catching up.*every mailbox is current", `mailboxes current +\S+ after linking`, `both disks +not yet +not yet`,
		`this disk only +1 message, \S+ MiB, for up to \d+s +no mail`, `peer's disk only +no mail +1 message`)
	age := time.Since(delivered).Seconds()
	if a := must.Get(admin.Client{Address: p.A.Admin}.Status(t.Context()))(t).Sides[0]; a.Backlog.Messages != 1 || float64(a.Backlog.Oldest) < age {
		t.Errorf("after %.1f s, the backlog is %+v", age, a.Backlog)
	}
	_, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics")
	for _, want := range []string{"current 1", "caught_up 0", "safe_after_seconds 0", "bodies_awaited 1"} {
		if !strings.Contains(metrics, "\ntwinbox_"+want+"\n") {
			t.Errorf("the metrics lack twinbox_%s", want)
		}
	}

	p.Wire.SetRate(0)
	awaitCalm(t, p)
	awaitStatus(t, p.A, "both clocks have stopped", func(p status.Pair) bool {
		return 0 < p.Sides[0].CurrentAfter && p.Sides[0].CurrentAfter < p.Sides[0].SafeAfter
	})
}

// An account that is always busy has a queue of its own. When the head of that has crossed, the rest is no younger.
func TestStatusNeverMakesMailOnOneDiskYounger(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	p.Wire.SetRate(256 << 10)
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), noise(768<<10)))
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), noise(1<<20)))
	delivered := time.Now()
	must.Await(t, "both have crossed", func() bool {
		age := time.Since(delivered).Seconds()
		b := must.Get(admin.Client{Address: p.A.Admin}.Status(t.Context()))(t).Sides[0].Backlog
		if b.Messages > 0 && float64(b.Oldest) < age {
			t.Fatalf("after %.1f s, the backlog is %+v", age, b)
		}
		return b.Messages == 0
	})
}

func TestStatusEstimatesACatchUp(t *testing.T) {
	t.Parallel()
	const users = 100
	p := pairtest.Start(t, pair.Options{Users: users, Config: `peer.lease = "10s"`})
	awaitCalm(t, p)
	p.Wire.Cut()
	for i := range users {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(i), noise(48<<10)))
	}
	p.Wire.SetRate(512 << 10)
	p.Wire.Heal()
	awaitStatus(t, p.B, "b tells how long a's backlog will take", func(p status.Pair) bool {
		return p.State == status.CatchingUp && p.CatchUp.Done > 0 && p.CatchUp.ETA > 0 && p.Sides[0].Backlog.Messages > 0
	})
	p.Wire.SetRate(0)
	awaitCalm(t, p)
}
