package main

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/support/logqueue"
)

// outliveTheLogsReader keeps Go from ending the program at the first line that nobody reads.
func outliveTheLogsReader() { signal.Ignore(syscall.SIGPIPE) }

type lifelineFlag struct {
	UntilEOF bool `name:"until-eof" hidden:"" help:"Stop when standard input ends, as it does when a parent dies."`
}

func (f lifelineFlag) atEOF(stop func()) {
	if f.UntilEOF {
		go func() {
			io.Copy(io.Discard, os.Stdin)
			stop()
		}()
	}
}

// serviceLog is for a command that runs for good, and must go on while its log is blocked or gone. Defer flush.
func serviceLog() (log *slog.Logger, flush func()) {
	outliveTheLogsReader()
	queue := logqueue.New(os.Stderr)
	return slog.New(slog.NewTextHandler(queue, nil)), func() { queue.Flush(time.Second) }
}
