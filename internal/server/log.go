package server

import (
	"io"
	"log/slog"
	"math"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// flushPatience is all that a blocked log can add to a stop.
const flushPatience = time.Second

// leveler is asked for each line, so that a reload counts at once.
type leveler func() slog.Level

func (l leveler) Level() slog.Level { return l() }

func (s *Server) logLevel() slog.Level { return slog.Level(s.latest.Load().LogLevel) }

func (s *Server) logHandler(to io.Writer, level leveler, replace func([]string, slog.Attr) slog.Attr) slog.Handler {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: replace}
	if s.config.LogFormat == "json" {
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
	return s.logHandler(s.logQueue.Bulk(), func() slog.Level {
		if !s.latest.Load().MailLog {
			return math.MaxInt
		}
		return s.logLevel()
	}, nil)
}
