package listen

import (
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/support/openfiles"
)

const (
	// timeToSpeak is enough for a distant client to begin TLS or a login.
	timeToSpeak = 2 * time.Second
	// timeToLeave is enough for one who is evicted to hear why, unless it refuses to read.
	timeToLeave = 50 * time.Millisecond
)

type budgeted struct {
	net.Listener
	use   openfiles.Use
	log   *slog.Logger
	quiet rate.Sometimes
}

// Budgeted closes at once the connections for which the process has no file to spare.
func Budgeted(l net.Listener, use openfiles.Use, log *slog.Logger) net.Listener {
	return &budgeted{Listener: l, use: use, log: log, quiet: rate.Sometimes{Interval: 10 * time.Second}}
}

func (l *budgeted) Accept() (net.Conn, error) {
	files := openfiles.Process
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		release := everyStranger.findFile(files, l.use)
		if release != nil {
			return &counted{conn, release}, nil
		}
		conn.Close()
		l.quiet.Do(func() {
			l.log.Warn("turning connections away: raise the limit on open files", "listen", l.Addr(), "limit", files.Limit, "files_for_sessions", files.Clients())
		})
	}
}

// TakeFile counts a file that a client needs besides its connection, until release is called. It returns nil if there is none.
func TakeFile() (release func()) { return everyStranger.findFile(openfiles.Process, openfiles.Client) }

// findFile is files.Take for a new connection. While any file is free, only those who have had time to speak are evicted.
// After that a newcomer waits for the file of the one that it evicts, so that it costs one connection and not both.
func (s *Strangers) findFile(files *openfiles.Budget, use openfiles.Use) (release func()) {
	if files.Room(openfiles.Client) < files.Reserve/2 {
		s.evictSilent(files.Reserve/8, timeToSpeak)
	}
	release = files.Take(use)
	for release == nil && s.evictAny() {
		release = files.TakeWithin(use, timeToLeave)
	}
	return release
}

type counted struct {
	net.Conn
	release func()
}

// Raw is for hopOf.
func (c *counted) Raw() net.Conn { return hopOf(c.Conn) }

func (c *counted) Close() error {
	defer c.release()
	return c.Conn.Close()
}
