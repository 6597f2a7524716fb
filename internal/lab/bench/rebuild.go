package bench

import (
	"cmp"
	"context"
	"strings"

	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// rebuild empties side b, and times its refilling from a cold side a. Each side has half of the traffic.
// When status says safe the link is cut, both are killed, and each is checked alone.
func (t *trialOfStore) rebuild(ctx context.Context, found *figures) error {
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return err
	}
	stored, err := t.shelves()
	if err := cmp.Or(err, t.emptyB(), t.dropCache()); err != nil {
		return err
	}
	began := t.mark()
	err = t.trafficOn(ctx, found, wire.A, func(ctx context.Context) error {
		if err := t.start(ctx); err != nil {
			return err
		}
		return t.trafficOn(ctx, found, wire.B, t.awaitRebuilt)
	})
	if err != nil {
		return err
	}
	if err := t.awaitSafe(ctx, began); err != nil {
		return err
	}
	end := t.stopClock()
	took := end.at.Sub(began.at)
	found.add("safe_s", took.Seconds())
	found.add("cpu_ms_per_message", milliseconds(end.cpu-began.cpu)/float64(t.history.Messages))
	if err := cmp.Or(t.addPlainCopy(ctx, [2][]block{stored[wire.A].since(nil)}, took), t.start(ctx)); err != nil {
		return err
	}
	defer t.wire.Heal()
	return t.checkAccounts(ctx)
}

func (t *trialOfStore) awaitRebuilt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 100*t.Patience)
	defer cancel()
	return watch.Await(ctx, t.admin, caughtUp)
}

// trafficOn names its figures for the side.
func (t *trialOfStore) trafficOn(ctx context.Context, found *figures, side wire.Side, during func(context.Context) error) error {
	var own figures
	err := t.trafficDuring(ctx, &own, func() wire.Side { return side }, t.Live/2, t.Opens/2, during)
	for _, f := range own {
		if strings.HasPrefix(f.key, "ack_") || strings.HasPrefix(f.key, "open_") { // the rest are of both sides
			found.add(side.String()+"."+f.key, f.value)
		}
	}
	return err
}
