package admin

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"time"

	"twinbox.dev/twinbox/internal/replication/machines"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// A client that moves costs the peer up to 3 ms of a core.
	leavingPerCore = 250
	// noticeTime lets routers and balancers hear that a side is not ready. They ask each second.
	noticeTime = 2 * time.Second
)

func (s *server) retire(ctx context.Context, _ *http.Request) (struct{}, error) {
	err := s.Node.Retire(ctx, s.sendAway)
	if err != nil && !errors.Is(err, machines.ErrUnheard) {
		err = refusal{http.StatusConflict, err}
	}
	return struct{}{}, err
}

// sendAway ends every session. The side is not ready by then.
func (s *server) sendAway(ctx context.Context, gently bool) error {
	if gently && !sleep.For(ctx, noticeTime) {
		return ctx.Err()
	}
	began, each := time.Now(), time.Second/time.Duration(leavingPerCore*runtime.GOMAXPROCS(0))
	for i, open := range s.MailLog.Sessions() {
		if gently && !sleep.For(ctx, time.Until(began.Add(time.Duration(i)*each))) {
			return ctx.Err()
		}
		open.End()
	}
	if gently || s.ShareAccounts == nil {
		return nil
	}
	return s.ShareAccounts(ctx)
}

// Retire is machines.Machines.Retire. It may be repeated until it returns nil.
func (c Client) Retire(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/api/retire", nil, new(struct{}))
}
