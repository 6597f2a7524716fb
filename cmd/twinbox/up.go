package main

import (
	"os"

	"twinbox.dev/twinbox/internal/ops/demo"
)

type upCommand struct {
	Pairs *int   `placeholder:"N" help:"How many pairs to start: 1, or as many as there are hosts. Several get a directory and a router."`
	Hosts int    `placeholder:"N" help:"Put them on so many hosts, with agents and a healer. The console can then destroy one."`
	Dir   string `default:"twinbox-demo" placeholder:"DIR" help:"Where to keep their files and mail (${default})."`
	Port  int    `default:"11430" placeholder:"P" help:"The first of the ports, eight for each pair and a few more (${default}); 0 picks free ones."`
}

func (c upCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	if c.Pairs == nil {
		c.Pairs = new(max(1, c.Hosts))
	}
	return demo.Run(ctx, demo.Options{Pairs: *c.Pairs, Hosts: c.Hosts, Dir: c.Dir, Port: c.Port, Out: os.Stdout})
}
