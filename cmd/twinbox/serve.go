package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/memory"
)

type serveCommand struct {
	configFlag
	DiskWarning uint `default:"80" placeholder:"PERCENT" env:"TWINBOX_DISK_WARNING" help:"Status warns once the disk, or disk_budget, is this full (${default}). 0 is never."`
	lifelineFlag
	Demo string `hidden:"" help:"Where twinbox up takes the console's buttons."`
}

func (c serveCommand) Run() error { return c.run(func(context.Context) bool { return true }) }

// run calls first before it reads the configuration, and goes on if that says so.
func (c serveCommand) run(first func(context.Context) bool) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	unhurried, hurry := context.WithCancel(context.Background())
	defer hurry()
	release := onSignals(stop, hurry)
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	outliveTheLogsReader()
	c.atEOF(stop)
	memory.Govern(unhurried)
	if !first(ctx) {
		return nil
	}
	s, err := c.server()
	if err != nil {
		return err
	}
	s.ConfigFile, s.Demo, s.DiskWarning, s.Unhurried = c.Config, c.Demo, c.DiskWarning, unhurried
	go func() {
		for range reloads {
			_ = s.Reload() // which logs it
		}
	}()
	if err := s.Run(ctx); !errors.Is(err, store.ErrDamaged) {
		return err
	}
	release() // so that a signal isn't lost in the restart
	if ctx.Err() != nil {
		return nil
	}
	return restart()
}

// onSignals takes the next step at each SIGINT or SIGTERM. After the last step, or after release, such a signal ends the process.
func onSignals(steps ...func()) (release func()) {
	signals, done := make(chan os.Signal, len(steps)), make(chan struct{})
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer close(done)
		defer signal.Stop(signals)
		for _, step := range steps {
			if _, came := <-signals; came {
				step()
			}
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
		<-done
	}
}

// restart runs this program afresh under the same process id, so that recovering from damage needs no supervisor.
func restart() error {
	signal.Ignore(syscall.SIGHUP) // or one would end the new program before it has asked for them
	if program, err := os.Executable(); err == nil {
		_ = syscall.Exec(program, os.Args, os.Environ()) // by its own name if it still has one, as ps shows that
	}
	err := syscall.Exec("/proc/self/exe", os.Args, os.Environ())
	return fmt.Errorf("%w, and the server can't restart itself (%w): start it again, and it will recover", store.ErrDamaged, err)
}

// An exec keeps the signal that was asked for at the parent's death only if the main thread makes it.
func init() { runtime.LockOSThread() }

// server reads the configuration and the files that it names.
func (f configFlag) server() (*server.Server, error) {
	c, err := config.Load(f.Config)
	if err != nil {
		return nil, err
	}
	return server.New(c, version(), os.Stderr)
}
