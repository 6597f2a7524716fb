// Twinlab puts load and faults on a pair of mail servers, and checks every
// answer. It speaks only LMTP and IMAP to them.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"twinbox.dev/twinbox/internal/lab/bench"
	"twinbox.dev/twinbox/internal/lab/scenario"
)

// commands lists the subcommands. Each has a Run method, which may take a context.Context.
type commands struct {
	Sim      simCommand       `cmd:"" help:"Play random faults against the replication rules, in simulated time."`
	Bench    bench.Command    `cmd:"" help:"Measure a pair, and check every answer."`
	Chaos    chaosCommand     `cmd:"" help:"Run a pair under load and faults, and check what its clients saw against each promise."`
	Scenario scenario.Command `cmd:"" help:"Play one case of a peer that is behind, slow or silent, and hold the pair to its limits."`
	Drive    driveCommand     `cmd:"" help:"Put the load of chaos on a pair that is already running, and record it for check."`
	Heal     bench.HealSteps  `cmd:"" help:"Run one step of bench heal on a fleet that is already running."`
	Check    checkCommand     `cmd:"" help:"Check records against each promise."`
	Attacker bench.Attacker   `cmd:"" hidden:"" help:"The attacker of bench bully, which starts it."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands{},
		kong.Name("twinlab"),
		kong.Description("Load, faults and benchmarks for a pair of mail servers, over LMTP and IMAP only."),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
	)
	command.FatalIfErrorf(command.Run())
}
