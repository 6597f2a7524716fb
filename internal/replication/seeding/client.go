package seeding

import (
	"context"
	"errors"
	"io"
	"path"
	"time"

	"twinbox.dev/twinbox/internal/storage/segment"
)

// A Client is the seed's end of one connection. It is of no more use after an error, but for ErrGone.
type Client struct {
	Conn   io.ReadWriter
	Window *Window // for files
}

func (c Client) ask(r request) (a answer, err error) {
	if err = writeNote(c.Conn, r); err == nil {
		err = readNote(c.Conn, &a, maxAnswer)
	}
	switch {
	case err != nil:
		return a, err
	case a.Gone:
		return a, ErrGone
	case a.Error != "":
		return a, errors.New(a.Error)
	case a.Size < 0:
		return a, errors.New("a file's size is negative")
	}
	return a, nil
}

// Ping takes a round trip.
func (c Client) Ping() error {
	_, err := c.ask(request{})
	return err
}

// Checkpoint has the survivor make one, and keep it until this connection ends or stands still. Only pings may follow.
func (c Client) Checkpoint() (*Listing, error) {
	a, err := c.ask(request{Checkpoint: true})
	if err == nil && a.Listing == nil {
		err = errors.New("the answer has no listing")
	}
	return a.Listing, err
}

// File begins to read one of a checkpoint's. The caller must read all of it, or end ctx.
func (c Client) File(ctx context.Context, l *Listing, name string) (*io.LimitedReader, error) {
	content, _, err := c.open(ctx, request{File: path.Join(l.Folder, name)})
	return content, err
}

// Segment is File for one of mail.
func (c Client) Segment(ctx context.Context, id segment.ID) (_ *io.LimitedReader, age time.Duration, _ error) {
	return c.open(ctx, request{Segment: id.String()})
}

func (c Client) open(ctx context.Context, r request) (*io.LimitedReader, time.Duration, error) {
	a, err := c.ask(r)
	if err != nil {
		return nil, 0, err
	}
	go c.Window.grantAll(ctx, c.Conn, a.Size)
	return &io.LimitedReader{R: arriving{c.Conn, c.Window}, N: a.Size}, a.Age, nil
}
