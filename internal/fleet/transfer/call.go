package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Prefix begins the path of every call. Its number is the version of their records.
const Prefix = "/transfer/1/"

var errUnknownCall = errors.New("the server doesn't know")

// Mux serves calls. It must be behind access.Need, or access.NeedServer.
type Mux struct {
	http.ServeMux
	keyOf func(name string) string // nil in a fleet, where the directory gives all servers the same
}

// Handle serves a verb. serve must have read the request before it writes.
func (m *Mux) Handle(verb string, serve func(context.Context, Reader, *Writer) error) {
	m.HandleFunc("POST "+Prefix+verb, func(w http.ResponseWriter, r *http.Request) {
		_ = write(w, func(answer *Writer) error { // the caller gets the error, or a stream without an end
			err := m.checkOwner(r.URL.Query())
			if err == nil {
				err = serve(r.Context(), Reader{from: r.Body}, answer)
			}
			if err != nil {
				access.Note(r.Context(), "error", err)
			}
			return err
		})
	})
}

// Client calls one server.
type Client struct {
	Address string
	Via     *trust.Channel
}

// Reach returns the servers at the admin addresses of side a and side b, with an account's home first.
func Reach(addresses [2]string, via *trust.Channel, account string) [2]Client {
	home := mailbox.Home(account)
	return [...]Client{{addresses[home], via}, {addresses[home.Peer()], via}}
}

// Call sends a request, and reads the answer.
func (c Client) Call(ctx context.Context, verb string, send func(*Writer) error, receive func(Reader) error) error {
	from, to := io.Pipe()
	sent := make(chan error, 1)
	go func() {
		err := write(to, send)
		to.CloseWithError(err)
		sent <- err
	}()
	err := c.exchange(ctx, verb, from, receive)
	from.Close()
	if own := <-sent; own != nil && !errors.Is(own, io.ErrClosedPipe) {
		return own
	} else if err != nil {
		return fmt.Errorf("%s: %w", c.Address, err)
	}
	return nil
}

func (c Client) exchange(ctx context.Context, verb string, body io.Reader, receive func(Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.Address+Prefix+verb, body)
	if err != nil {
		return err
	}
	request.URL.RawQuery, _ = ctx.Value(ownerKey{}).(string)
	response, err := c.Via.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return receive(Reader{from: response.Body})
	case http.StatusNotFound:
		return fmt.Errorf("%w %s%s; it may run another release, or be in no fleet", errUnknownCall, Prefix, verb)
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorLen))
	return errors.New(strings.TrimSpace(string(text)))
}

// Ask is Call for two records without files. answer may be nil.
func (c Client) Ask(ctx context.Context, verb string, request, answer any) error {
	return c.Call(ctx, verb, func(w *Writer) error { return w.Record(request) }, func(r Reader) error { return r.Read(answer, nil) })
}
