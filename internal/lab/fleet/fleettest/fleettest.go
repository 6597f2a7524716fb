// Package fleettest gives tests a fleet of real processes.
package fleettest

import (
	"context"
	"errors"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/admin"
)

// Pairs that first link within one such step of the clock give INBOX the same UIDVALIDITY. Real ones are never so close in age.
const validityStep = 3 * time.Second

// Start returns a fleet whose servers are all ready, whose pairs differ in age, and which ends with the test.
// Dir and Program have defaults, and the logs are reviewed, as in package pairtest.
func Start(t testing.TB, opts fleet.Options) *fleet.Fleet {
	t.Helper()
	opts.Options = pairtest.WithDefaults(t, opts.Options)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	f, err := fleet.New(ctx, opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		f.Close()
		for _, p := range f.Pairs {
			pairtest.Review(t, p)
		}
	})
	for i, p := range f.Pairs {
		if i > 0 {
			time.Sleep(time.Until(time.Now().Truncate(validityStep).Add(validityStep)))
		}
		must.Succeed(t, errors.Join(p.A.Start(), p.B.Start()))
		AwaitReady(t, p.A.Admin)
		AwaitReady(t, p.B.Admin)
	}
	return f
}

// AwaitReady waits until /readyz at an address answers 200.
func AwaitReady(t testing.TB, address string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Succeed(t, admin.Client{Address: address}.AwaitReady(ctx))
}
