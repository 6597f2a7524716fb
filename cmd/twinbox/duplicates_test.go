package main

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func TestADuplicateIsLoggedAndCounted(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "twice"))
	awaitCalm(t, p)
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "twice"))
	expect(t, p.A, "status", 0, `duplicates dropped +0 +1\n`)
	if _, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics"); !strings.Contains(metrics, "\ntwinbox_duplicates_dropped_total 1\n") {
		t.Errorf("the metrics don't count it:\n%s", metrics)
	}
	must.Await(t, "it is logged", func() bool { return strings.Contains(p.B.Log(), "dropped a duplicate") })
}
