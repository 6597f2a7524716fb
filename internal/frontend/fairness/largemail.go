package fairness

import (
	"context"
	"io"
)

const (
	// largeMail is the key under which all large messages are taken in. They may have any number of recipients.
	largeMail = "LARGE MAIL"
	// usualMail takes about a slice to hash and compress.
	usualMail = 512 << 10
)

// Intake reads a message from an MTA. Beyond a usual one's size, the caller's work between two reads is done in turns.
type Intake struct {
	ctx  context.Context
	pool *Pool
	from io.Reader
	read int
	turn *Turn // nil while the message is small
}

// Intake returns a reader of the message. The caller calls End. A wait ends with ctx, and the rest is then read without turns.
func (p *Pool) Intake(ctx context.Context, message io.Reader) *Intake {
	return &Intake{ctx: ctx, pool: p, from: message}
}

func (in *Intake) Read(p []byte) (int, error) {
	in.turn.BeginIO()
	n, err := in.from.Read(p)
	in.read += n
	if err != nil || in.read <= usualMail {
		in.turn.Rest()
		return n, err
	}
	if in.turn == nil {
		in.turn = in.pool.Open(largeMail).Turn()
	}
	_ = in.turn.Work(in.ctx) // the message must be read to its end even so
	return n, nil
}

// End gives up the turn, if it has one.
func (in *Intake) End() {
	if in.turn != nil {
		in.turn.Rest()
		in.turn.account.Close()
	}
}
