package userdb

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowDriver takes a second for each question, and has one account.
type slowDriver struct{ driver }

func (slowDriver) rows(ctx context.Context, _ string) (result, error) {
	time.Sleep(time.Second)
	return result{rows: []row{{name: "smith+jones"}}}, ctx.Err()
}

// Bug CN14.
func TestASlowDatabaseDefersNoDetail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := &DB{driver: slowDriver{}, questions: make(chan struct{}, 1), doubt: make(chan struct{}, 1), open: t.Context()}
		db.probed.Store(new(make(chan struct{})))
		go db.watch()
		if claimed, err := db.Claims("smith+jones"); !claimed || err != nil {
			t.Errorf("a new row: got %v and %v", claimed, err)
		}
		for _, address := range []string{"smith+a", "smith+b", "smith+c", "smith+d"} {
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
		db := &DB{driver: new(returningDriver), questions: make(chan struct{}, 1), doubt: make(chan struct{}, 1), open: t.Context(), log: slog.New(slog.DiscardHandler)}
		db.probed.Store(new(make(chan struct{})))
		go db.watch()
		if claimed, err := db.Claims("smith+a"); claimed || err != nil {
			t.Errorf("got %v and %v", claimed, err)
		}
	})
}
