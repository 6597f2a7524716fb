package lodging

import (
	"time"

	"twinbox.dev/twinbox/internal/storage/body"
)

// A side can lose bodies and keep its metadata, as when a volume dies. Until the peer has them, a stand-in has the only other copy.

func (w *writer) keepRetrieving() {
	const rest = 10 // times as long as the work took, as a failing disk has news all the time
	for pause := w.l.opts.Lease; w.l.rest(pause, nil, nil); {
		began := time.Now()
		if err := w.retrieve(); err != nil {
			w.l.log.Debug("can't get unreadable mail back from a stand-in yet", "stand_in", w.name(), "error", err)
		}
		pause = w.l.opts.Lease + min(rest*time.Since(began), time.Minute)
	}
}

// retrieve stores again the bodies that can't be read here, and that the keeper has. It does nothing until more may have gone.
func (w *writer) retrieve() error {
	w.retrieving <- struct{}{}
	defer func() { <-w.retrieving }()
	mishaps := body.Mishaps(w.l.opts.Bodies)
	if mishaps == w.retrieved {
		return nil
	}
	streams, err := list(w.l.ctx, w.Keeper, callPatience)
	for _, s := range streams {
		if err == nil && !s.Dropped && !s.Locked && (s.note.mail || s.head == nil) {
			err = w.l.retrieveFrom(w.Place, s.Stream)
		}
	}
	if err == nil {
		w.retrieved = mishaps
	}
	return err
}

func (l *Lodger) retrieveFrom(p Place, stream string) error {
	in := &intake{l: l}
	defer in.release()
	err := read(l.ctx, p.Keeper, stream, 1, func(r *record, _ int) error {
		if len(r.part) == 0 {
			return nil
		}
		if wanted, err := body.WantsBack(l.opts.Bodies, r.content); !wanted {
			return err
		}
		return in.write(r)
	})
	if err != nil && !isDamage(err) {
		return err
	}
	if err := in.storeSmall(); err != nil || len(in.pins) == 0 {
		return err
	}
	l.log.Warn("got back from a stand-in some mail that can't be read here", "stand_in", p.name(), "bodies", len(in.pins))
	return l.store.Sync()
}
