package listen

import (
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/support/openfiles"
)

// timeToSpeak is enough for a distant client to begin TLS or a login.
const timeToSpeak = 2 * time.Second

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
		everyStranger.makeRoom(files)
		release := files.Take(l.use)
		if release != nil {
			return &counted{conn, release}, nil
		}
		conn.Close()
		l.quiet.Do(func() {
			l.log.Warn("turning connections away: raise the limit on open files", "listen", l.Addr(), "limit", files.Limit, "files_for_sessions", files.Clients())
		})
	}
}

// makeRoom is called for each new connection. It begins ahead of the need, as one who is evicted takes a moment to go.
func (s *Strangers) makeRoom(files *openfiles.Budget) {
	room, margin := files.Room(openfiles.Client), files.Reserve/8
	switch {
	case room <= 0:
		s.thin(0, 0)
	case room < margin:
		s.thin(margin, 0)
	case room < files.Reserve/2:
		s.thin(margin, timeToSpeak)
	}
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
