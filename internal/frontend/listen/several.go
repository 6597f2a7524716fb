package listen

import (
	"errors"
	"net"
	"sync"
)

// several is one listener for the connections of many. Addr is that of the first.
type several struct {
	all      []net.Listener
	accepted chan net.Conn
	closed   chan struct{}
	closing  sync.Once
}

// merge takes listeners whose Accept fails only once they are closed.
func merge(all []net.Listener) net.Listener {
	if len(all) == 1 {
		return all[0]
	}
	s := &several{all: all, accepted: make(chan net.Conn), closed: make(chan struct{})}
	for _, l := range all {
		go s.pass(l)
	}
	return s
}

func (s *several) pass(l net.Listener) {
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		select {
		case s.accepted <- conn:
		case <-s.closed:
			conn.Close()
		}
	}
}

func (s *several) Accept() (net.Conn, error) {
	select {
	case conn := <-s.accepted:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *several) Addr() net.Addr { return s.all[0].Addr() }

func (s *several) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return closeAll(s.all)
}

func closeAll(all []net.Listener) (problems error) {
	for _, l := range all {
		problems = errors.Join(problems, l.Close())
	}
	return problems
}
