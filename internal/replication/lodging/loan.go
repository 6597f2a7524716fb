package lodging

import (
	"context"
	"slices"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A machine that has been replaced has no link, over which its peer would read the folder beside its witness. If its data disk
// has died, that has the last copy of some changes. So it lends the folder at a visit, and the other side reads that as any stand-in.
// See journal/last-copies.md.

// Lend lets the other side read a folder and drop its streams, until that ends the visit, or this machine is former no more.
// It makes no visit for a folder that has no stream.
func Lend(ctx context.Context, folder standin.Keeper, to *peer.Connector, isFormer func() bool) error {
	streams, err := list(ctx, folder, forever) // the first opens it, which the other side would not wait for
	if err != nil || !slices.ContainsFunc(streams, func(s stream) bool { return !s.Dropped }) {
		return err
	}
	v, err := to.Lend(ctx)
	if err != nil {
		return err
	}
	defer v.Close()
	for {
		request, err := v.Receive()
		if err != nil || !isFormer() {
			return nil
		}
		if err := v.Send(standin.Answer(ctx, folder, request)); err != nil {
			return err
		}
	}
}

// LendFolder is Lend for this machine's, if it is former, and that has an earlier disk's changes.
func (l *Lodger) LendFolder(ctx context.Context, to *peer.Connector, isFormer func() bool) error {
	if !isFormer() || !l.survey(l.side.Standing()).in[inFolder] {
		return nil
	}
	return Lend(ctx, l.opts.Folder.Keeper, to, isFormer)
}

// Borrow is the other end of Lend.
func (l *Lodger) Borrow(v *peer.Visit) { l.borrower.borrow(v) }

// borrower has one visitor's folder at a time.
type borrower struct {
	reader *reader
	loan   atomic.Pointer[loan]
}

type loan struct {
	*peer.Visit
	turn chan struct{} // a lock
}

const lentFolder = "a former machine's folder"

func newBorrower(l *Lodger) *borrower {
	b := new(borrower)
	b.reader = newReader(l, Place{Keeper: standin.Over(b.call), NameNow: b.name}, nil)
	return b
}

func (b *borrower) name() string {
	if b.loan.Load() == nil {
		return ""
	}
	return lentFolder
}

func (b *borrower) call(ctx context.Context, request []byte) ([]byte, error) {
	v := b.loan.Load()
	if v == nil {
		return nil, standin.ErrClosed
	}
	defer context.AfterFunc(ctx, v.Close)() // or a late answer would pass for the next
	v.turn <- struct{}{}
	defer func() { <-v.turn }()
	if err := v.Send(request); err != nil {
		return nil, err
	}
	return v.Receive()
}

// borrow keeps a visitor for as long as the reader has a use for one of its streams. Each listing shows both ends that the other is there.
func (b *borrower) borrow(v *peer.Visit) {
	r := b.reader
	if !b.loan.CompareAndSwap(nil, &loan{v, make(chan struct{}, 1)}) {
		return
	}
	defer r.woken.ring()
	defer b.loan.Store(nil)
	for r.woken.ring(); sleep.For(r.l.ctx, r.l.opts.Lease); {
		if streams, err := list(r.l.ctx, r.Keeper, 3*callPatience); err != nil || !b.wants(streams) {
			return
		}
	}
}

func (b *borrower) wants(streams []stream) bool {
	r := b.reader
	at := r.occasionOf(r.l.side.Standing())
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard != at || slices.ContainsFunc(streams, func(s stream) bool { return !s.Dropped && r.found[s.Stream] != nil })
}
