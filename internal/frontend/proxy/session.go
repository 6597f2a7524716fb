package proxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// writeTimeout is for either end to take one buffer, as at a server. How long a client may be silent is left to that.
	writeTimeout = 5 * time.Minute
	// quietAfter is how long a session must have carried nothing to be among the first to leave. It may be waiting for an answer all the same.
	quietAfter = 2 * time.Second
	busy       = math.MaxInt64

	// A session waits with a small buffer, and borrows a large one while much is flowing.
	smallBuffer, largeBuffer = 512, 32 << 10
	keepLarge                = 200 * time.Millisecond
)

var (
	largeBuffers = sync.Pool{New: func() any { return new([largeBuffer]byte) }}
	started      = time.Now()
)

type direction int

const (
	toClient direction = iota
	toServer
)

// An end is a connection under any TLS, and the stream over it.
type end struct{ raw, stream net.Conn }

// A Session is a client's connection to its server.
type Session struct {
	proxy   *Proxy
	dialect *Dialect
	side    Side

	ctx    context.Context // both connections end with it
	cancel context.CancelFunc

	client, server end
	in             *bufio.Reader // from the server, until the relay begins

	passed   atomic.Int64    // the server's bytes since the handshake that we are done with
	stirred  [2]atomic.Int64 // by direction: when something last went, since started, or busy
	over     atomic.Bool     // the server has said all
	staying  atomic.Bool     // it is being relayed, and has not been told to leave
	prompted atomic.Bool     // the server's last words may have asked for the rest of a command
}

// Close ends the session at once.
func (s *Session) Close() {
	s.cancel()
	s.proxy.forget(s)
}

// leave passes no more commands on. Only the server knows when it has answered those that it has, and it then hangs up.
func (s *Session) leave(patience time.Duration) {
	late := time.AfterFunc(patience, s.Close)
	context.AfterFunc(s.ctx, func() { late.Stop() })
	go func() {
		for s.mayBeSending() && sleep.For(s.ctx, 20*time.Millisecond) {
		}
		s.endInput()
	}()
}

// mayBeSending reports whether the client may be in the middle of a command, such as an upload.
func (s *Session) mayBeSending() bool {
	sent, answered := s.stirred[toServer].Load(), s.stirred[toClient].Load()
	return (sent > answered || s.prompted.Load()) && !s.isQuiet()
}

func (s *Session) endInput() {
	for _, c := range []net.Conn{s.server.stream, s.server.raw} {
		_ = c.(interface{ CloseWrite() error }).CloseWrite()
	}
}

func (s *Session) isQuiet() bool {
	return max(s.stirred[toClient].Load(), s.stirred[toServer].Load()) < int64(time.Since(started)-quietAfter)
}

// Relay takes a client's connection over, with what it has sent behind its login, and returns at once. So the caller's
// buffers, and the stack that its handshake has grown, are not kept for as long as the client stays.
func (s *Session) Relay(raw, stream net.Conn, pipelined []byte) {
	s.client = end{raw, stream}
	context.AfterFunc(s.ctx, func() { raw.Close() })
	raw.SetDeadline(time.Time{})
	early, _ := s.in.Peek(s.in.Buffered())
	fromServer, fromClient := s.source(s.server, early), s.source(s.client, pipelined)
	s.in = nil
	s.stirred[toClient].Store(int64(time.Since(started)))
	s.staying.Store(true)

	count := s.proxy.relayed.WithLabelValues(s.dialect.Service)
	count.Inc()
	heard, stopHearing := context.WithCancel(s.ctx)
	var hearing sync.WaitGroup
	hearing.Go(func() { s.hear(heard, fromClient) })
	go func() {
		defer count.Dec()
		defer s.Close()
		defer stopHearing()
		if fromServer.pour(s.sink(toClient)) != nil {
			return
		}
		s.over.Store(true)
		stopHearing()
		s.server.raw.Close()
		raw.SetReadDeadline(time.Now())
		hearing.Wait()
		listen.Close(s.ctx, raw, stream)
	}()
}

