package imap

import (
	"net"

	"twinbox.dev/twinbox/internal/auth"
)

type session struct {
	conn net.Conn
	user auth.Account
}

func newSession(_ *Server, conn net.Conn) *session { return &session{conn: conn} }

func (s *session) serve()     { s.abort() }
func (s *session) end(string) {}
func (s *session) abort()     { s.conn.Close() }
