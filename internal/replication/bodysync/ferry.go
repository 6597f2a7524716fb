package bodysync

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// ferryReaders is how many runs a Ferry reads at once.
const ferryReaders = 8

// A Ferry packs and stores the link's runs of records, for bodies that go to another pair.
type Ferry struct {
	Bodies *body.Store
	// Unhurried has it read one run at a time. Each that is read at once takes a fresh huge page, and to clear those holds up every core.
	Unhurried bool
}

// Pack is Read, with each run as the parts of a frame.
func (f Ferry) Pack(ctx context.Context, ids []mailbox.ContentID, send func(parts [][]byte) error, alone func(mailbox.ContentID) error) error {
	return f.Read(ctx, ids, func(sound []body.Loaded) error {
		for some := range slices.Chunk(sound, maxIDs) { // a run is bounded only by its size
			if err := send(frame{kind: kindRun, track: bulk}.with(some)); err != nil {
				return err
			}
		}
		return nil
	}, alone)
}

// Read passes send the records of each run, from several goroutines. It passes alone
// each body that fits in no run or can't be read there, as it is large or damaged, or has moved.
func (f Ferry) Read(ctx context.Context, ids []mailbox.ContentID, send func([]body.Loaded) error, alone func(mailbox.ContentID) error) error {
	reads, failed := errgroup.WithContext(ctx)
	reads.SetLimit(ferryReaders)
	pacer := body.NewPacer(f.Bodies)
	if f.Unhurried {
		reads.SetLimit(1)
	}
	for _, run := range f.Bodies.Plan(ids, make([]segment.Location, len(ids))) {
		reads.Go(func() (err error) {
			if failed.Err() != nil {
				return failed.Err()
			}
			rest := f.load(pacer, run, func(sound []body.Loaded) { err = send(sound) })
			for i := 0; i < len(rest) && err == nil; i++ {
				err = alone(rest[i])
			}
			return err
		})
	}
	return reads.Wait()
}

func (f Ferry) load(pacer *body.Pacer, run body.Run, use func([]body.Loaded)) (rest []mailbox.ContentID) {
	read, used := pacer.Admit(run)
	defer used()
	return f.Bodies.LoadRun(run, read, use)
}

// Store takes one of Pack's frames, whose bytes it may change. The caller must release the pins, even after an error.
// It compares each record with its id: other accounts may come to share the body, so another pair's word is not enough.
func (f Ferry) Store(packed []byte) (pins []*body.Pin, _ error) {
	fr, err := decode(packed)
	if err != nil || fr.kind != kindRun {
		return nil, errBadFrame
	}
	pins = f.Bodies.PinAll(fr.ids)
	wanted, all := fr.only(func(i int) bool { return pins[i] == nil || f.Bodies.Verify(fr.ids[i]) != nil })
	if len(wanted) == 0 {
		return pins, nil
	}
	stored, err := f.Bodies.ImportRun(wanted, all, false)
	if err == nil {
		err = f.readBack(wanted, stored)
	}
	return append(pins, stored...), err
}

// readBack is needed as a move that is repeated would not bring a body again once its message is recorded.
func (f Ferry) readBack(run []body.Loaded, pins []*body.Pin) error {
	var ids []mailbox.ContentID
	var places []segment.Location
	for i, pin := range pins {
		if pin == nil {
			return fmt.Errorf("message %s, as the other pair has it: %w; run `twinbox verify` there", run[i].ID, body.ErrDamaged)
		}
		ids, places = append(ids, pin.Content()), append(places, pin.At)
	}
	pacer := body.NewPacer(f.Bodies)
	for _, run := range f.Bodies.Plan(ids, places) {
		for _, id := range f.load(pacer, run, func([]body.Loaded) {}) {
			if err := f.Bodies.Verify(id); err != nil {
				return fmt.Errorf("reading back a message that has just been stored: %w", err)
			}
		}
	}
	return nil
}
