package agent

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/support/trust"
)

const (
	probePatience = 2 * time.Second
	// startPatience is the least that a side gets for its start, however short the grace.
	startPatience = 30 * time.Second
)

// A probe asks a side how it stands. The answer can have a disk wiped, so it comes over TLS, from the holder of the pair's key.
type probe struct {
	side             admin.Client
	keys             []string
	heardAt, triedAt time.Time
	ails             healing.Ailment
	ailsSince        time.Time
	safeAt           time.Time // when its pair became so; zero if it isn't
	bytes            int64
	starts           bool // it has not answered since it was started
}

func (p *probe) restart() { p.heardAt, p.starts = time.Now(), true }

func (p *probe) close() {
	if p.side.Via != nil {
		p.side.Via.Close()
	}
}

func (p *probe) ask(ctx context.Context, t *tender) healing.Copy {
	address := net.JoinHostPort(cmp.Or(t.host.Listen, "127.0.0.1"), strconv.Itoa(t.host.Port+t.place.port("admin")))
	if !slices.Equal(t.keys, p.keys) || address != p.side.Address {
		p.close()
		we, they := trust.OfToken(config.TokensOf(t.keys)...), trust.OfPair(t.pair, t.keys...).Keys
		p.keys, p.side = t.keys, admin.Client{Address: address, Via: trust.NewChannel(trust.Ends{Agent: "the agent of " + t.host.Name,
			We: func() trust.Identity { return we }, They: func() []trust.PublicKey { return they }})}
	}
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	c, err := p.side.Copy(ctx, t.grace())
	if err != nil || c.Peer != healing.Safe {
		p.safeAt = time.Time{}
	} else if p.safeAt.IsZero() {
		p.safeAt = time.Now()
	}
	if err != nil {
		return p.silent(t.grace())
	}
	p.heardAt, p.starts, p.bytes, c.State = time.Now(), false, c.Bytes, healing.Running
	if c.Ails != p.ails {
		p.ails, p.ailsSince = c.Ails, time.Now()
	}
	c.Chronic = c.Ails != "" && time.Since(p.ailsSince) > t.grace()
	return c
}

func (p *probe) silent(grace time.Duration) healing.Copy {
	if silence := time.Since(p.heardAt); silence < grace || p.starts && silence < startPatience {
		return healing.Copy{State: healing.Stopped, Bytes: p.bytes}
	}
	return healing.Copy{State: healing.Dead, Bytes: p.bytes}
}
