package backup

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"twinbox.dev/twinbox/internal/support/bufferpool"
)

const relayPiece = 512 << 10

// A relay is a pipe with room in it, so that the disk, the checks and the network all work at once.
type relay struct {
	ctx    context.Context // ends when nobody will read any more
	pieces chan []byte
	err    error // once pieces is closed

	piece, unread []byte
}

func newRelay(ctx context.Context, room int) *relay {
	return &relay{ctx: ctx, pieces: make(chan []byte, room/relayPiece)}
}

func (r *relay) Write(p []byte) (int, error) {
	if err := r.take(bytes.NewReader(p), int64(len(p))); err != nil {
		return 0, err
	}
	return len(p), nil
}

// take writes so many bytes of a reader.
func (r *relay) take(from io.Reader, size int64) error {
	for ; size > 0; size -= relayPiece {
		piece := bufferpool.Get(int(min(size, relayPiece)))
		if _, err := io.ReadFull(from, piece); err != nil {
			return err
		}
		select {
		case r.pieces <- piece:
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
	}
	return nil
}

// end follows the last write. The reader gets the error, if there is one.
func (r *relay) end(err error) {
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	r.err = cmp.Or(err, io.EOF)
	close(r.pieces)
}

// await returns once there is something to read.
func (r *relay) await() error {
	if len(r.unread) > 0 {
		return nil
	}
	bufferpool.Put(r.piece)
	r.piece = <-r.pieces
	r.unread = r.piece
	if r.piece == nil {
		return r.err
	}
	return nil
}

func (r *relay) Read(p []byte) (int, error) {
	if err := r.await(); err != nil {
		return 0, err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
