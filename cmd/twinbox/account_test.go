package main

import (
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestRunningServersFollowAccountCommands(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 1})
	account := func(stdin string, args ...string) string {
		return succeeds(t, stdin, slices.Concat([]string{"account"}, args, []string{"--config", p.A.ConfigFile})...)
	}
	account("first\n", "add", "Ann@x", "--quota", "1KiB")
	account("", "add", "help@x", "--members", "ann@x")
	must.Succeed(t, deliver(p.A.LMTP, "help@x", "hello"))
	must.Await(t, "a member sees the shared mail", func() bool { return inbox(p.B.IMAP, "help@x*ann@x", "first") == 1 })
	if reply, _ := deliver(p.A.LMTP, "ann@x", strings.Repeat("x", 2000)).(client.Reply); reply.Code != 452 {
		t.Errorf("over quota: %v", reply)
	}

	account("second", "passwd", "ann@x", "--scheme", "SSHA")
	must.Await(t, "the new password works", func() bool { return inbox(p.A.IMAP, "ann@x", "second") == 0 })
	account("", "remove", "help@x")
	must.Await(t, "the removed account is unknown", func() bool {
		reply, _ := deliver(p.B.LMTP, "help@x", "hello").(client.Reply)
		return reply.Code == 550
	})
	if got, want := account("", "list", "--json"), `{"name":"u0@example.test"}`+"\n"+`{"name":"ann@x","quota":1024}`+"\n"; got != want {
		t.Errorf("listed %q, want %q", got, want)
	}
	expect(t, p.A, "export help@x "+t.TempDir(), 0, "Wrote 1 message")
	expect(t, p.A, "account list Ann@x", 0, "^ann@x  quota 1KiB\n$")
	expect(t, p.A, "account list help@x", 1, "no such account")
	must.Succeed(t, p.Stop())
}

func TestAnAddressCanNameAFolder(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	for _, address := range []string{"u0+Junk@example.test", "u0+Absent@example.test", "U0@example.test"} {
		must.Succeed(t, deliver(p.A.LMTP, address, "for "+address))
	}
	awaitCalm(t, p)
	expect(t, p.B, "inspect "+pair.User(0), 0, `INBOX +both +2 `, `Junk +both +1 `)
}
