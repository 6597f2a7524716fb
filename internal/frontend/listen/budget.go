package listen

import (
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/support/openfiles"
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
		room := files.Room(openfiles.Client)
		if room <= 0 {
			everyStranger.thin(0)
		} else if room < files.Reserve/2 { // ahead of the need, as one who is evicted takes a moment to go
			everyStranger.thin(files.Reserve / 8)
		}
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
