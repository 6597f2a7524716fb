package sieve

import (
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// At the end of a move the old pair forwards the account's mail to the new one.
func TestBugX6AScriptSeesEachAliasOfForwardedMail(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: "[sieve]\n" + stayLinked}})
	owner, former := scene{T: t, Pair: f.Pairs[0]}, scene{T: t, Pair: f.Pairs[1]}
	owner.install(owner.A, "main", `if envelope :contains "to" "old@" { fileinto "Trash"; } else { fileinto "Sent"; }`)
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	defer d.Close()
	must.Get(d.Update(t.Context(), user, func(record *directory.Account) error {
		record.Aliases = []auth.Alias{{Name: "old@example.test"}, {Name: "sales@example.test"}}
		return nil
	}))(t)
	// The move stays at its last step, as the side that would end it is paused.
	home := former.Servers()[mailbox.Home(user)]
	home.Pause()
	defer home.Resume()
	must.Get(d.Update(t.Context(), user, func(record *directory.Account) error {
		record.Move = &directory.Move{From: fleet.PairName(1), To: record.Pair, Phase: directory.Freeing, Step: "not over"}
		return nil
	}))(t)
	for _, alias := range []string{"old@example.test", "sales@example.test"} {
		must.Eventually(t, func() error { return former.try(former.Servers()[mailbox.Home(user).Peer()], alias, letter("order")) })
	}
	if got, want := must.Get(owner.contents(owner.A))(t), "Sent/order Trash/order"; got != want {
		t.Errorf("both recipients got a 250, and the account has %q, want %q", got, want)
	}
}
