package console

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/lab/must"
)

// askBeside asks the console of a fleet whose other pair, "bad", answers as it likes.
func askBeside(t *testing.T, bad http.HandlerFunc, path string) *http.Response {
	server := httptest.NewServer(bad)
	t.Cleanup(server.Close)
	side := directory.Side{Admin: server.Listener.Addr().String()}
	mux := http.NewServeMux()
	Mount(mux, Options{Keyring: plain{}, Pairs: func(context.Context) ([]directory.Pair, error) {
		return []directory.Pair{{Name: "bad", Sides: [2]directory.Side{side, side}}}, nil
	}})
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	go access.NewGate(access.Options{Config: new(config.Config)}).Serve(t.Context(), l, mux)

	request := must.Get(http.NewRequest("GET", "http://"+l.Addr().String()+path, nil))(t)
	request.Header.Set("Cookie", "session=of another service on this host")
	answer := must.Get(http.DefaultTransport.RoundTrip(request))(t)
	t.Cleanup(func() { answer.Body.Close() })
	return answer
}

// The console's origin holds the operator's token.
func TestAnotherPairServesNoPageFromOurAddress(t *testing.T) {
	for _, code := range []int{http.StatusOK, http.StatusTemporaryRedirect, http.StatusNotFound} {
		answer := askBeside(t, func(w http.ResponseWriter, r *http.Request) {
			if cookie := r.Header.Get("Cookie"); cookie != "" {
				t.Errorf("the other pair was sent %q", cookie)
			}
			for _, name := range []string{"Location", "Refresh", "Set-Cookie"} {
				w.Header().Set(name, "/api/inspect")
			}
			w.Header().Set("Content-Type", "text/html")
			w.WriteHeader(code)
			io.WriteString(w, "<script>steal(sessionStorage.token)</script>")
		}, "/pairs/bad/api/status")
		h := answer.Header
		if strings.Contains(h.Get("Content-Type"), "html") || h.Get("X-Content-Type-Options") != "nosniff" || h.Get("Location")+h.Get("Refresh")+h.Get("Set-Cookie") != "" {
			t.Errorf("after %d, the browser got %v", code, h)
		}
	}
}

func TestAnotherPairsStatusIsReadOnlySoFar(t *testing.T) {
	answer := askBeside(t, func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"problems": [{"text": "`+strings.Repeat("x", 8<<20)+`"}]}`)
	}, "/api/fleet")
	if n := len(must.Get(io.ReadAll(answer.Body))(t)); n > 1<<20 {
		t.Errorf("the console has kept %d bytes of it", n)
	}
}
