package directory

import (
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"sync"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/healing"
)

// Only root writes these.
const (
	settingsKey = root + "settings/" // fleetSettings, or pairKind and a pair -> a text for config.ParseSettings
	rotationKey = root + "rotation/" // pair -> healing.Rotation, while its key is being changed

	fleetSettings = "fleet"
)

func settingsOf(pair string) string {
	if pair == "" {
		return fleetSettings
	}
	return pairKind + pair
}

// ReadSettings returns each pair's own, and under "" the fleet's.
func ReadSettings(ctx context.Context, c *Client) (map[string]string, error) {
	all := map[string]string{}
	_, err := c.scan(ctx, settingsKey, func(name string, text []byte, _ int64) error {
		_, pair, _ := strings.Cut(name, pairKind)
		all[pair] = string(text)
		return nil
	})
	return all, err
}

// SetSettings replaces one of those. It fails with ErrConflict unless that is still the last.
func (c Root) SetSettings(ctx context.Context, pair, last, text string) error {
	path := settingsKey + settingsOf(pair)
	holds, op := etcd.Compare(etcd.Value(path), "=", last), etcd.OpPut(path, text)
	if last == "" {
		holds = absent(path)
	}
	if text == "" {
		op = etcd.OpDelete(path)
	}
	_, err := guarded(ctx, c.Client, []Guard{{holds}}, op)
	return err
}

// Rotations returns those that have begun and not ended, by pair.
func (c Root) Rotations(ctx context.Context) (map[string]healing.Rotation, error) {
	all := map[string]healing.Rotation{}
	_, err := c.Client.scan(ctx, rotationKey, func(pair string, value []byte, _ int64) error {
		all[pair] = decodeOrZero[healing.Rotation](value)
		return nil
	})
	return all, err
}

// SetRotation takes a pair's to its next step, or with the zero one ends it. It fails with ErrConflict unless it is at the last.
func (c Root) SetRotation(ctx context.Context, pair string, last, next healing.Rotation) error {
	text := func(r healing.Rotation) string {
		text, _ := json.Marshal(r) // it holds nothing that could be refused
		return string(text)
	}
	path := rotationKey + pair
	holds, op := etcd.Compare(etcd.Value(path), "=", text(last)), etcd.OpPut(path, text(next))
	if last == (healing.Rotation{}) {
		holds = absent(path)
	}
	if next == (healing.Rotation{}) {
		op = etcd.OpDelete(path)
	}
	_, err := guarded(ctx, c.Client, []Guard{{holds}}, op)
	return err
}

// EndRotations forgets those of some pairs, which must be done.
func (c Root) EndRotations(ctx context.Context, pairs []string) error {
	var ops []etcd.Op
	for _, pair := range pairs {
		ops = append(ops, etcd.OpDelete(rotationKey+pair))
	}
	return c.Client.each(ctx, ops)
}

// Notices is a copy of what an agent goes by, besides its Board.
type Notices struct {
	settings, badges, rotations *mirror
	changed                     chan struct{}
}

// Notices returns an empty one, for Run to fill.
func (p Post) Notices() *Notices {
	follow := func(prefix string) *mirror {
		return p.Client.mirror(prefix, "", 0, func(_, _ string) {}, slog.New(slog.DiscardHandler)) // the board tells of outages
	}
	return &Notices{follow(settingsKey), follow(badgeKey), follow(rotationKey), make(chan struct{}, 1)}
}

// Run follows the directory until ctx ends.
func (n *Notices) Run(ctx context.Context) {
	followAll(ctx, n.changed, n.settings, n.badges, n.rotations)
}

func followAll(ctx context.Context, changed chan struct{}, mirrors ...*mirror) {
	var all sync.WaitGroup
	for _, m := range mirrors {
		all.Go(func() { m.run(ctx) })
		all.Go(func() {
			_ = m.wait(ctx, func() bool { // only ctx ends it
				ring(changed)
				return false
			})
		})
	}
	all.Wait()
}

// Changed receives when any may have. It is for one reader.
func (n *Notices) Changed() <-chan struct{} { return n.changed }

// Current reports whether the directory is there, and the copy follows it.
func (n *Notices) Current() bool {
	return n.settings.isFollowing() && n.badges.isFollowing() && n.rotations.isFollowing()
}

// Settings returns a pair's own, or for "" the fleet's.
func (n *Notices) Settings(pair string) string {
	text, _ := n.settings.get(settingsOf(pair))
	return text
}

// Badge returns a holder's certificate, or nil.
func (n *Notices) Badge(h Holder) []byte {
	if badge, found := n.badges.get(h.badge()); found {
		return []byte(badge)
	}
	return nil
}

// Rotation returns a pair's, or the zero one.
func (n *Notices) Rotation(pair string) healing.Rotation {
	text, _ := n.rotations.get(pair)
	return decodeOrZero[healing.Rotation]([]byte(text))
}