// hear copies what the client sends.
func (s *Session) hear(ctx context.Context, from *source) {
	to := s.sink(toServer)
	if s.dialect.Commits != nil {
		to = &committing{Writer: to, commits: s.dialect.Commits}
	}
	switch err := from.pour(to); {
	case err == errCommitted:
		s.sendReceipts(ctx)
	case err != nil || s.over.Load(): // the server's last words may still be on their way
	case from.failed:
		s.Close()
	default: // the server may still owe answers
		s.endInput()
	}
}

// sendReceipts keeps telling the server how much the client's machine has. A client may ask for mail, delete it and
// quit in one go. If the server took our own machine's word, a break behind us would take that mail's last copy.
func (s *Session) sendReceipts(ctx context.Context) {
	for told, since := int64(-1), time.Now(); ; {
		if passed := s.passed.Load(); passed != told {
			if listen.AwaitReceipt(ctx, s.client.raw, writeTimeout) != nil {
				break
			}
			if _, err := fmt.Fprintf(s.server.stream, "%s%d\r\n", Receipt, passed); err != nil {
				return
			}
			told, since = passed, time.Now()
		}
		if !sleep.For(ctx, min(max(time.Since(since)/4, time.Millisecond), 100*time.Millisecond)) {
			return
		}
	}
	if ctx.Err() == nil {
		s.Close()
	}
}

var errCommitted = errors.New("the client has sent its last command")

// committing passes lines on, up to the one that commits.
type committing struct {
	io.Writer
	commits func(line string) bool
	begun   []byte // the start of the present line
}

func (c *committing) Write(p []byte) (int, error) {
	const enough = 16 << 10 // a server hangs up on a longer one
	n := 0
	for piece := range bytes.Lines(p) {
		n += len(piece)
		c.begun = append(c.begun, piece[:min(len(piece), enough-len(c.begun))]...)
		if piece[len(piece)-1] != '\n' {
			break
		}
		if c.commits(string(c.begun)) {
			if n, err := c.Writer.Write(p[:n]); err != nil {
				return n, err
			}
			return n, errCommitted
		}
		c.begun = c.begun[:0]
	}
	return c.Writer.Write(p)
}

type sink struct {
	session *Session
	way     direction
	to      end
	bytes   prometheus.Counter
}

func (s *Session) sink(way direction) io.Writer {
	return &sink{s, way, [...]end{s.client, s.server}[way], s.proxy.bytes.WithLabelValues([...]string{"client", "server"}[way])}
}

func (k *sink) Write(p []byte) (int, error) {
	s := k.session
	if k.way == toClient {
		s.prompted.Store(bytes.HasPrefix(p, []byte("+ ")))
	}
	s.stirred[k.way].Store(busy)
	k.to.raw.SetWriteDeadline(time.Now().Add(writeTimeout))
	n, err := k.to.stream.Write(p)
	s.stirred[k.way].Store(int64(time.Since(started)))
	if k.bytes.Add(float64(n)); k.way == toClient {
		s.passed.Add(int64(n))
	}
	return n, err
}

type source struct {
	end
	first  []byte
	over   *atomic.Bool
	failed bool // it has ended with something other than a goodbye
}

func (s *Session) source(from end, first []byte) *source {
	return &source{end: from, first: bytes.Clone(first), over: &s.over}
}

// pour copies until the source ends, and fails only if a write does.
func (f *source) pour(to io.Writer) error {
	if len(f.first) > 0 {
		if _, err := to.Write(f.first); err != nil {
			return err
		}
		f.first = nil
	}
	small := make([]byte, smallBuffer)
	var large *[largeBuffer]byte
	defer func() {
		if large != nil {
			largeBuffers.Put(large)
		}
	}()
	for {
		buffer, deadline := small, time.Time{}
		if large != nil {
			buffer, deadline = large[:], time.Now().Add(keepLarge)
		}
		if f.raw.SetReadDeadline(deadline); f.over.Load() { // checked second, or we might undo an interrupt
			return nil
		}
		n, err := f.stream.Read(buffer)
		if n > 0 {
			if _, err := to.Write(buffer[:n]); err != nil {
				return err
			}
		}
		switch {
		case large != nil && errors.Is(err, os.ErrDeadlineExceeded):
			largeBuffers.Put(large)
			large = nil
		case err != nil:
			f.failed = err != io.EOF
			return nil
		case large == nil && n == len(small):
			large = largeBuffers.Get().(*[largeBuffer]byte)
		}
	}
}
