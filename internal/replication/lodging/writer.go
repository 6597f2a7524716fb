package lodging

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	// inFlight is how many appends may be on their way, so that a round trip is not waited for twice.
	inFlight, bytesInFlight = 32, 16 << 20
	// maxQueued is how many pieces may wait, before a keeper that takes them too slowly is skipped.
	maxQueued = 8192
)

// writer is a side's way to one keeper.
type writer struct {
	Place
	l       *Lodger
	local   bool
	resumed chan struct{} // is closed once it knows what earlier runs have lodged there

	toWrite, toSweep bell
	vouchedAt        time.Time // only keepUp uses it
	abandoned        int       // streams in a row; only confirm uses it
	cut              cutMark
	room             atomic.Int64 // that the keeper last had left

	retrieving chan struct{} // a lock
	retrieved  int64         // the body.Mishaps that have been seen to

	mu     sync.Mutex
	chain  *chain
	serial uint64
	// sent has the length that each of this run's streams may have. Another length shows that the run has run twice.
	sent    map[string]uint64
	dropped []string // the last of those, which a list on its way may still show
	// owed is the accounts that answers have not waited for. sweepDue says that any other may be behind too.
	owed     map[string]struct{}
	sweepDue bool
	used     bool          // an answer has needed it since the sides were last safe
	failed   chan struct{} // is closed while it is skipped
	trouble  error         // why
	stuck    bool          // an append is being tried again
	oldest   time.Time     // when the append began that is being waited for
	listed   listing
}

// chain is a stream that is being written. It has all that the peer lacks of each account, as far as its cursor.
type chain struct {
	ctx   context.Context
	end   context.CancelFunc
	era   protocol.Disk
	name  string
	noted atomic.Uint64 // the position that the keeper has
	kept  atomic.Uint64 // and the length
	lacks atomic.Bool   // it has passed over bodies whose volume was missing

	// These are under writer.mu.
	accounts  map[string]*account
	queue     []*piece
	inherited map[string]Cursor // from an earlier run's streams
	restsOn   map[string]uint64 // the lengths of those
	serial    uint64
}

// account is how far a chain has got with one, counting what is queued.
type account struct {
	staging chan struct{} // a lock
	cursor  Cursor
	last    *piece
	covers  store.Ticket // every step with a lower one is in last, or before it
	memos   map[[32]byte]bool
}

// piece is a stretch on its way to the keeper.
type piece struct {
	account string
	ticket  store.Ticket
	cursor  Cursor
	heavy   atomic.Bool // its bodies take turns with those of others like it
	done    chan struct{}

	// These are the packer's, once it is queued.
	lines   []byte
	bodies  []mailbox.ContentID
	weighed mailbox.ContentID // the last of those that thirdCopies has let in
	before  *piece            // the account's last
	packed  bool
}

func newWriter(l *Lodger, p Place, local bool) *writer {
	w := &writer{Place: p, l: l, local: local, resumed: make(chan struct{}), toWrite: newBell(), toSweep: newBell(), retrieving: make(chan struct{}, 1),
		sent: map[string]uint64{}, owed: map[string]struct{}{}, sweepDue: true, failed: make(chan struct{})}
	w.beginChain(l.store.Disk())
	return w
}

// beginChain needs mu.
func (w *writer) beginChain(d protocol.Disk) {
	w.serial++
	c := &chain{era: d, name: newStreamName(d.Side), accounts: map[string]*account{}, serial: w.serial}
	c.ctx, c.end = context.WithCancel(w.l.ctx)
	w.chain, w.stuck, w.oldest = c, false, time.Time{}
}

// restart ends a chain, unless that has been done. The next starts from what the peer has, and gets all of the rest if sweep says so.
func (w *writer) restart(c *chain, sweep bool) {
	d := w.l.store.Disk()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.chain != c {
		return
	}
	for name, acc := range c.accounts {
		select {
		case acc.staging <- struct{}{}:
			if acc.last != nil && !isClosed(acc.last.done) {
				w.owed[name] = struct{}{}
			}
			<-acc.staging
		default:
			w.owed[name] = struct{}{}
		}
	}
	w.sweepDue = w.sweepDue || sweep
	w.beginChain(d)
	c.end()
	w.toSweep.ring()
}

func (w *writer) current() *chain {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.chain
}

func (w *writer) account(name string) (*chain, *account) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.chain
	acc := c.accounts[name]
	if acc == nil {
		acc = &account{staging: make(chan struct{}, 1), cursor: c.inherited[name]}
		c.accounts[name] = acc
	}
	return c, acc
}

func (w *writer) enqueue(c *chain, p *piece) {
	w.mu.Lock()
	c.queue = append(c.queue, p)
	w.mu.Unlock()
	w.toWrite.ring()
	w.l.store.After(p.ticket, w.toWrite.ring)
}

func (w *writer) isSkipped() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.trouble != nil
}

// noteUse returns a channel that is closed once it is skipped.
func (w *writer) noteUse() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.used && w.sweepDue {
		w.toSweep.ring()
	}
	w.used = true
	return w.failed
}

func (w *writer) owe(account string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.owed[account], w.used = struct{}{}, true
	w.toSweep.ring()
}

// passOver notes that a better keeper has taken an answer.
func (w *writer) passOver() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sweepDue, w.used = true, false
}

// blame follows an answer that has waited in vain. One that had much to lodge is no reason for the others to give up.
func (w *writer) blame(long bool) {
	w.mu.Lock()
	hangs := !w.oldest.IsZero() && time.Since(w.oldest) > w.l.opts.Wait/2
	crowded := len(w.chain.queue) > maxQueued
	w.mu.Unlock()
	if !long || hangs || crowded {
		w.skip(errLate)
	}
}

