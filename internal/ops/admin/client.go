package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/ops/inspect"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Client asks one server's admin port. That server asks its peer.
type Client struct {
	Address string
	Via     *trust.Channel
}

// AwaitReady returns once /readyz says so, or with the last error when ctx ends.
func (c Client) AwaitReady(ctx context.Context) error {
	for {
		err := c.call(ctx, http.MethodGet, "/readyz", nil, nil)
		if err == nil || !sleep.For(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// maxStatus is many times a real one. The console asks every pair of a fleet, and believes none with its memory.
const maxStatus = 1 << 20

// Status returns how the pair stands. On loopback it needs no token.
func (c Client) Status(ctx context.Context) (p status.Pair, err error) {
	return p, c.callWithin(ctx, maxStatus, http.MethodGet, "/api/status", nil, &p)
}

// linkedPatience outlasts the server's wait for a silent peer.
const linkedPatience = 5 * time.Second

// Linked reports whether the server has a link to its peer.
func (c Client) Linked(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, linkedPatience)
	defer cancel()
	p, err := c.Status(ctx)
	apart := func(s status.Side) bool { return s.Error == "" && !s.Linked }
	return err == nil && !apart(p.Sides[0]) && !apart(p.Sides[1]), err
}

// Inspect returns both sides' records of an account.
func (c Client) Inspect(ctx context.Context, q inspect.Request) (p inspect.Pair, err error) {
	query := url.Values{"account": {q.Account}, "folder": {q.Folder}, "limit": {fmt.Sprint(q.Limit)}}
	return p, c.call(ctx, http.MethodGet, "/api/inspect?"+query.Encode(), nil, &p)
}

// Verify has both sides check all that they hold. It stops when ctx ends. It goes on with the run that resume names, unless that is 0.
func (c Client) Verify(ctx context.Context, resume int64) (sides [2]Verified, err error) {
	return sides, c.call(ctx, http.MethodPost, fmt.Sprint("/api/verify?resume=", resume), nil, &sides)
}

// Resume has this side serve what it has, without its peer.
func (c Client) Resume(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/api/resume", nil, new(struct{}))
}

// DeclareGone tells this side that its peer's machine is lost.
func (c Client) DeclareGone(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/api/declare-gone", nil, new(struct{}))
}

// Reinstate puts a machine that has been replaced back into service.
func (c Client) Reinstate(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/api/reinstate", nil, new(struct{}))
}

// Admit lets in a machine that this side is turning away.
// changes is "keep" or "drop", or "" to let it in only if it has none.
func (c Client) Admit(ctx context.Context, machine, changes string) error {
	return c.call(ctx, http.MethodPost, "/api/admit?"+url.Values{"machine": {machine}, "changes": {changes}}.Encode(), nil, new(struct{}))
}

// Discard drops what a machine has lodged with a stand-in, and the server keeps for the operator.
func (c Client) Discard(ctx context.Context, machine string) error {
	return c.call(ctx, http.MethodPost, "/api/admit?discard&machine="+url.QueryEscape(machine), nil, new(struct{}))
}

func (c Client) call(ctx context.Context, method, path string, body []byte, result any) error {
	return c.callWithin(ctx, math.MaxInt64, method, path, body, result)
}

// callWithin fails if the answer is longer than limit.
func (c Client) callWithin(ctx context.Context, limit int64, method, path string, body []byte, result any) error {
	answer, err := c.Open(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer answer.Close()
	if result == nil {
		return nil
	}
	return json.NewDecoder(io.LimitReader(answer, limit)).Decode(result)
}

// Open sends a request, and returns the answer as it comes. The caller closes it.
func (c Client) Open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.Via.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from the admin port %s (%w)", c.Address, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
		return nil, fmt.Errorf("%s: %s", c.Address, strings.TrimSpace(string(text)))
	}
	return response.Body, nil
}
