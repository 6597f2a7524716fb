package replica

import (
	"context"
	"errors"
	"io"
	"math"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// remoteBody reads a body on the peer without keeping a copy. A side whose disk is full goes on
// storing the peer's facts, so it lists mail that it has no room for, and clients must be able to read that.
type remoteBody struct {
	link *link
	id   mailbox.ContentID

	piece []byte // the last that was fetched
	at    int64
}

const remotePiece = 256 << 10

// bodyRange asks for the piece of a body that begins at an offset.
type bodyRange struct {
	id mailbox.ContentID
	at int64
}

func (r *bodyRange) Code(c *codec.Coder) {
	codec.Array(c, 1, r.id[:])
	codec.Int(c, 2, &r.at)
}

func (b *remoteBody) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		if at := offset + int64(n); at < b.at || at >= b.at+int64(len(b.piece)) {
			b.at = at
			if b.piece, err = b.link.Calls.Call(b.link.ctx, codec.Append([]byte{callRead}, &bodyRange{b.id, at})); err != nil {
				return n, err
			} else if len(b.piece) == 0 {
				return n, io.EOF
			}
		}
		n += copy(p[n:], b.piece[offset+int64(n)-b.at:])
	}
	return n, nil
}

func (b *remoteBody) Close() error { return nil }

func (l *link) answerRead(request []byte) ([]byte, error) {
	var r bodyRange
	if err := codec.Decode(request, &r); err != nil || r.at < 0 {
		return nil, codec.ErrMalformed
	}
	body, err := l.r.opts.Bodies.Read(r.id)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	piece := make([]byte, remotePiece)
	n, err := body.ReadAt(piece, r.at)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return piece[:n], err
}

// obtainForChange is obtainAll for a COPY or a MOVE. That is how most clients delete, so on a full disk the bodies go into the reserve.
func (h *Session) obtainForChange(ctx context.Context, lacking []ledger.Lack) error {
	refusal := h.obtainAll(ctx, lacking)
	l, bodies := h.a.r.state.Load().link, h.a.r.opts.Bodies
	if l == nil || !errors.Is(refusal, backend.ErrDiskFull) {
		return refusal
	}
	var size int64
	wanted := map[mailbox.ContentID]bool{}
	for _, line := range lacking {
		if !wanted[line.Content] {
			wanted[line.Content], size = true, size+line.Size
		}
	}
	if size >= bodies.Overdraft() { // so that one command which fails anyway leaves the room to others
		return refusal
	}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(8)
	for id := range wanted {
		fetches.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			pin, err := bodies.PutInReserve(ctx, io.NewSectionReader(&remoteBody{link: l, id: id}, 0, math.MaxInt64))
			if err != nil {
				return err
			}
			defer pin.Release()
			if pin.Content() != id {
				return errPeerLacks
			}
			return nil
		})
	}
	if fetches.Wait() != nil {
		return refusal
	}
	return nil
}
