package seeding

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/segment"
)

// A Survivor is the side that is copied.
type Survivor interface {
	// Checkpoint keeps one for as long as use runs.
	Checkpoint(ctx context.Context, use func(*Listing) error) error
	// These return how much of the file to send.
	OpenFile(name string) (vfs.File, int64, error)
	OpenSegment(segment.ID) (vfs.File, int64, error)
	Age(segment.ID) time.Duration
	Throttle() *segment.Throttle
}

// Serve answers one connection, until that ends or anything fails.
func Serve(ctx context.Context, conn io.ReadWriter, s Survivor) error {
	return serve(conn, func(r request) error {
		switch id, isSegment := segment.ParseID(r.Segment); {
		case r.Checkpoint:
			return refuse(conn, s.Checkpoint(ctx, func(l *Listing) error { return hold(conn, l) }))
		case isSegment:
			return send(conn, s, s.Age(id), func() (vfs.File, int64, error) { return s.OpenSegment(id) })
		case r.File != "":
			return send(conn, s, 0, func() (vfs.File, int64, error) { return s.OpenFile(r.File) })
		}
		return refuse(conn, errRequest)
	})
}

var errRequest = errors.New("this server doesn't know that request: run the same release on both machines")

// serve answers pings itself.
func serve(conn io.ReadWriter, other func(request) error) (err error) {
	for err == nil {
		var r request
		if err = readNote(conn, &r, maxRequest); err == io.EOF {
			return nil
		} else if err == nil && r == (request{}) {
			err = writeNote(conn, answer{})
		} else if err == nil {
			err = other(r)
		}
	}
	return err
}

func hold(conn io.ReadWriter, l *Listing) error {
	if err := writeNote(conn, answer{Listing: l}); err != nil {
		return err
	}
	return serve(conn, func(request) error { return errRequest })
}

func refuse(conn io.Writer, why error) error {
	if why != nil {
		_ = writeNote(conn, answer{Error: why.Error()}) // the connection ends anyway
	}
	return why
}

func send(conn io.ReadWriter, s Survivor, age time.Duration, open func() (vfs.File, int64, error)) error {
	file, size, err := open()
	if errors.Is(err, fs.ErrNotExist) {
		return writeNote(conn, answer{Gone: true})
	} else if err != nil {
		return refuse(conn, err)
	}
	defer file.Close()
	if err := writeNote(conn, answer{Size: size, Age: age}); err != nil {
		return err
	}
	return s.Throttle().Send(&granted{conn: conn}, file, size)
}
