package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/lab/browser"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/trust"
)

// madeUp returns a pair's status. Most are healthy.
func madeUp(i int) status.Pair {
	var sides [2]status.Side
	for n := range sides {
		s := status.Side{Side: "ab"[n : n+1], Linked: true, Ready: true, Current: true, CaughtUp: true, PeerKeepsUp: i%101 != 0, For: 9000, Uptime: 90000, Rate: 21, Stored: 66 << 30}
		switch {
		case i%101 == 0:
			s.CaughtUp, s.For, s.CatchUp = false, 40, &status.CatchUp{Done: 0.62, ETA: 25}
			s.Backlog = status.Backlog{Messages: 1500, Oldest: 50}
			s.Current, s.CurrentAfter, s.PeerBehind, s.Awaited = true, 0.8, 3, 1500
		case i > 240 && i <= 252:
			s.Linked, s.For, s.Trouble, s.Backlog.Messages = false, 200, "no route to host", 4200
		case i == 77:
			s.DiskFull = n == 0
		}
		for second := range 300 {
			s.History = append(s.History, status.Sample{Rate: 21 + 4*math.Sin(float64(second)/20+float64(n)), Lag: 0.004, Linked: true})
		}
		sides[n] = s
	}
	return status.Judge(fmt.Sprint("pair", i), sides)
}

func TestSixHundredPairs(t *testing.T) {
	page := browser.Open(t)
	var pairs []directory.Pair
	const nobody = "127.0.0.1:1"
	for i := 1; i <= 600; i++ {
		p := directory.Pair{Name: fmt.Sprint("pair", i), Sides: [2]directory.Side{{Admin: nobody}, {Admin: nobody}}}
		if i != 500 {
			server := httptest.NewServer(statusOf(i))
			t.Cleanup(server.Close)
			p.Sides[i%2].Admin = server.Listener.Addr().String() // either side will do
		}
		pairs = append(pairs, p)
	}
	var away atomic.Bool
	mux := http.NewServeMux()
	mux.Handle("/api/status", statusOf(1))
	Mount(mux, Options{Keyring: plain{}, Pairs: func(context.Context) ([]directory.Pair, error) {
		if away.Load() {
			return nil, errors.New("no quorum")
		}
		return pairs, nil
	}})
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	go access.NewGate(access.Options{Config: new(config.Config)}).Serve(t.Context(), l, mux)

	page.Visit("http://" + l.Addr().String())
	page.Await(`[["ok", 581], ["busy", 5], ["warning", 12], ["critical", 1], ["down", 1]].every(([tone, n]) => count("#grid ." + tone) == n)`)
	page.Await(`$("#grid").getBoundingClientRect().bottom < innerHeight && $("#grid a").offsetWidth >= 20 && $("#demo").hidden`)
	page.Await(`text("#worst a") == "pair500"`)
	page.Await(`/at least 115,800 messages on one disk only: unknown for 1 pair/.test(text("#totals"))`) // bug C10
	page.Click("#grid .busy")
	page.Await(`text("#name") == "pair101" && $("progress").value == 0.62 && text("#catch-up").includes("25 s to go")`)
	page.Await(`/current: after 800 ms.*both disks: not yet/s.test(text("#clocks")) && text("#side-a").includes("3 s behind")`)
	page.Shoot("fleet")
	page.Type("#find", "pair59")
	page.Await(`count("#grid a:not(.dim)") == 11`)
	page.Click("#grid .down")
	page.Await(`text("#name") == "pair500" && text("#state") == "no answer"`)

	away.Store(true)
	page.Await(`text("#worst").includes("no quorum") && count("#grid a") == 600`)
}

// Bug C10.
func TestAHungPairDoesNotShowTheLastOnesFigures(t *testing.T) {
	page := browser.Open(t)
	mux := http.NewServeMux()
	mux.Handle("/api/status", statusOf(1))
	mux.Handle("GET /pairs/hung/api/status", access.Need(access.Viewer, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })))
	Mount(mux, Options{})
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	go access.NewGate(access.Options{Config: new(config.Config)}).Serve(t.Context(), l, mux)

	page.Visit("http://" + l.Addr().String())
	page.Await(`text("#state") == "linked"`)
	page.Await(`(addEventListener("hashchange", () => { window.atOnce = text("#pair") }), location.hash = "pair=hung")`)
	page.Await(`/^hung\s+asking/.test(atOnce) && !/serving|linked/.test(atOnce) && text("#state") == "no answer"`)
}

// plain is the keyring of pairs that have no TLS.
type plain struct{}

func (plain) OfPair(string) []trust.PublicKey { return nil }
func (plain) Channel(string) *trust.Channel   { return nil }

func statusOf(i int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p := madeUp(i)
		if !r.URL.Query().Has("history") {
			p.Sides[0].History, p.Sides[1].History = nil, nil
		}
		json.NewEncoder(w).Encode(p)
	})
}
