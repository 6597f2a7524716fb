package main

import (
	"os"

	"twinbox.dev/twinbox/internal/ops/demo"
)

type upCommand struct {
	Pairs int    `default:"1" placeholder:"N" help:"How many pairs to start (${default}). Several get a directory and a router."`
	Dir   string `default:"twinbox-demo" placeholder:"DIR" help:"Where to keep their files and mail (${default})."`
	Port  int    `default:"11430" placeholder:"P" help:"The first of the ports, eight for each pair and a few more (${default}); 0 picks free ones."`
}

func (c upCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	return demo.Run(ctx, demo.Options{Pairs: c.Pairs, Dir: c.Dir, Port: c.Port, Out: os.Stdout})
}
