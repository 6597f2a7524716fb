package userdb

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/sleep"
)

func watched(t *testing.T, d driver) *DB {
	db := &DB{driver: d, questions: make(chan struct{}, 1), doubt: make(chan struct{}, 1), open: t.Context(), log: slog.New(slog.DiscardHandler)}
	db.probed.Store(new(make(chan struct{})))
	go db.watch()
	return db
}

// slowDriver takes a second for each question, and has one account.
type slowDriver struct{ driver }

func (slowDriver) rows(ctx context.Context, _ string) (result, error) {
	time.Sleep(time.Second)
	return result{rows: []row{{name: "smith+jones"}}}, ctx.Err()
}

// Bug CN14.
func TestASlowDatabaseDefersNoDetailThatItHasDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := watched(t, slowDriver{})
		if claimed, err := db.Claims("smith+jones"); !claimed || err != nil {
			t.Errorf("a new row: got %v and %v", claimed, err)
		}
		for _, address := range []string{"smith+a", "smith+b", "smith+c", "smith+d"} {
			db.denied.Add(address)
			go func() {
				if claimed, err := db.Claims(address); claimed || err != nil {
					t.Errorf("%s: got %v and %v", address, claimed, err)
				}
			}()
		}
		time.Sleep(time.Minute)
	})
}

// returningDriver fails its first question.
type returningDriver struct {
	driver
	back atomic.Bool
}

func (d *returningDriver) rows(context.Context, string) (result, error) {
	if !d.back.Swap(true) {
		return result{}, io.ErrUnexpectedEOF
	}
	return result{}, nil
}

// Bug SM3.
func TestADatabaseThatHasJustReturnedDefersNoDetail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := watched(t, new(returningDriver))
		if claimed, err := db.Claims("smith+a"); claimed || err != nil {
			t.Errorf("got %v and %v", claimed, err)
		}
	})
}

// turn is how a scriptedDriver answers one question.
type turn struct {
	after time.Duration
	has   bool
	err   error
}

// scriptedDriver answers probes at once.
type scriptedDriver struct {
	driver
	turns []turn
	asked atomic.Int64
}

func (d *scriptedDriver) rows(ctx context.Context, name string) (found result, _ error) {
	if name != "smith+jones" {
		return found, nil
	}
	next := d.turns[min(int(d.asked.Add(1)), len(d.turns))-1]
	if !sleep.For(ctx, next.after) {
		return found, ctx.Err()
	}
	if next.has {
		found.rows = []row{{name: name}}
	}
	return found, next.err
}

func TestASlowOrFailingQuestionGivesNobodyAnothersMail(t *testing.T) {
	yes, no, hangs, fails := turn{has: true}, turn{}, turn{after: time.Hour}, turn{after: time.Second, err: io.EOF}
	for name, c := range map[string]struct {
		turns   []turn
		claimed bool
		err     error
	}{
		"silence":                    {[]turn{hangs}, false, errNoWord},
		"a no, and then silence":     {[]turn{no, hangs}, false, nil},
		"a no, a yes, and silence":   {[]turn{no, yes, hangs}, true, nil},
		"a late yes":                 {[]turn{{after: patience * 9 / 10, has: true}}, true, nil},
		"a yes, and then silence":    {[]turn{yes, hangs}, true, nil},
		"a yes that was taken back":  {[]turn{yes, no, hangs}, false, nil},
		"an alias, and then silence": {[]turn{{after: patience * 9 / 10, err: errBehindAlias}}, true, nil},
		"two slow failures":          {[]turn{fails, fails}, false, auth.ErrBusy},
		"a failure, and silence":     {[]turn{fails, hangs}, false, auth.ErrBusy},
	} {
		story := func(t *testing.T) {
			d := &scriptedDriver{turns: c.turns}
			db := watched(t, d)
			var claimed bool
			var err error
			for int(d.asked.Load()) < len(d.turns) {
				claimed, err = db.Claims("smith+jones")
				time.Sleep(time.Minute)
			}
			if claimed != c.claimed || !errors.Is(err, c.err) {
				t.Errorf("got %v and %v", claimed, err)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, story) })
	}
}

func TestADeliveryThatSharesASlowQuestionIsNotDeferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := watched(t, &scriptedDriver{turns: []turn{{after: time.Hour}}})
		db.denied.Add("smith+jones")
		for range 10 {
			if claimed, err := db.Claims("smith+jones"); claimed || err != nil {
				t.Errorf("got %v and %v", claimed, err)
			}
		}
		time.Sleep(time.Minute)
	})
}

// lockedDriver gives every question up just before we would.
type lockedDriver struct{ driver }

func (lockedDriver) rows(ctx context.Context, _ string) (result, error) {
	sleep.For(ctx, patience*9/10)
	return result{}, io.EOF
}

// Bug EC7.
func TestADatabaseThatFailsSlowlyHoldsNoDetailUpForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, began := watched(t, lockedDriver{}), time.Now()
		db.denied.Add("smith+a")
		if claimed, err := db.Claims("smith+a"); claimed || err != nil || time.Since(began) >= 3*time.Second {
			t.Errorf("got %v and %v after %v", claimed, err, time.Since(began))
		}
		time.Sleep(time.Minute)
	})
}
