package peer

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestADownloadBringsItsPartsInOrderAndThenItsFailure(t *testing.T) {
	a, b := newRig(t).link()
	go a.Calls.Serve(nil)
	go b.Calls.Serve(func(ctx context.Context, request []byte) ([]byte, error) {
		send := PartSender(ctx)
		return nil, errors.Join(send(request), send(nil), send(request[:1]), errors.New("that is all"))
	})
	request := bytes.Repeat([]byte("many pieces "), 30_000)
	var parts [][]byte
	err := a.Calls.Download(t.Context(), Download{Request: request, Class: Bodies, Room: 1000, Take: func(part []byte) error {
		parts = append(parts, part)
		return nil
	}})
	if err == nil || err.Error() != "that is all" || len(parts) != 3 || !bytes.Equal(parts[0], request) || len(parts[1]) != 0 || string(parts[2]) != "m" {
		t.Errorf("got %d parts, and %v", len(parts), err)
	}
}

func TestADownloadThatIsNotTakenHoldsUpOnlyItsSender(t *testing.T) {
	const size, room = 10_000, 50_000
	a, b := newRig(t).link()
	var sent atomic.Int64
	ended := make(chan error, 1)
	go a.Calls.Serve(nil)
	go b.Calls.Serve(func(ctx context.Context, request []byte) (_ []byte, err error) {
		send := PartSender(ctx)
		if send == nil {
			return request, nil
		}
		for ; err == nil; sent.Add(size) {
			err = send(make([]byte, size))
		}
		ended <- err
		return nil, err
	})
	enough := errors.New("enough")
	err := a.Calls.Download(t.Context(), Download{Class: Bodies, Room: room, Take: func([]byte) error {
		for calls := 0; calls < 20 || sent.Load() < room; calls++ {
			must.Get(a.Calls.Call(t.Context(), []byte("echo")))(t)
		}
		if n := sent.Load(); n > room+2*size {
			t.Errorf("the peer has sent %d bytes", n)
		}
		return enough
	}})
	if why := <-ended; !errors.Is(err, enough) || !errors.Is(why, context.Canceled) || a.Err() != nil {
		t.Errorf("it ends with %v, its sender with %v, and the link with %v", err, why, a.Err())
	}
}

func FuzzDownloadFrames(f *testing.F) {
	f.Add(byte(callDownload), []byte{byte(Bodies), 0, 0, 1, 0, 'q'})
	f.Add(byte(callPart|callGoesOn), []byte("piece"))
	f.Add(byte(callRoom), []byte{0, 0, 0, 9})
	f.Fuzz(func(t *testing.T, kind byte, rest []byte) {
		d := &downloads{calls: new(Calls), requests: map[uint64][]byte{}}
		in := &inbox{arrived: make(chan struct{}, 1), room: 1}
		d.calls.inboxes.Store(uint64(1), in)
		for range 3 {
			d.hear(kind, 1, rest, func(u *upload, _ []byte) {
				if u.class < 0 || u.class >= classes {
					t.Errorf("an upload has class %d", u.class)
				}
			})
		}
		if len(in.parts) > 1 {
			t.Errorf("%d parts were taken, with room for one", len(in.parts))
		}
	})
}
