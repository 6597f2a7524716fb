// Twinbox is a mail server that keeps every mailbox on both sides of a pair.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands lists the subcommands, each in a file of its own with a Run method.
type commands struct {
	Up          upCommand          `cmd:"" help:"Start a pair on this machine, with a few accounts and some mail."`
	Serve       serveCommand       `cmd:"" help:"Run one side of a pair in the foreground."`
	Status      statusCommand      `cmd:"" help:"Say how a pair or a fleet stands: link, backlog, catch-up, and anything stuck."`
	Console     consoleCommand     `cmd:"" help:"Print a link to the web console, with the admin token in it."`
	Inspect     inspectCommand     `cmd:"" help:"Show an account's folders on both sides, and where renumbered messages went."`
	Verify      verifyCommand      `cmd:"" help:"Check and compare all mail on both sides, and repair what is damaged."`
	Loss        lossCommand        `cmd:"" help:"List the mail that is damaged or lost on both sides, or acknowledge its loss."`
	Quarantine  quarantineCommand  `cmd:"" help:"Decide on mail from an old disk that its user may have deleted since."`
	Resume      resumeCommand      `cmd:"" help:"Make a side with an old or empty disk serve, when its peer is gone for good."`
	DeclareGone declareGoneCommand `cmd:"" help:"Say that the peer's machine is lost, so that mail which comes until it is replaced keeps its UIDs."`
	ReplacePeer replacePeerCommand `cmd:"" help:"Say that the peer's machine is lost, and write the files for a new one."`
	Seed        seedCommand        `cmd:"" help:"On a new machine, copy the other side's mail before this one joins the pair."`
	Retire      retireCommand      `cmd:"" help:"Take this machine out of service for good, so that its successor changes no UID."`
	Reinstate   reinstateCommand   `cmd:"" help:"Put a machine that has been replaced back into service."`
	Admit       admitCommand       `cmd:"" help:"Take the mail of a machine that this side refuses, and let it in."`
	Volume      volumeCommand      `cmd:"" help:"Say that one of a server's volumes has been replaced."`
	Init        initCommand        `cmd:"" help:"Write the configuration and the key for a new pair."`
	Config      configCommand      `cmd:"" help:"Work with a configuration file."`
	Account     accountCommand     `cmd:"" help:"Edit the accounts: in a fleet's directory, or in the file of each side of a lone pair."`
	Quota       quotaCommand       `cmd:"" help:"Show how much accounts hold, and may hold."`
	Folders     foldersCommand     `cmd:"" help:"List accounts' folders, with their sizes."`
	Mail        mailCommand        `cmd:"" help:"Search, move or expunge mail, in one account or in all."`
	Undelete    undeleteCommand    `cmd:"" help:"Bring back mail that was deleted within keep_deleted (14 days)."`
	Renumber    renumberCommand    `cmd:"" help:"List the folders with a wide gap in their UIDs, or close it under a new UIDVALIDITY."`
	ACL         aclCommand         `cmd:"" name:"acl" help:"List or change who may open an account's folders."`
	Sessions    sessionsCommand    `cmd:"" help:"List or end clients' sessions."`
	Fleet       fleetCommand       `cmd:"" help:"Set up and look after a fleet of hosts, which heals by itself."`
	Host        hostCommand        `cmd:"" help:"Work with the hosts of a fleet."`
	Side        sideCommand        `cmd:"" help:"Work with one side of a pair that runs on hosts."`
	Pair        pairCommand        `cmd:"" help:"Work with the pairs of a fleet."`
	Domain      domainCommand      `cmd:"" help:"Keep all accounts of a domain on one pair of a fleet."`
	Rebalance   rebalanceCommand   `cmd:"" help:"Move accounts until the pairs of a fleet have equally many."`
	Route       routeCommand       `cmd:"" help:"Tell Postfix and nginx which servers of a fleet hold an account."`
	StandIn     standInCommand     `cmd:"" help:"On a third machine, keep what a side acknowledges while its peer is away."`
	Import      importCommand      `cmd:"" help:"Move in from another mail server."`
	Export      exportCommand      `cmd:"" help:"Write an account, or all, as a Maildir."`
	Backup      backupCommand      `cmd:"" help:"Copy a running server's data, or keep an off-site copy of a pair up to date."`
	Restore     restoreCommand     `cmd:"" help:"Bring back a server, or an account's deleted mail, from a backup."`
	Version     versionCommand     `cmd:"" help:"Print the version, and the formats that it reads."`
	Help        helpCommand        `cmd:"" help:"Explain a command, or with --man print the man page."`
	Completion  completionCommand  `cmd:"" help:"Print the script that lets a shell complete commands and flags."`
	Complete    completeCommand    `cmd:"" hidden:"" passthrough:""`

	VersionFlag kong.VersionFlag `name:"version" help:"Print the version."`
}

// configFlag is part of every command that works on one server.
type configFlag struct {
	Config string `short:"c" placeholder:"FILE" default:"/etc/twinbox/twinbox.toml" env:"TWINBOX_CONFIG" help:"The server's configuration (${default})."`
}

func main() {
	syscall.Umask(0o077) // nearly all that we, or Pebble, write is mail or a secret
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	command := parse(os.Args[1:])
	respell(command)
	command.FatalIfErrorf(command.Run())
}

func parserOptions() []kong.Option {
	return []kong.Option{
		kong.Name("twinbox"),
		kong.Description("A mail server that keeps every mailbox on both sides of a pair. To see it work: twinbox up"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.ShortUsageOnError(),
		kong.PostBuild(strictValues),
		kong.Vars{"version": versionLine()},
	}
}

// untilSignal ends at the first Ctrl-C or SIGTERM. A second one ends the process at once.
func untilSignal() (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}
