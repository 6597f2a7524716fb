package lodging

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
)

const (
	// gatheredBytes is how much of a stream's lines is sorted by account before any is taken, as each step retells the account's tree.
	gatheredBytes  = 16 << 20
	changesPerStep = 1024
	runBytes       = 1 << 20
)

// intake is one reading of a stream.
type intake struct {
	l    *Lodger
	r    *reader
	s    *stream
	take taker

	room          room
	deletedBodies map[mailbox.ContentID]bool // unless that is ample
	passedOver    bool                       // the body whose parts are being read

	// A later line may name any earlier body, so all are held to the end. The keeper's quota bounds them.
	pins       []*body.Pin
	small      []body.Loaded
	smallBytes int
	spoilt     bool
	spool      *body.Spool
	spooled    int64
	content    mailbox.ContentID

	gathered map[string][]merge.Lodgment
	deleted  map[string][]ledger.Binned
	ahead    ahead
	bytes    int
	holes    map[string]bool // the accounts whose later lines must wait
	changes  int
	memos    [][]byte
	doubted  bool // it is not taken unasked
	trust    Trust
}

// A taker is given the records of the deleted mail that an account's lines leave out with the last of those lines.
// It returns how many it has taken before a hole.
type taker func(account string, some []merge.Lodgment, leftOut []ledger.Binned) (taken int, _ error)

// takeIn reads a stream, again if that has crowded the disk. With no trust it stores nothing, and only passes the lines to take.
func (r *reader) takeIn(s *stream, f *finding, doubted bool, trust Trust, take taker) (in *intake, err error) {
	for {
		in = &intake{l: r.l, r: r, s: s, take: take, room: f.room, doubted: doubted, trust: trust, ahead: ahead{sequels: f.sequels},
			gathered: map[string][]merge.Lodgment{}, deleted: map[string][]ledger.Binned{}, holes: map[string]bool{}}
		if f.room != ample && trust != NoTrust {
			if in.deletedBodies, err = r.findDeleted(s); err != nil {
				return in, err
			}
		}
		if err = in.run(); errors.Is(err, backend.ErrDiskFull) {
			f.room = full
		}
		if !errors.Is(err, errCrowded) {
			return in, err
		}
		f.room = crowded
	}
}

// run returns once all that it has taken is durable. The mail comes first, as clients wait for it.
func (in *intake) run() error {
	l, stores := in.l, in.trust != NoTrust
	defer in.release()
	err := read(l.ctx, in.r.Keeper, in.s.Stream, 1, func(r *record, size int) error {
		switch {
		case len(r.lines.Changes) > 0:
			return in.gather(r, size)
		case r.account != "" && !in.doubted: // a cursor: if the pair hasn't heard that far, an earlier stream is missing
			r.lines = merge.Lodgment{After: r.cursor.Last}
			return in.gather(r, size)
		case len(r.memo) > 0 && l.opts.Memos != nil:
			in.memos = append(in.memos, bytes.Clone(r.memo))
		case !stores:
		case r.clock != nil:
			return l.side.InheritClock(*r.clock)
		case len(r.part) > 0:
			return in.store(r)
		}
		return nil
	})
	if err != nil && !isDamage(err) {
		return err
	}
	if err != nil { // so the later runs' lines may have a hole before them
		in.ahead.sequels = nil
	}
	if err := in.flush(0); err != nil {
		return err
	}
	if stores {
		if err := l.store.Sync(); err != nil {
			return err
		}
	}
	if len(in.memos) > 0 {
		if err := l.opts.Memos.Take(l.ctx, in.memos, in.trust); err != nil {
			return err
		}
	}
	if in.spoilt {
		return codec.ErrMalformed
	}
	return err
}

func (in *intake) release() {
	body.ReleaseAll(in.pins)
	in.closeSpool()
}

// store takes a body even if its line has been heard: a lagging peer confirms lines before it has their bodies.
func (in *intake) store(r *record) (err error) {
	if r.offset == 0 {
		in.passedOver, err = in.passesOver(r.content)
	}
	if in.passedOver || err != nil {
		return err
	}
	if r.offset == 0 && !r.more {
		if pin, here := in.l.opts.Bodies.Pin(r.content); here { // if it is only away, retrieve sees to it
			in.pins = append(in.pins, pin)
			return nil
		}
	}
	return in.write(r)
}

