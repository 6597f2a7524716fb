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
	c := s.Monitor.Copy(grace)
	c.Stale = s.Stale != nil && s.Stale()
	return c, nil
}

func (s *server) reload(context.Context, *http.Request) (struct{}, error) {
	if s.Reload == nil {
		return struct{}{}, nil
	}
	return struct{}{}, s.Reload()
}

// Reload returns once the side has read its configuration again.
func (c Client) Reload(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/api/reload", nil, new(struct{}))
}

// Copy returns what a host reports of this side.
func (c Client) Copy(ctx context.Context, grace time.Duration) (own healing.Copy, err error) {
	err = c.callWithin(ctx, maxStatus, http.MethodGet, "/api/copy?grace="+grace.String(), nil, &own)
	return own, err
}
