package server

import (
	"io"
	"log/slog"
	"time"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/server/config"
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

func (s *Server) mailLogHandler() slog.Handler {
	if !s.config.MailLog {
		return slog.DiscardHandler
	}
	return logHandler(s.config, s.logQueue.Bulk(), nil)
}
