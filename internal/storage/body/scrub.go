package body

import (
	"context"
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// scrubPage is how many bodies a scrub takes from one view. A view that stayed open
	// for a whole slow scrub would keep Pebble from deleting files.
	scrubPage = 1024
	// seekCost is what the pace counts for reaching a record, in bytes.
	seekCost = 16 << 10
)

// Scrub checks every referenced body against its content id, and calls bad for each that is
// damaged or missing. It reads about pace bytes a second, or flat out if pace is 0.
func (s *Store) Scrub(ctx context.Context, pace int64, bad func(mailbox.ContentID)) error {
	var from mailbox.ContentID
	var owed time.Duration
	for more := true; more; {
		var page []item
		more = false
		err := s.withView(func(v view) error {
			return v.scan(from, func(it item) bool {
				if len(page) == scrubPage {
					from, more = it.id, true
				} else if it.referenced {
					page = append(page, it)
				}
				return !more
			})
		})
		if err != nil {
			return err
		}
		for _, it := range page {
			if lost, err := s.Lost(it.id); err != nil {
				return err
			} else if lost {
				bad(it.id)
			}
			if pace > 0 {
				owed += time.Duration(it.Length+seekCost) * time.Second / time.Duration(pace)
			}
			if owed > 100*time.Millisecond { // few, long sleeps keep an idle server idle
				sleep.For(ctx, owed)
				owed = 0
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) withView(use func(view) error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	v, err := s.view()
	if err != nil {
		return err
	}
	defer v.Close()
	return use(v)
}

// Lost reports whether a body is still wanted but has no sound copy.
func (s *Store) Lost(id mailbox.ContentID) (wanted bool, err error) {
	if err := s.enter(); err != nil {
		return false, err
	}
	err = s.inspect(id, (*segment.Reader).Verify)
	s.leave()
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrMissing) {
		err = s.withView(func(v view) (err error) {
			wanted, err = v.referenced(id)
			return err
		})
	}
	return wanted, err
}
