package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func page(t *testing.T, method, url string) (code int, text string) {
	t.Helper()
	return pageWithToken(t, method, url, "")
}

func pageWithToken(t *testing.T, method, url, token string) (code int, text string) {
	t.Helper()
	request, err := http.NewRequest(method, url, nil)
	must.Succeed(t, err)
	return answerTo(t, http.DefaultClient, request, token)
}

func answerTo(t *testing.T, from *http.Client, request *http.Request, token string) (code int, text string) {
	t.Helper()
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := from.Do(request)
	must.Succeed(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must.Succeed(t, err)
	return response.StatusCode, string(body)
}

func TestTheAdminPortAsksForItsToken(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	token := strings.TrimSpace(string(expect(t, p.A, "config token", 0)))
	for _, request := range []string{
		"POST /api/resume", "POST /api/verify", "GET /api/loss", "POST /api/loss/acknowledge", "POST /api/side", "GET /api/inspect?account=" + pair.User(0), "POST /transfer/1/ready",
		"GET /debug/pprof/", "GET /debug/pprof/heap", "GET /debug/pprof/profile?seconds=1", "GET /debug/pprof/trace?seconds=0.01",
	} {
		method, path, _ := strings.Cut(request, " ")
		for _, given := range []string{"", "a guess", token} {
			code, _ := pageWithToken(t, method, "http://"+p.A.Admin+path, given)
			if refused := code == http.StatusUnauthorized; refused == (given == token) || code == http.StatusNotFound {
				t.Errorf("%s with the token %q: %d", request, given, code)
			}
		}
	}
}

// A supervisor that took "not ready" for "dead" would restart a side that is taking mail.
func TestASideThatIsNotReadyIsHealthy(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	must.Succeed(t, p.A.Start())
	must.Await(t, "the new side waits for its peer", func() bool { return strings.HasPrefix(readyz(p.A), "not ready") })
	for path, want := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		if code, text := page(t, "GET", "http://"+p.A.Admin+path); code != want {
			t.Errorf("%s: %d %s", path, code, text)
		}
	}
}