// write takes a body, or its next part.
func (in *intake) write(r *record) error {
	if r.offset == 0 && !r.more {
		in.small, in.smallBytes = append(in.small, body.Loaded{ID: r.content, Bytes: r.part}), in.smallBytes+len(r.part)
		if in.smallBytes < runBytes {
			return nil
		}
		return in.storeSmall()
	}
	if r.offset == 0 {
		in.closeSpool()
		in.spool, in.content, in.spooled = in.l.opts.Bodies.Spool(), r.content, 0
	}
	if in.spool == nil || in.content != r.content || in.spooled != r.offset {
		in.spoilt = true
		return nil
	}
	if _, err := in.spool.Write(r.part); err != nil {
		return err
	}
	if in.spooled += int64(len(r.part)); r.more {
		return nil
	}
	defer in.closeSpool()
	return in.keep(func() ([]*body.Pin, error) {
		pin, err := in.spool.Import(r.content, false)
		if errors.Is(err, body.ErrDamaged) {
			err = nil
		}
		return []*body.Pin{pin}, err
	})
}

// storeSmall writes those that have gathered in one run.
func (in *intake) storeSmall() error {
	if len(in.small) == 0 {
		return nil
	}
	records, all := in.small, make([]byte, 0, in.smallBytes)
	in.small, in.smallBytes = nil, 0
	for i, r := range records {
		all = append(all, r.Bytes...)
		records[i].Bytes = all[len(all)-len(r.Bytes):]
	}
	return in.keep(func() ([]*body.Pin, error) { return in.l.opts.Bodies.ImportRun(records, all, false) })
}

// keep holds the bodies that write has stored. One without a pin was damaged, and the rest may be sound.
func (in *intake) keep(write func() ([]*body.Pin, error)) error {
	in.l.storing <- struct{}{}
	defer func() { <-in.l.storing }()
	pins, err := write()
	in.pins, in.spoilt = append(in.pins, pins...), in.spoilt || err == nil && slices.Contains(pins, nil)
	return err
}

func (in *intake) closeSpool() {
	if in.spool != nil {
		in.spool.Close()
		in.spool = nil
	}
}

// joins reports whether two stretches may be taken as one. The rules for moves and deletions go by where each ended.
// A doubted stream is taken as one log, but not across a hole if its lines are to count as heard.
func (in *intake) joins(first, second *merge.Lodgment) bool {
	if in.doubted {
		return in.trust != TrustAll || second.After == first.Last() || second.After == ledger.Position{}
	}
	movesOrDeletes := func(ch merge.Change) bool {
		return ch.Message != nil && (ch.Message.Gone || ch.Message.LastMove() != 0) || ch.Deletes
	}
	return first.Last() == second.After && len(first.Changes) < changesPerStep &&
		!slices.ContainsFunc(second.Changes, movesOrDeletes) && !slices.ContainsFunc(first.Changes, movesOrDeletes)
}

func (in *intake) gather(r *record, size int) error {
	all := in.gathered[r.account]
	if n := len(all) - 1; n >= 0 && in.joins(&all[n], &r.lines) {
		all[n].Changes = append(all[n].Changes, r.lines.Changes...)
	} else {
		in.gathered[r.account] = append(all, r.lines)
	}
	in.deleted[r.account] = append(in.deleted[r.account], r.deleted...)
	if in.bytes += size; in.bytes < gatheredBytes {
		return nil
	}
	return in.flush(r.entry)
}

// flush takes the lines that have gathered. unread is the first entry that may have more, or 0 at the stream's end.
func (in *intake) flush(unread uint64) error {
	if err := in.storeSmall(); err != nil {
		return err
	}
	for _, account := range slices.Sorted(maps.Keys(in.gathered)) {
		if err := in.ahead.mark(in, account, in.gathered[account], unread); err != nil {
			return err
		}
		if err := in.takeAll(account); err != nil {
			return err
		}
	}
	clear(in.gathered)
	clear(in.deleted)
	in.bytes = 0
	return nil
}

// takeAll takes an account's gathered lines in as few steps as it may. Each step of an account that has joined settles its
// tree, and a state that the next lodgment ends would then revive a folder, or rename one for a conflict.
func (in *intake) takeAll(account string) error {
	for left := in.gathered[account]; len(left) > 0; {
		if err := errors.Join(in.l.ctx.Err(), in.l.store.Admit()); err != nil {
			return err
		}
		n := 1
		for lines := len(left[0].Changes); !in.doubted && n < len(left) && lines+len(left[n].Changes) <= changesPerStep; n++ {
			lines += len(left[n].Changes)
		}
		var leftOut []ledger.Binned
		if n == len(left) {
			leftOut = in.deleted[account]
		}
		taken, err := in.take(account, left[:n], leftOut)
		if err != nil {
			return err
		}
		for _, l := range left[:taken] {
			in.changes += len(l.Changes)
		}
		if taken < n {
			in.holes[account] = true
			taken++
		}
		left = left[taken:]
	}
	return nil
}
