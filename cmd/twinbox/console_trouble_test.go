package main

// What the console and `twinbox status` say of a pair in trouble. Bugs C10 and C11.

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/browser"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestTheConsoleComparesSidesThatAreApart(t *testing.T) {
	t.Parallel()
	tab := browser.Open(t)
	p := pairtest.New(t, pair.Options{Users: 1})
	must.Succeed(t, p.A.Configure(fmt.Sprintf("admin.peer = %q", p.B.Admin)))
	start(t, p.A, p.B)
	awaitCalm(t, p)
	send := func(s *pair.Server, subject string, n int) {
		for i := range n {
			must.Succeed(t, deliver(s.LMTP, pair.User(0), fmt.Sprint(subject, i)))
		}
	}
	send(p.A, "old ", 3)
	tab.Visit(consoleOf(t, p.A))
	tab.Await(`text("#state") == "linked"`)
	tab.Type("#account", pair.User(0)+"\r")
	tab.Await(`text("#verdict") == "identical" && count(".subject") == 6`)

	pairtest.Part(t, p)
	// A leader that has yet to see the cut numbers its mail.
	awaitStatus(t, p.A, "both sides have seen the cut", func(now status.Pair) bool { return !now.Sides[0].Linked && !now.Sides[1].Linked })
	send(p.A, "to a ", 2)
	send(p.B, "to b ", 2)
	tab.Await(`text("#folders").match(/2 not numbered/g).length == 2 && text("#verdict") == "may differ"`)
	send(p.A, "more to a ", 43)
	tab.Await(`text("#verdict") == "different" && /\b2\s+on the peer only/.test(text("#side-a")) && /45\s+on the peer only/.test(text("#side-b"))`)
	awaitStatusText(t, p.A, `peer's disk only +2 messages +45 messages`)

	must.Await(t, "side a shows its mail", func() bool { return inbox(p.A.IMAP, pair.User(0), pair.Password) == 48 })
	tab.Await(`count(".folder.a .lone") == 10 && count(".folder.b .subject") == 3 && count(".folder.b .tag:not(.uid)") == 0`)
	tab.Shoot("apart-unread")

	p.B.Kill()
	tab.Await(`/unknown\s+on the peer only/.test(text("#side-a")) && text("#verdict") == "unknown"`)
	awaitStatusText(t, p.A, `peer's disk only +unknown +\?`)
}

func TestDisksThatFillUp(t *testing.T) {
	t.Parallel()
	tab := browser.Open(t)
	p := pairtest.New(t, pair.Options{Users: 1, Env: []string{"TWINBOX_DISK_WARNING=80"}})
	must.Succeed(t, p.A.Configure("disk_budget = '2MiB'\npeer.lease = '30s'"))
	must.Succeed(t, p.B.Configure("disk_budget = '1MiB'\npeer.lease = '30s'"))
	start(t, p.A, p.B)
	awaitStatus(t, p.A, "the sides have linked", func(p status.Pair) bool { return p.State == status.Linked })
	fillUntil := func(enough func(status.Pair) bool) {
		awaitStatus(t, p.A, "enough mail has come", func(now status.Pair) bool {
			crossing := now.Sides[0].Backlog.Messages > 0 && !now.Sides[1].DiskFull
			if !enough(now) && !crossing {
				_ = deliver(p.A.LMTP, pair.User(0), noise(80<<10)) // the last may be deferred
			}
			return enough(now)
		})
	}
	fillUntil(func(p status.Pair) bool { return p.Sides[1].Stored > 820<<10 })
	awaitStatusText(t, p.A, `WARNING: side b's disk is filling up \([89]\d% used`)
	_, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics")
	if !regexp.MustCompile(`\ntwinbox_disk_used_ratio 0\.[89]`).MatchString(metrics) {
		t.Errorf("the metrics don't say how full the disk is:\n%s", metrics)
	}

	fillUntil(func(p status.Pair) bool { return p.Sides[0].Stored > 1500<<10 })
	tab.Visit(consoleOf(t, p.A))
	tab.Await(`/a [\d.]+ s/.test(text("figure:has(#lag) figcaption")) && /both disks: no/.test(text("#clocks"))`)
	awaitStatusText(t, p.A, `(?s)backlog on both disks +no.*\nlag +\d+s`)
	tab.Type("#account", pair.User(0)+"\r")
	tab.Await(`text("#verdict") == "bodies yet to cross" && text(".folder.b h3").includes("lacks the bodies")`)
	tab.Shoot("peer-full")

	fillUntil(func(p status.Pair) bool { return p.Sides[0].DiskFull })
	tab.Await(`["#state", "#side-a h3", "#side-b h3"].every((part) => text(part).includes("disk full: defers mail"))`)
	awaitStatusText(t, p.A, `IMAP +no new mail: disk full +no new mail: disk full`)
}

func TestTheConsoleTellsAHungServerFromABadToken(t *testing.T) {
	t.Parallel()
	tab := browser.Open(t)
	p := pairtest.Start(t, pair.Options{Users: 1})
	url, token, _ := strings.Cut(consoleOf(t, p.A), "#token=")
	tab.Visit(url)
	tab.Await(`text("#state") == "linked"`)
	tab.Type("#token", "“"+token+"”\r")
	tab.Await(`$("#token").placeholder.includes("Wrong token") && $("#offline").hidden && text("#state") == "linked"`)

	p.A.Pause()
	defer p.A.Resume()
	tab.Await(`text("#state") == "no answer" && text("#problems").includes("yet to answer") && !/serving|linked/.test(text("#pair"))`)
	tab.Shoot("hung")
	p.A.Resume()
	tab.Await(`text("#state") == "linked" && $("#offline").hidden`)
}

func consoleOf(t *testing.T, s *pair.Server) string {
	return strings.TrimSpace(succeeds(t, "", "console", "--config", s.ConfigFile))
}

func awaitStatusText(t *testing.T, s *pair.Server, pattern string) {
	t.Helper()
	must.Await(t, "status says "+pattern, func() bool {
		out, _ := command(t, "status", "--config", s.ConfigFile).Output() // its exit code is the pair's health
		return regexp.MustCompile(pattern).Match(out)
	})
}