// skip has answers pass the keeper by, until the sweep has caught it up.
func (w *writer) skip(why error) {
	w.mu.Lock()
	was := w.trouble
	if w.trouble = why; was == nil {
		close(w.failed)
	}
	w.mu.Unlock()
	if was == nil && w.l.ctx.Err() == nil {
		w.l.log.Warn("doing without a stand-in until it has caught up", "stand_in", w.name(), "error", why)
	}
}

func (w *writer) keepWriting() {
	for w.l.ctx.Err() == nil {
		w.write(w.current())
	}
}

// flight is an append on its way.
type flight struct {
	batch    standin.Batch
	seq      uint64
	pieces   []*piece
	hasMemos bool
	buffer   *[]byte
	began    time.Time
	wait     func() error
	cancel   context.CancelFunc
}

func (f *flight) weight() int64 { return min(int64(len(*f.buffer)), bytesInFlight) }

// write returns once the chain has ended.
func (w *writer) write(c *chain) {
	flights := make(chan *flight, inFlight-1)
	pack := newPacker(w, c)
	defer pack.close()
	room := semaphore.NewWeighted(bytesInFlight)
	var confirmer sync.WaitGroup
	confirmer.Go(func() {
		for f := range flights {
			if w.confirm(c, f) {
				pack.noteTime(f)
			}
			room.Release(f.weight())
			buffers.Put(f.buffer)
		}
	})
	defer confirmer.Wait()
	defer close(flights)
	for n, length := (note{serial: c.serial, memos: noMemos}), uint64(0); c.ctx.Err() == nil; {
		f := pack.next(length, &n)
		if f == nil {
			select {
			case <-w.toWrite:
			case <-c.ctx.Done():
			}
			continue
		}
		d := w.l.store.Disk() // after the lines were read, so that none of a later birth gets in
		if !d.Continues(&c.era) {
			w.restart(c, true)
			return
		}
		if length == 0 {
			f.batch.Entries = append([][]byte{encodeHead(d)}, f.batch.Entries...)
		}
		n.seq, n.highest, n.written = d.Position().Seq, d.Highest, time.Now().Unix()
		f.seq, f.batch.Stream, f.batch.At = n.seq, c.name, length
		if length += uint64(len(f.batch.Entries)); f.hasMemos {
			n.memos = length
		}
		f.batch.Note = codec.Append(nil, &n)
		w.mu.Lock()
		w.sent[c.name] = length
		if w.oldest.IsZero() && w.chain == c {
			w.oldest = time.Now()
		}
		w.mu.Unlock()
		if room.Acquire(c.ctx, f.weight()) != nil {
			return
		}
		w.begin(c, f)
		flights <- f
	}
}

func (w *writer) begin(c *chain, f *flight) {
	ctx, cancel := context.WithTimeout(c.ctx, callPatience)
	f.began, f.cancel = time.Now(), cancel
	f.wait = w.Keeper.Begin(ctx, f.batch)
}

// confirm tries an append until it has succeeded, or the chain has ended.
func (w *writer) confirm(c *chain, f *flight) bool {
	end := f.batch.At + uint64(len(f.batch.Entries))
	for again, refusals := false, 0; ; again = true {
		w.noteFlight(c, f.began, again)
		err := f.wait()
		f.cancel()
		var wrong *standin.LengthError
		switch isWrong := errors.As(err, &wrong); {
		case err == nil, isWrong && again && wrong.Length >= end && w.hasSent(c.name, wrong.Length) && w.isDurable(c, end):
			w.abandoned = 0
			c.noted.Store(f.seq)
			c.kept.Store(end)
			for _, p := range f.pieces {
				close(p.done)
			}
			w.noteFlight(c, time.Time{}, false)
			return true
		case c.ctx.Err() != nil:
			return false
		case isWrong && !again: // perhaps only because the append before it had failed
		case isWrong, errors.Is(err, standin.ErrDropped), errors.Is(err, standin.ErrDamaged), errors.Is(err, standin.ErrNoStream):
			w.l.log.Warn("a stand-in can't go on with this side's stream: beginning another", "stand_in", w.name(), "error", err)
			w.restart(c, true)
			return false
		default:
			w.skip(err)
			w.noteFlight(c, f.began, true)
			isFull := errors.Is(err, standin.ErrFull)
			if isFull {
				w.markCut(c)
			}
			if refusals++; isFull || !w.answers(c) {
				refusals = 0
			}
			if w.l.rest(w.l.opts.Lease/2, nil, c.ctx.Done()); c.ctx.Err() != nil {
				return false
			}
			// It takes no more of this stream, as after a failed sync. A broken disk must not be filled with new ones.
			if refusals >= 3<<min(w.abandoned, 10) {
				w.abandoned++
				w.restart(c, true)
				return false
			}
		}
		w.begin(c, f)
	}
}

func (w *writer) answers(c *chain) bool {
	_, err := list(c.ctx, w.Keeper, callPatience)
	return err == nil
}

func (w *writer) noteFlight(c *chain, began time.Time, stuck bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.chain == c {
		w.oldest, w.stuck = began, stuck
	}
}

func (w *writer) hasSent(stream string, length uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return length <= w.sent[stream]
}

// isDurable is for an append whose answer was lost.
func (w *writer) isDurable(c *chain, length uint64) bool {
	streams, _ := list(c.ctx, w.Keeper, callPatience) // without them a new stream is begun
	for _, s := range streams {
		if s.Stream == c.name {
			return s.Length >= length && !s.Dropped && !s.Damaged
		}
	}
	return false
}
