package main

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/server/config"
)

type serveCommand struct {
	configFlag
	UntilEOF bool   `name:"until-eof" hidden:"" help:"Stop when standard input ends, as it does when a parent dies."`
	Demo     string `hidden:"" help:"Where twinbox up takes the console's buttons."`
}

func (c serveCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	// Operators send this for a reload, which needs no asking here.
	signal.Ignore(syscall.SIGHUP)
	if c.UntilEOF {
		go func() {
			io.Copy(io.Discard, os.Stdin)
			stop()
		}()
	}
	s, err := c.server()
	if err != nil {
		return err
	}
	s.Demo = c.Demo
	return s.Run(ctx)
}

// nameAccount makes the log say an account's name, where the mail store knows only its key.
func nameAccount(_ []string, a slog.Attr) slog.Attr {
	if a.Key == "account" {
		a.Value = slog.StringValue(auth.NameOf(a.Value.String()))
	}
	return a
}

// server reads the configuration and the files that it names.
func (f configFlag) server() (*server.Server, error) {
	c, err := config.Load(f.Config)
	if err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: c.LogLevel, ReplaceAttr: nameAccount}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if c.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	return server.New(c, version(), slog.New(handler))
}
