package server

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/server/config"
	"twinbox.dev/twinbox/internal/server/node"
)

// flushPatience is all that a blocked log can add to a stop.
const flushPatience = time.Second

func logHandler(c *config.Config, to io.Writer, replace func([]string, slog.Attr) slog.Attr) slog.Handler {
	options := &slog.HandlerOptions{Level: c.LogLevel, ReplaceAttr: replace}
	if c.LogFormat == "json" {
		return slog.NewJSONHandler(to, options)
	}
	return slog.NewTextHandler(to, options)
}

// nameAccount makes the log say an account's name, where the mail store knows only its key.
func nameAccount(_ []string, a slog.Attr) slog.Attr {
	if a.Key == "account" {
		a.Value = slog.StringValue(auth.NameOf(a.Value.String()))
	}
	return a
}

// keepMailLog runs the mail log until stop is called, which may be more than once.
func (s *Server) keepMailLog(n *node.Node) (stop func()) {
	handler := slog.DiscardHandler
	if s.config.MailLog {
		handler = logHandler(s.config, s.logQueue.Bulk(), nil)
	}
	s.mailLog = maillog.New(maillog.Options{Handler: handler, Store: n, Exists: s.accounts.Exists, Dropped: s.logQueue.Dropped, Warn: s.log})
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.mailLog.Run(ctx)
	}()
	return sync.OnceFunc(func() {
		cancel()
		select {
		case <-done:
		case <-time.After(flushPatience): // it may be reading from a disk that has hung
		}
	})
}
