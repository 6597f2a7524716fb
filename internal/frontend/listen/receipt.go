package listen

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// The kernel has no word for when all is acknowledged, so it is asked, at growing intervals.
const shortestPause, longestPause = 200 * time.Microsecond, 100 * time.Millisecond

// closingPatience is how long Close waits for a client that takes nothing. One that has vanished holds up a stop for that long.
const closingPatience = 2 * time.Second

// AwaitReceipt returns once the other end's machine has all that was written. It fails if that takes no byte
// for as long as patience, or has gone. The connection is the one under any TLS.
func AwaitReceipt(ctx context.Context, c net.Conn, patience time.Duration) error {
	return AwaitReceiptWhile(ctx, c, patience, func() {})
}

// AwaitReceiptWhile is AwaitReceipt that keeps calling help once the wait has grown long.
func AwaitReceiptWhile(ctx context.Context, c net.Conn, patience time.Duration, help func()) error {
	return whileUnacknowledged(ctx, c, patience, func(pause time.Duration) error {
		if pause == longestPause {
			help()
		}
		sleep.For(ctx, pause)
		return nil
	})
}

// HasReceipt reports whether AwaitReceipt would succeed at once.
func HasReceipt(c net.Conn) bool {
	left := 0
	return withSocket(c, func(fd uintptr) { left = unacknowledged(fd) }) && left == 0
}

// Close closes a stream, which is raw or TLS over it, so that what was written arrives.
// A closed socket answers any input with a reset, and drops what it has yet to send.
func Close(ctx context.Context, raw, stream net.Conn) {
	defer stream.Close()
	socket, ok := hopOf(raw).(interface {
		net.Conn
		CloseWrite() error
	})
	if !ok {
		return
	}
	if secure, ok := stream.(*tls.Conn); ok && secure.CloseWrite() != nil || socket.CloseWrite() != nil {
		return
	}
	dropInput := func(pause time.Duration) error {
		socket.SetReadDeadline(time.Now().Add(max(pause, 10*time.Millisecond)))
		if _, err := io.Copy(io.Discard, socket); !errors.Is(err, os.ErrDeadlineExceeded) {
			return io.EOF // no more can come, so the kernel will send the rest by itself
		}
		return nil
	}
	if whileUnacknowledged(ctx, raw, closingPatience, dropInput) == nil && HasInput(raw) {
		_ = dropInput(0)
	}
}

func whileUnacknowledged(ctx context.Context, c net.Conn, patience time.Duration, wait func(time.Duration) error) error {
	var before int
	began := time.Now()
	for progressed := began; ; {
		left, gone := 0, PresenceOf(c) == Gone // asked first, as it may take the rest and then go
		if !withSocket(c, func(fd uintptr) { left = unacknowledged(fd) }) {
			return net.ErrClosed
		}
		switch {
		case left == 0:
			return nil
		case gone:
			return syscall.ECONNRESET
		case ctx.Err() != nil:
			return ctx.Err()
		case left != before:
			before, progressed = left, time.Now()
		case time.Since(progressed) > patience:
			return os.ErrDeadlineExceeded
		}
		if err := wait(min(max(time.Since(began)/4, shortestPause), longestPause)); err != nil {
			return err
		}
	}
}
