package main

// A side that is apart from its peer answers 550 for every name that it hasn't heard of, although it knows that it can't ask.
// So all mail that reaches it for an account that was added during the partition, or during its own outage, bounces for good.
// A server of a fleet answers 451 in the same state: only the one who can know may call a name unknown.

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestBugK7MailForAnAccountThatWasAddedWhileApartIsNotBounced(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, apart := range []bool{false, true} {
		t.Run(map[bool]string{false: "control: linked", true: "apart"}[apart], func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, "")
			answers(t, p.B, "nobody@x", 550)
			if apart {
				pairtest.Part(t, p.Pair)
			}
			add := command(t, "account", "add", "ann@x", "--scheme", "SSHA", "--config", p.A.ConfigFile)
			add.Stdin = strings.NewReader("secret\n")
			out, _ := add.CombinedOutput()
			answers(t, p.A, "ann@x", 250)

			if reply, _ := errors.AsType[client.Reply](deliver(p.B.LMTP, "ann@x", rand.Text())); reply.Code >= 500 {
				t.Errorf("side b bounces mail for an account that exists: %v\nthe command had said: %s", reply, out)
			}
		})
	}
}
