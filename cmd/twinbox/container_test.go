package main

import (
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug K195.
func TestInTheContainerImageLoopbackIsAStranger(t *testing.T) {
	t.Parallel()
	var env []string
	for _, line := range regexp.MustCompile(`(?m)^ENV (TWINBOX_.*)`).FindAllSubmatch(must.Get(os.ReadFile("../../packaging/Containerfile"))(t), -1) {
		env = append(env, string(line[1]))
	}
	p := pairtest.New(t, pair.Options{})
	for _, s := range p.Servers() {
		server := exec.CommandContext(t.Context(), pairtest.Program(t), "serve", "--config", s.ConfigFile)
		server.Env = append(os.Environ(), env...)
		must.Succeed(t, server.Start())
		t.Cleanup(func() { server.Wait() })
	}
	must.Eventually(t, func() error { return exec.Command(pairtest.Program(t), "status", "--config", p.A.ConfigFile).Run() })

	if c, err := client.DialLMTP(p.A.LMTP, time.Minute); err == nil {
		c.Close()
		t.Error("LMTP takes mail")
	}
	c := must.Get(client.DialIMAP(p.A.IMAP, time.Minute))(t)
	defer c.Close()
	if c.Login(pair.User(0), pair.Password) == nil {
		t.Error("IMAP takes a password without TLS")
	}
	page := must.Get(http.Get("http://" + p.A.Admin + "/api/status"))(t)
	if page.Body.Close(); page.StatusCode != http.StatusForbidden {
		t.Errorf("status without a token gets %s", page.Status)
	}
}
