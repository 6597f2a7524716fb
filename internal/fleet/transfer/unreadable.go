package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Damage may show only in the middle of a body, when its size has been sent. So the sender makes up
// the length, and the receiver tells from the content id that these are not the message's bytes.

// ErrUnreadable ends the bytes of a message that the server doesn't have whole.
var ErrUnreadable = errors.New("the server can't read the message")

// sendReadable is Send for a receiver that checks. Bodies that aren't held go as empty files.
func (b *Bodies) sendReadable(ctx context.Context, from *replica.Replica, w *Writer, ids []mailbox.ContentID) error {
	send := func(id mailbox.ContentID) error {
		if pin := b.pins[id]; pin != nil {
			if content, err := from.Read(ctx, id); err == nil {
				defer content.Close()
				return w.File(id.String(), pin.Size(), &padded{io.NewSectionReader(content, 0, pin.Size())})
			}
		}
		return w.item(id.String(), nil)
	}
	for _, id := range ids {
		if err := errors.Join(send(id), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// padded gives zeros from its first error on.
type padded struct{ from io.Reader }

func (p *padded) Read(to []byte) (int, error) {
	if p.from == nil {
		clear(to)
		return len(to), nil
	}
	n, err := p.from.Read(to)
	if err != nil {
		p.from = nil
	}
	return n, nil
}

// checking has visit read each file, which is named by its content id, through a check of that.
func checking(visit Visitor) Visitor {
	if visit == nil {
		return nil
	}
	return func(name string, size int64, content io.Reader) error {
		return visit(name, size, checked{content, sha256.New(), name})
	}
}

type checked struct {
	from io.Reader
	sum  hash.Hash
	id   string
}

func (c checked) Read(to []byte) (int, error) {
	n, err := c.from.Read(to)
	if c.sum.Write(to[:n]); err == io.EOF && mailbox.ContentID(c.sum.Sum(nil)).String() != c.id {
		err = ErrUnreadable
	}
	return n, err
}
