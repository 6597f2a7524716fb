package demo

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/access"
)

const (
	anyPort = "127.0.0.1:0"
	// A load that has been forgotten must not fill the disk.
	longestLoad = 15 * time.Minute
)

// controls is what the console's buttons do to one pair. Its servers pass the browser's requests on to it.
type controls struct {
	ctx  context.Context
	pair *pair
	mu   sync.Mutex // for the pair's switches
}

// switches is how one pair's controls stand.
type switches struct {
	load     context.Context // nil if there never was one
	stopLoad context.CancelFunc
	healed   bool
}

// serveControls serves until ctx ends. The pair must have been configured.
func (p *pair) serveControls(ctx context.Context) error {
	c, err := config.Load(p.sides[0].configFile())
	if err != nil {
		return err
	}
	keys, err := access.OpenKeyFiles(c, quiet)
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", anyPort)
	if err != nil {
		return err
	}
	for _, s := range p.sides {
		s.controls = l.Addr().String()
	}
	ours := func(name string) bool { return name == c.Pair }
	go access.NewGate(access.Options{Config: c, Keys: keys, Log: quiet}).Serve(ctx, l, access.NeedServer(ours, &controls{ctx: ctx, pair: p}))
	return nil
}

func (c *controls) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p := c.pair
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
