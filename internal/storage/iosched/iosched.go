// Package iosched shares a disk that seeks. Clients go first, and all background work, of all the servers on a host, takes
// turns: one long stretch at a time, in pieces so short that a client waits for two at most. A disk that doesn't seek
// gets none of this. See journal/slow-disks.md.
package iosched

import (
	"cmp"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Stretch is how much background work should read or write in one turn. A seek costs as much as a fortieth of that.
	Stretch = 32 << 20
	// Gap is how much is quicker to read and throw away than to seek past.
	Gap = 512 << 10
	// Piece is one request. With piecesAtOnce of them under way the head never waits for the next.
	Piece        = 1 << 20
	piecesAtOnce = 2
	// headStart keeps them in order. One that overtook the other would cost two seeks.
	headStart = 2 * time.Millisecond

	// Clients that never let go leave background work fewestPieces after each longestHold, which is a quarter of the time.
	longestHold  = 80 * time.Millisecond
	fewestPieces = 4
	// hostTurn is how long a server's short turns may follow each other before the host's other servers have theirs.
	hostTurn = 200 * time.Millisecond
	// glance is how often the other servers are looked at, by one that waits for them.
	glance = time.Millisecond

	// No single spinning disk reads so many bytes a second, so many times in a row. A cache may, once or twice.
	tooFast, fastProof = 600e6, 8
)

// Override names the variable of the environment that says whether disks seek, true or false. Without it each is tried.
const Override = "TWINBOX_DISKS_SEEK"

// A Place is where in which file a request begins.
type Place struct {
	File   uint64
	Offset int64
}

// A Disk is safe for concurrent use. A nil one doesn't seek.
type Disk struct {
	// Pause, if it is set before the first use, is called before each piece of background work.
	Pause func()

	seeks     atomic.Bool
	certain   atomic.Bool // the operator has said so
	fastReads atomic.Int32
	host      atomic.Pointer[host]
	served    chan struct{} // tells giveWay that a client is done
	clients   atomic.Int32

	mu      sync.Mutex
	busy    bool
	waiting []*waiter
	head    Place

	// These belong to whoever has the turn.
	ticket *ticket // nil between the host's turns
	owed   int     // pieces that give way to nobody
}

type waiter struct {
	Place
	turn chan struct{}
}

// New returns a disk that doesn't seek, until Open finds that it does.
func New() *Disk { return &Disk{served: make(chan struct{}, 1)} }

// Open tries the disk of a folder. One that is not real, as a test's may be, is neither tried nor shared.
func (d *Disk) Open(dir string, real bool) {
	seeks, err := strconv.ParseBool(os.Getenv(Override))
	if d.certain.Store(err == nil); err != nil {
		seeks = real && spins(dir)
	}
	if d.seeks.Store(seeks); seeks && real {
		d.host.Swap(openHost(dir)).close()
	}
}

// Close ends its sharing with other servers, which keeps its file system from being unmounted. It may be opened again.
func (d *Disk) Close() { d.host.Swap(nil).close() }

// Seeks reports whether it does, as far as is known now.
func (d *Disk) Seeks() bool { return d != nil && d.seeks.Load() }

// Client holds background work back until done is called, once.
func (d *Disk) Client() (done func()) {
	if !d.Seeks() {
		return func() {}
	}
	d.clients.Add(1)
	t := d.host.Load().take(clientsLine)
	return func() {
		t.drop()
		d.clients.Add(-1)
		select {
		case d.served <- struct{}{}:
		default:
		}
	}
}

// ReadAt is file.ReadAt for background work.
func (d *Disk) ReadAt(file io.ReaderAt, p []byte, at Place) (int, error) {
	if !d.Seeks() {
		return file.ReadAt(p, at.Offset)
	}
	began := time.Now()
	n, err := d.Do(at, len(p), func(from, to int) (int, error) { return file.ReadAt(p[from:to], at.Offset+int64(from)) })
	if n >= Stretch/8 && float64(n) < tooFast*time.Since(began).Seconds() {
		d.fastReads.Store(0)
	} else if n >= Stretch/8 && d.fastReads.Add(1) >= fastProof && !d.certain.Load() {
		d.seeks.Store(false) // it was only busy when it was tried, or is slow to sync
	}
	return n, err
}

// WriteAt is file.WriteAt for background work. After an error, later bytes may have been written too.
func (d *Disk) WriteAt(file io.WriterAt, p []byte, at Place) (int, error) {
	if !d.Seeks() {
		return file.WriteAt(p, at.Offset)
	}
	return d.Do(at, len(p), func(from, to int) (int, error) { return file.WriteAt(p[from:to], at.Offset+int64(from)) })
}

// Do waits for a turn, and has piece transfer each part of so many bytes. It returns how many were done before the first error.
// piece must wait for nothing but the disk.
func (d *Disk) Do(at Place, length int, piece func(from, to int) (int, error)) (n int, err error) {
	d.enter(at)
	defer d.leave()
	type result struct {
		n    int
		err  error
		done chan struct{}
	}
	var underWay []*result
	finishOne := func() {
		r := underWay[0]
		if <-r.done; err == nil {
			n, err = n+r.n, r.err
		}
		underWay = underWay[1:]
	}
	for from := 0; from < length && err == nil; from += Piece {
		d.giveWay()
		r := &result{done: make(chan struct{})}
		go func() {
			defer close(r.done)
			r.n, r.err = piece(from, min(from+Piece, length))
		}()
		select {
		case <-r.done:
		case <-time.After(headStart):
		}
		if underWay = append(underWay, r); len(underWay) == piecesAtOnce {
			finishOne()
		}
	}
	for len(underWay) > 0 {
		finishOne()
	}
	return n, err
}

func (d *Disk) enter(at Place) {
	w := &waiter{at, make(chan struct{})}
	d.mu.Lock()
	if d.waiting = append(d.waiting, w); !d.busy {
		d.handOn()
	}
	d.mu.Unlock()
	<-w.turn
	if d.ticket == nil {
		d.ticket = d.host.Load().take(turnsLine)
		for d.ticket.isBehind() {
			time.Sleep(glance)
		}
		d.ticket.begin()
	}
}

func (d *Disk) leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) == 0 || d.ticket.used() >= hostTurn {
		d.ticket.drop()
		d.ticket = nil
	}
	d.handOn()
}

// handOn gives the turn to the nearest that lies ahead in the same file, or else to the one that came first. It needs mu.
func (d *Disk) handOn() {
	if d.busy = len(d.waiting) > 0; !d.busy {
		return
	}
	distance := func(w *waiter) uint64 {
		if w.File != d.head.File || w.Offset <= d.head.Offset {
			return ^uint64(0)
		}
		return uint64(w.Offset - d.head.Offset)
	}
	next := slices.MinFunc(d.waiting, func(a, b *waiter) int { return cmp.Compare(distance(a), distance(b)) })
	d.waiting, d.head = slices.DeleteFunc(d.waiting, func(w *waiter) bool { return w == next }), next.Place
	close(next.turn)
}

func (d *Disk) giveWay() {
	if d.Pause != nil {
		d.Pause()
	}
	if d.owed > 0 {
		d.owed--
		return
	}
	for began := time.Now(); d.clients.Load() > 0 || d.host.Load().hasClients(); {
		if time.Since(began) >= longestHold {
			d.owed = fewestPieces - 1
			return
		}
		select {
		case <-d.served:
		case <-time.After(glance):
		}
	}
}
