package chaos

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"twinbox.dev/twinbox/internal/lab/history"
)

// An Operator is the person, or the script, who causes faults for a pair on other machines.
// Each request is a line that begins with "please", and the answer is any line, once it is done.
// It is for one goroutine.
type Operator struct {
	clients *Clients
	in      *bufio.Reader
	out     io.Writer
}

// NewOperator records the faults with these clients' requests.
func NewOperator(c *Clients, in io.Reader, out io.Writer) *Operator {
	return &Operator{c, bufio.NewReader(in), out}
}

// Ask makes a request, and waits until it has been done.
func (o *Operator) Ask(ctx context.Context, request string) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Fprintf(o.out, "please %s, and then press Enter\n", request)
	answer := make(chan error, 1)
	go func() {
		_, err := o.in.ReadString('\n')
		answer <- err
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-answer:
		if err != nil {
			return fmt.Errorf("nobody answered the request to %s: %w", request, err)
		}
		return nil
	}
}

// Cause asks for a fault, and records it from the first request until the last answer.
func (o *Operator) Cause(ctx context.Context, fault history.Fault, side history.Side, cause, repair string) Repair {
	return o.clients.inject(&history.Event{Fault: fault, Side: side},
		func() error { return o.Ask(ctx, cause) }, func() error { return o.Ask(ctx, repair) })
}

// Cut asks for a partition.
func (o *Operator) Cut(ctx context.Context) Repair {
	return o.Cause(ctx, history.Link, "", "cut the link", "heal the link")
}
