package directory

import (
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"sync"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Board is a copy of all that agents and healers go by. Its four ranges are followed apart, so one may be a moment behind another.
type Board struct {
	client                        *Client
	hosts, orders, wishes, public *mirror
	changed                       chan struct{}

	mu      sync.Mutex
	written map[string]int64 // by path
	decoded map[string]decodedValue
	shown   map[string]shownOrder // by pair
}

type shownOrder struct {
	healing.Order
	written int64
}

type decodedValue struct {
	text  string
	value any
}

// Board returns an empty one, for Run to fill.
func (c *Client) Board(log *slog.Logger) *Board {
	b := &Board{client: c, changed: make(chan struct{}, 1), written: map[string]int64{}, decoded: map[string]decodedValue{}, shown: map[string]shownOrder{}}
	follow := func(prefix string, log *slog.Logger) *mirror {
		m := c.mirror(prefix, "", 0, func(_, _ string) {}, log)
		m.dated = func(name string, revision int64) {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.written[prefix+name] = revision
		}
		return m
	}
	quiet := slog.New(slog.DiscardHandler)
	b.hosts, b.orders, b.wishes, b.public = follow(hostKey, quiet), follow(orderKey, log), follow(wishKey, quiet), follow(publicKey, quiet)
	b.orders.strict = true
	return b
}

func (b *Board) mirrors() []*mirror { return []*mirror{b.hosts, b.orders, b.wishes, b.public} }

// Run follows the directory until ctx ends.
func (b *Board) Run(ctx context.Context) { followAll(ctx, b.changed, b.mirrors()...) }

// Changed receives when View may have. It is for one reader.
func (b *Board) Changed() <-chan struct{} { return b.changed }

// View is a fleet as it was read. Its hosts' reports are shared, and must not be changed.
type View struct {
	healing.Fleet
	// Current says that the directory is there, and that the board follows it.
	Current bool

	client  *Client
	orders  map[string]int64 // each pair's revision
	records map[string]Reading
	// The latest revision of any range, and those of two.
	now, ordersAt, wishesAt int64
}

// View asks nobody.
func (b *Board) View() View {
	v := View{Fleet: healing.Fleet{Hosts: map[string]healing.Host{}, Pairs: map[string]healing.Pair{}, Ended: map[string][2]uint64{}}, Current: true, client: b.client,
		orders: map[string]int64{}, records: map[string]Reading{}}
	var now int64
	for _, m := range b.mirrors() {
		m.mu.RLock()
		defer m.mu.RUnlock()
		now, v.Current = max(now, m.revision), v.Current && m.following
	}
	v.now, v.ordersAt, v.wishesAt = now, b.orders.revision, b.wishes.revision
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, m := range b.mirrors() { // one has yet to hear of a restore
		v.Current = v.Current && now-m.revision < restoreJump
	}
	for path := range b.hosts.entries {
		if name, isReport := strings.CutSuffix(path, "/"+reportLeaf); isReport && config.IsHostName(name) { // a host can write anything below its name
			v.Hosts[name] = b.host(name, now-b.written[hostKey+path] >= restoreJump)
		}
	}
	for path := range b.wishes.entries {
		if name, isEnded := strings.CutPrefix(path, "ended/"); isEnded {
			v.Ended[name] = decodedOnce(b, b.wishes, path, decodeOrZero[[2]uint64])
		}
	}
	for name := range b.orders.entries {
		order, found := b.order(name)
		if !found {
			continue
		}
		stored := decodedOnce(b, b.public, recordName(name), decodeRecord)
		r := Reading{stored: stored, written: b.written[publicKey+recordName(name)], now: now}
		if _, found := b.public.entries[recordName(name)]; !found {
			r.written = 0
		}
		r.Record, r.Doubted = stored.Record, stored.isDoubted(now)
		v.Pairs[name] = healing.Pair{Name: name, Entry: r.Entry, Order: order.Order,
			Move:    decodedOnce(b, b.wishes, "pair/"+name, decodeOrZero[healing.Move]),
			Discard: decodedOnce(b, b.wishes, "discard/"+name, decodeOrZero[healing.Discard])}
		v.orders[name], v.records[name] = order.written, r
	}
	return v
}

// order holds a new one back until the record that came with it is here too.
func (b *Board) order(pair string) (o shownOrder, found bool) {
	stored, written := decodedOnce(b, b.orders, pair, decodeOrder), b.written[orderKey+pair]
	if !stored.WithRecord || b.public.revision >= written {
		b.shown[pair] = shownOrder{stored.Order, written}
	}
	o, found = b.shown[pair]
	return o, found
}

// host takes one whose report a restore has brought back for no more than away: so has it brought its leases.
func (b *Board) host(name string, outdated bool) healing.Host {
	has := func(leaf string) bool {
		_, found := b.hosts.entries[name+"/"+leaf]
		return found
	}
	h := healing.Host{Name: name, Outdated: outdated, Back: has(backLeaf), Reported: b.written[hostKey+name+"/"+reportLeaf],
		Report: decodedOnce(b, b.hosts, name+"/"+reportLeaf, decodeReport), Wish: decodedOnce(b, b.wishes, "host/"+name, decodeOrZero[healing.Wish])}
	if h.Terms = decodedOnce(b, b.wishes, termsKind+name, decodeOrZero[healing.Terms]); h.Terms.Site != "" && h.Report.Site != "" {
		h.Report.Site = h.Terms.Site
	}
	wished := b.written[wishKey+"host/"+name]
	isSameRun := h.Report.Run != "" && h.Report.Run == h.Wish.Run // new leases alone don't show a restart
	h.Restarted, h.Wish.Run = !isSameRun && b.written[hostKey+name+"/"+aliveLeaf] > wished, ""
	h.Wish.Lost = h.Wish.Lost && b.written[hostKey+name+"/"+reportLeaf] < wished
	switch {
	case has(aliveLeaf) && !outdated && h.Report.Site != "":
		h.Pulse = healing.Alive
	case has(aliveLeaf), has(heardLeaf):
		h.Pulse = healing.Away
	}
	return h
}

// decodedOnce spares each View from decoding all that has not changed.
func decodedOnce[T any](b *Board, m *mirror, name string, decode func([]byte) T) (value T) {
	text, found := m.entries[name]
	if !found {
		return value
	}
	last, known := b.decoded[m.prefix+name]
	if !known || last.text != text {
		last = decodedValue{text, decode([]byte(text))}
		b.decoded[m.prefix+name] = last
	}
	return last.value.(T)
}

// decodeOrZero is for values whose zero asks for nothing, and vouches for nothing.
func decodeOrZero[T any](text []byte) (value T) {
	if json.Unmarshal(text, &value) != nil {
		var zero T
		return zero
	}
	return value
}

func decodeOrder(text []byte) storedOrder {
	o := decodeOrZero[storedOrder](text)
	if o.Seed.Side > mailbox.B {
		o.Seed = healing.Seed{}
	}
	return o
}

// decodeReport takes a damaged one for none, which leaves the host no more than away.
func decodeReport(text []byte) healing.Report {
	r := decodeOrZero[healing.Report](text)
	for _, c := range r.Copies {
		if c.Side > mailbox.B || c.State > healing.Running || c.Peer > healing.Safe || c.Bytes < 0 {
			return healing.Report{}
		}
	}
	return r
}

// ReadFleet is for a command. Each range is read linearizably.
func (c *Client) ReadFleet(ctx context.Context) (View, error) {
	b := c.Board(slog.New(slog.DiscardHandler))
	for _, m := range b.mirrors() {
		if err := m.load(ctx); err != nil {
			return View{}, err
		}
		m.following = true
	}
	return b.View(), nil
}
