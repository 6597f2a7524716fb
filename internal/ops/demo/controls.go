package demo

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/server/config"
)

const (
	anyPort = "127.0.0.1:0"
	// A load that has been forgotten must not fill the disk.
	longestLoad = 15 * time.Minute
)

// controls is what the console's buttons do. The servers pass the browser's requests on to it.
type controls struct {
	ctx   context.Context
	pairs []*pair
	token string
	mu    sync.Mutex // for the pairs' switches
}

// switches is how one pair's controls stand.
type switches struct {
	load     context.Context // nil if there never was one
	stopLoad context.CancelFunc
	healed   bool
}

// serveControls serves until ctx ends. The pairs must have been configured.
func serveControls(ctx context.Context, pairs []*pair) (*controls, error) {
	c := &controls{ctx: ctx, pairs: pairs}
	first, err := config.Load(pairs[0].sides[0].configFile())
	if err != nil {
		return nil, err
	}
	if c.token, err = first.AdminToken(); err != nil {
		return nil, err
	}
	l, err := net.Listen("tcp", anyPort)
	if err != nil {
		return nil, err
	}
	for _, p := range pairs {
		for _, s := range p.sides {
			s.controls = l.Addr().String()
		}
	}
	server := &http.Server{Handler: admin.Guard(c.token, c), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(l)
	return c, nil
}

func (c *controls) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A lone pair doesn't know its name.
	p := c.pairs[max(0, slices.IndexFunc(c.pairs, func(p *pair) bool { return p.name() == r.FormValue("pair") }))]
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.Method == http.MethodPost {
		p.press(c.ctx, r.FormValue("action"))
	}
	whole, _ := p.cable.state()
	json.NewEncoder(w).Encode(map[string]any{"account": p.user(0), "load": p.loaded(), "cut": whole.Err() != nil, "healed": p.healed})
}

func (s *switches) loaded() bool { return s.load != nil && s.load.Err() == nil }

func (p *pair) press(ctx context.Context, action string) {
	switch {
	case action == "load" && !p.loaded():
		p.load, p.stopLoad = context.WithTimeout(ctx, longestLoad)
		p.healed = false
		p.startLoad(p.load)
	case action == "stop" && p.loaded():
		p.stopLoad()
	case action == "cut":
		_, cut := p.cable.state()
		cut()
	case action == "heal":
		p.cable.heal(ctx)
		p.healed = true
	}
}
