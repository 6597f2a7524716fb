package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/standinhost"
)

type standInCommand struct {
	Serve standInServeCommand `cmd:"" default:"withargs" help:"Run the service in the foreground. This is the default."`
	Enrol standInEnrolCommand `cmd:"" aliases:"enroll" help:"On a side, print the line that admits its pair, for the stand-in's file of pairs."`
}

type standInServeCommand struct {
	Dir     string           `default:"/var/lib/twinbox-stand-in" placeholder:"DIR" help:"Where to keep what the pairs lodge (${default})."`
	Pairs   string           `default:"/etc/twinbox/stand-in.pairs" placeholder:"FILE" help:"The pairs to admit (${default}). A change counts within a second."`
	Listen  []string         `default:":7072" placeholder:"ADDR" help:"Where the sides connect (${default})."`
	Allow   []config.Network `placeholder:"NET" help:"Who may connect, besides loopback, such as 10.0.5.0/24. By default anybody may try, and only loopback gets the metrics."`
	Metrics []string         `placeholder:"ADDR" help:"Where to serve /metrics, such as 127.0.0.1:7073."`
	lifelineFlag
}

func (c standInServeCommand) Run() error {
	look := make(chan os.Signal, 1) // it follows its file by itself too
	signal.Notify(look, syscall.SIGHUP)
	log, flush := serviceLog()
	defer flush()
	ctx, stop := untilSignal()
	defer stop()
	c.atEOF(stop)
	port := config.Listener{Listen: c.Listen, Allow: c.Allow}
	if len(c.Allow) == 0 {
		port.Allow = config.Everyone()
	}
	host, err := standinhost.Open(standinhost.Options{Dir: c.Dir, Admission: standinhost.PairsFile(c.Pairs), Port: port,
		Metrics: config.Listener{Listen: c.Metrics, Allow: c.Allow}, Look: look, Log: log})
	if err != nil {
		return err
	}
	return host.Run(ctx)
}

type standInEnrolCommand struct {
	configFlag
	Name  string      `arg:"" optional:"" help:"What the stand-in is to call the pair. In a fleet, by default its name there."`
	Quota config.Size `default:"20GiB" placeholder:"SIZE" help:"How much the pair may keep there (${default}): all the mail of its longest outage."`
}

func (c standInEnrolCommand) Run() error {
	server, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	name := cmp.Or(c.Name, server.Pair)
	if name == "" {
		return errors.New("give the pair a name, as in: twinbox stand-in enrol mail")
	}
	keys, err := server.Peer.Keys()
	if err != nil {
		return err
	}
	// During a change of key the peer may have only the old one. A side that has both tells the stand-in of the new.
	line, err := standinhost.Line(name, keys[len(keys)-1], c.Quota)
	fmt.Print(line)
	return err
}
