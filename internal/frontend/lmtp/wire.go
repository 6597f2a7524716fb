package lmtp

import (
	"bufio"
	"context"
	"errors"
	"net"
	"strings"
	"time"
)

const (
	readBuffer = 64 << 10 // most messages take one read
	maxLine    = 4096     // of a command; RFC 5321, section 4.5.3.1.4, asks for 512 and more for extensions
)

var errLineTooLong = errors.New("line too long")

// wire buffers a connection. Replies go out when the client's commands run dry, so a
// pipelined group is answered in one write (RFC 2920, section 3.2).
type wire struct {
	conn     net.Conn
	in       *bufio.Reader
	out      *bufio.Writer
	timeout  time.Duration
	stopping context.Context
	err      error // why no more can be read
}

func newWire(stopping context.Context, conn net.Conn, timeout time.Duration) *wire {
	w := &wire{conn: conn, timeout: timeout, stopping: stopping}
	w.in, w.out = bufio.NewReaderSize(w, readBuffer), bufio.NewWriter(w)
	return w
}

// Read fills w.in.
func (w *wire) Read(p []byte) (n int, err error) {
	w.flush()
	// Shutdown cuts a read short by moving its deadline. Setting ours before
	// looking at stopping means that we can't undo that unnoticed.
	w.conn.SetReadDeadline(time.Now().Add(w.timeout))
	if w.err == nil {
		w.err = w.stopping.Err()
	}
	if w.err == nil {
		n, w.err = w.conn.Read(p)
	}
	return n, w.err
}

// Write empties w.out.
func (w *wire) Write(p []byte) (int, error) {
	w.conn.SetWriteDeadline(time.Now().Add(w.timeout))
	return w.conn.Write(p)
}

// send queues a reply. An error in writing it shows at the next read.
func (w *wire) send(r reply) {
	w.out.WriteString(string(r))
	w.out.WriteString("\r\n")
}

func (w *wire) flush() {
	if err := w.out.Flush(); w.err == nil {
		w.err = err
	}
}

type command struct{ verb, args string }

// readCommand returns errLineTooLong after skipping such a line. Other errors are final.
func (w *wire) readCommand() (command, error) {
	line, err := w.in.ReadSlice('\n')
	tooLong := len(line) > maxLine
	for err == bufio.ErrBufferFull {
		_, err = w.in.ReadSlice('\n')
	}
	switch {
	case err != nil:
		return command{}, err
	case tooLong:
		return command{}, errLineTooLong
	}
	verb, args, _ := strings.Cut(strings.TrimRight(string(line), " \t\r\n"), " ")
	return command{strings.ToUpper(verb), args}, nil
}
