package body

import (
	"context"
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

// Scrub checks every referenced body, from an id onwards, against its content id. It tells checked of
// each, and whether it is damaged or missing. It reads about pace bytes a second, or flat out if pace is 0.
func (s *Store) Scrub(ctx context.Context, from mailbox.ContentID, pace int64, checked func(id mailbox.ContentID, lacks bool)) error {
	var owed time.Duration
	return s.eachUsed(ctx, from, func(it item) error {
		lacks, err := s.Lacks(it.id)
		if err != nil {
			return err
		}
		if checked(it.id, lacks); pace > 0 {
			owed += time.Duration(it.Length+seekCost) * time.Second / time.Duration(pace)
		}
		if owed > 100*time.Millisecond { // few, long sleeps keep an idle server idle
			sleep.For(ctx, owed)
			owed = 0
		}
		return nil
	})
}

// eachUsed visits the referenced bodies in order, from an id onwards. No view is open during a visit.
func (s *Store) eachUsed(ctx context.Context, from mailbox.ContentID, visit func(item) error) error {
	var page []item
	for more := true; more; {
		page, more = page[:0], false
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
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := visit(it); err != nil {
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

// Lacks reads a body, and reports whether it is still wanted but has no sound copy here.
func (s *Store) Lacks(id mailbox.ContentID) (wanted bool, err error) {
	if err := s.enter(); err != nil {
		return false, err
	}
	err = s.inspect(id, (*segment.Reader).Verify)
	s.leave()
	if Absent(err) {
		err = s.withView(func(v view) (err error) {
			wanted, err = v.referenced(id)
			return err
		})
	}
	return wanted, err
}
