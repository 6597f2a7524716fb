package admin

import (
	"context"
	"net/http"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
)

// copy is for the host's agent. Unlike status, it never waits for the peer.
func (s *server) copy(_ context.Context, r *http.Request) (healing.Copy, error) {
	grace, err := time.ParseDuration(r.URL.Query().Get("grace"))
	if err != nil {
		return healing.Copy{}, refusal{http.StatusBadRequest, err}
	}
	c := s.Monitor.Side(false).Copy(grace)
	c.Stale = s.Stale != nil && s.Stale()
	return c, nil
}

// Copy returns what a host reports of this side.
func (c Client) Copy(ctx context.Context, grace time.Duration) (own healing.Copy, err error) {
	err = c.callWithin(ctx, maxStatus, http.MethodGet, "/api/copy?grace="+grace.String(), nil, &own)
	return own, err
}
