package offsite

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// silence is how long a side may send nothing. One that hangs may be holding up the other's bodies.
const silence = 20 * time.Second

// call passes take each file of the answer, which it may keep.
func call(ctx context.Context, server transfer.Client, verb string, request, answer any, take func([]byte) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(silence, func() { cancel(fmt.Errorf("it has sent nothing for %v", silence)) })
	defer watchdog.Stop()
	visit := func(_ string, size int64, content io.Reader) error {
		if take == nil || size > lengthSize+segment.MaxLength {
			return errors.New("it has sent a file that nobody asked for")
		}
		data := make([]byte, size)
		if _, err := io.ReadFull(content, data); err != nil {
			return err
		}
		watchdog.Stop()
		defer watchdog.Reset(silence)
		return take(data)
	}
	send := func(w *transfer.Writer) error { return w.Record(request) }
	return server.Call(ctx, verbPrefix+verb, send, func(r transfer.Reader) error { return r.Tee(postponer{watchdog}).Read(answer, visit) })
}

type postponer struct{ watchdog *time.Timer }

func (p postponer) Write(arrived []byte) (int, error) {
	p.watchdog.Reset(silence)
	return len(arrived), nil
}

// Retire tells a side that nobody follows it any more, so that it stops warning of that.
func Retire(ctx context.Context, server transfer.Client) error {
	return call(ctx, server, tellRetire, true, nil, nil)
}
