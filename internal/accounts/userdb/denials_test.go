package userdb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func keeping(path string) *denials {
	db := &DB{log: slog.New(slog.DiscardHandler)}
	db.KeepDenials(path)
	return &db.denied
}

func TestDenialsOutlastARestartUnlessWithdrawn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "details")
	d := keeping(path)
	d.add("a+kept")
	d.add("a+withdrawn")
	d.withdraw("a+withdrawn")
	must.Succeed(t, appendTo(path, []byte("cut")))
	keeping(path).add("a+later")
	if d = keeping(path); !d.has("a+kept") || !d.has("a+later") || d.has("a+withdrawn") {
		t.Errorf("it has %x", d.order)
	}
}

func TestMadeUpDetailsPushOutNoneThatIsInUse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "details")
	d := keeping(path)
	d.add("a+used")
	d.add("a+used")
	for i := range maxDenials {
		d.add(fmt.Sprint("a+", i))
	}
	if size := must.Get(os.Stat(path))(t).Size(); !keeping(path).has("a+used") || d.has("a+0") || size > 8*maxDenials {
		t.Errorf("it keeps %d, in %d bytes", len(d.order), size)
	}
}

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
		afterListing(auth.ErrNoWord)
		afterListing(nil)
		d.names = append(d.names, "smith+jones")
		afterListing(auth.ErrNoWord)
		afterListing(auth.ErrNoWord)
	})
}
