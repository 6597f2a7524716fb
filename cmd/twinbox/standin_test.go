package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestAStandInFollowsItsFileOfPairs(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{StandIn: true})
	standIn := p.StandIn
	check := func(want string) {
		t.Helper()
		must.Eventually(t, func() error {
			if out := succeeds(t, "", "config", "check", p.B.ConfigFile); !strings.Contains(out, want) {
				return fmt.Errorf("config check says:\n%s", out)
			}
			return nil
		})
	}
	metric := func(want string) {
		t.Helper()
		must.Eventually(t, func() error {
			answer := must.Get(http.Get("http://" + standIn.Metrics + "/metrics"))(t)
			defer answer.Body.Close()
			if text, _ := io.ReadAll(answer.Body); !strings.Contains(string(text), "\n"+want+"\n") {
				return fmt.Errorf("the metrics lack %s:\n%s", want, text)
			}
			return nil
		})
	}
	list := func(text string) { must.Succeed(t, os.WriteFile(standIn.PairsFile, []byte(text), 0o600)) }
	serve := []string{"stand-in", "--dir", standIn.Dir, "--pairs", standIn.PairsFile, "--listen", "127.0.0.1:0"}

	check("can't be used")
	refuses(t, "give the pair a name", "stand-in", "enrol", "--config", p.A.ConfigFile)
	list("mail nonsense\n")
	refuses(t, "line 1: the code", serve...)
	list("")
	must.Succeed(t, standIn.Start(t.Context()))
	check("twinbox stand-in enrol")
	refuses(t, "another stand-in", serve...)

	line := succeeds(t, "", "stand-in", "enrol", "mail", "--quota", "1KiB", "--config", p.A.ConfigFile)
	list(line)
	check("admits this pair")
	metric(`twinbox_keeper_quota_bytes{pair="mail"} 1024`)
	must.Succeed(t, os.Remove(standIn.PairsFile))
	metric("twinbox_keeper_list_ok 0")
	check("admits this pair")
	list("# " + line)
	check("twinbox stand-in enrol")
	metric("twinbox_keeper_list_ok 1")

	for value, want := range map[string]string{`["mail-c"]`: "hosts and ports", `["c:1", "c:1"]`: "twice", fmt.Sprintf("%q", p.A.Peer): "third machine"} {
		must.Succeed(t, p.A.Configure("stand_in = "+value))
		refuses(t, want, "config", "check", p.A.ConfigFile)
	}
}
