package userdb

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

// listingDriver answers only listings and probes.
type listingDriver struct {
	driver
	names []string
}

func (d *listingDriver) rows(ctx context.Context, name string) (found result, _ error) {
	if name == "smith+jones" {
		<-ctx.Done()
	}
	for _, name := range d.names {
		found.rows = append(found.rows, row{name: name})
	}
	return found, ctx.Err()
}

// Bug F14.
func TestAListingAnswersForAnAddressThatWasAskedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &listingDriver{names: []string{"smith"}}
		db := watched(t, d)
		db.config.Timeout.Duration = time.Minute
		afterListing := func(want error) {
			t.Helper()
			must.Get(db.List(t.Context()))(t)
			if claimed, err := db.Claims("smith+jones"); claimed || !errors.Is(err, want) {
				t.Errorf("got %v and %v, want %v", claimed, err, want)
			}
			synctest.Wait()
		}
		afterListing(errNoWord)
		afterListing(nil)
		d.names = append(d.names, "smith+jones")
		afterListing(errNoWord)
		afterListing(errNoWord)
	})
}
