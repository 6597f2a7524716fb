package peer

import (
	"context"
	"errors"
	"testing"
)

func TestCalls(t *testing.T) {
	a, b := newRig(t).link()
	began, ended := make(chan struct{}), make(chan struct{})
	go a.Calls.Serve(nil)
	go b.Calls.Serve(func(ctx context.Context, request []byte) ([]byte, error) {
		switch string(request) {
		case "slow":
			began <- struct{}{}
			<-ctx.Done()
			ended <- struct{}{}
		case "huge":
			return make([]byte, MaxFrame), nil
		}
		return request, nil
	})
	slow := func(ctx context.Context) <-chan error {
		failed := make(chan error, 1)
		go func() {
			_, err := a.Calls.Call(ctx, []byte("slow"))
			failed <- err
		}()
		<-began
		return failed
	}

	ctx, cancel := context.WithCancel(t.Context())
	failed := slow(ctx)
	if _, err := a.Calls.Call(t.Context(), []byte("huge")); err == nil || a.Err() != nil {
		t.Errorf("an answer that is too long gave %v, and the link %v", err, a.Err())
	}
	if answer, err := a.Calls.Call(t.Context(), []byte("echo")); string(answer) != "echo" {
		t.Errorf("beside a slow call: %q, %v", answer, err)
	}
	cancel()
	if <-ended; !errors.Is(<-failed, context.Canceled) {
		t.Error("a call outlived its context")
	}

	failed = slow(t.Context())
	a.Close(nil)
	if <-ended; !errors.Is(<-failed, ErrClosed) {
		t.Error("a call outlived the link")
	}
}
