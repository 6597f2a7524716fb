package sieve

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/sink"
)

func TestAMoveWaitsForTheQueueAndTakesScriptsAndMemosAlong(t *testing.T) {
	t.Parallel()
	relay := must.Get(sink.Start())(t)
	defer relay.Close()
	relay.Answer(func(string, sink.Mail) string { return "421 Down" })
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: fmt.Sprintf("[sieve]\nrelay = %q\n%s", relay.Addr(), stayLinked)}})
	from, to := scene{t, f.Pairs[0], relay}, scene{t, f.Pairs[1], relay}
	from.install(from.A, "main", `vacation "Away."; redirect "boss@example.net"; fileinto "Sent";`)
	from.deliver(from.B, "before")

	moved := make(chan error, 1)
	go func() {
		_, err := f.Run(t.Context(), "", "account", "move", user, fleet.PairName(1))
		moved <- err
	}()
	from.awaitLog(from.Servers()[mailbox.Home(user)], "a move is waiting.*2 messages waiting for the relay")
	relay.Answer(nil)
	must.Succeed(t, <-moved)

	to.wantScripts(to.B, "main*")
	to.deliver(to.A, "before")
	to.deliver(to.A, "after")
	to.wantMail("Sent/after Sent/before")
	to.wantSent("Auto: before>"+sender, "after>boss@example.net", "before>boss@example.net")
}
