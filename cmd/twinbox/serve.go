package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/server/config"
	"twinbox.dev/twinbox/internal/storage/store"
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
	if err := s.Run(ctx); !errors.Is(err, store.ErrDamaged) {
		return err
	}
	told := ctx.Err() != nil
	stop() // from here on a signal ends the process, and isn't lost in the restart
	if told {
		return nil
	}
	return restart()
}

// restart runs this program afresh under the same process id, so that recovering from damage needs no supervisor.
func restart() error {
	if program, err := os.Executable(); err == nil {
		_ = syscall.Exec(program, os.Args, os.Environ()) // by its own name if it still has one, as ps shows that
	}
	err := syscall.Exec("/proc/self/exe", os.Args, os.Environ())
	return fmt.Errorf("%w, and the server can't restart itself (%w): start it again, and it will recover", store.ErrDamaged, err)
}

// An exec keeps the signal that was asked for at the parent's death only if the main thread makes it.
func init() { runtime.LockOSThread() }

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
