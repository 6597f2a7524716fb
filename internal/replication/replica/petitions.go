package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/registrar"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/waits"
)

const (
	// registrarPatience is all that a silent registrar adds to a declaration or a rebuild, but for Limits.Insist.
	registrarPatience = 2 * time.Second
	petitionRetry     = 5 * time.Second
	// renewEvery bounds how long a linked pair goes without a registrar that has been emptied.
	renewEvery = time.Minute
)

// ErrRefuted refuses a declaration.
var ErrRefuted = errors.New("the registrar says that the other side has gone on without this machine, so nothing was changed: bring that side back; " +
	"if it is lost too, see \"If the pair goes back to a replaced machine\" in docs/runbook/replace-a-disk.md")

// ErrRegistrarSilent puts off a declaration.
var ErrRegistrarSilent = errors.New("the registrar doesn't answer, and without it UIDs would jump by millions, so nothing was changed: " +
	"if it stays away, repeat this for a few minutes, and it goes ahead")

var (
	errNotListed   = errors.New("it is no longer in this side's configuration")
	errOtherOffers = errors.New("stand_in has changed, so the sides meet again to choose their registrar")
)

// Limits is what a side's configuration says of its folders' limits.
type Limits struct {
	Registrars     []registrar.Offer // the best first
	LeastAllowance uint64            // 0 is the default
	// Insist is how long a declaration or a rebuild is put off while the registrar is silent, before it makes the wide jump.
	// It is for sides whose peers are replaced with nobody watching.
	Insist time.Duration
}

// petitioner takes a side's errands to the registrar that its disk records.
type petitioner struct {
	r       *Replica
	wake    chan struct{}
	offered atomic.Pointer[[]string] // in the last hello
	// consulting is held from a fence until the disk has its outcome. A hello waits for that.
	consulting waits.Lock
	// Under that: the first and the last of a run of fences that got no answer.
	firstSilence, lastSilence time.Time

	mu      sync.Mutex
	due     []merge.Raise
	trouble error // of the last petition
}

func startPetitioner(r *Replica) *petitioner {
	p := &petitioner{r: r, wake: make(chan struct{}, 1), consulting: waits.NewLock()}
	r.workers.Go(p.run)
	return p
}

// offer is for a hello.
func (p *petitioner) offer() protocol.Offer {
	p.consulting.Lock()
	defer p.consulting.Unlock()
	names := registrar.Names(p.r.opts.Limits.Registrars)
	p.offered.Store(&names)
	return protocol.Offer{Registrars: names, Least: p.r.opts.Limits.LeastAllowance}
}

// followOffers ends the link once a reload has changed what its hello offered, as only a meeting chooses the registrar.
func (p *petitioner) followOffers() {
	l, offered := p.r.conn.Load(), p.offered.Load()
	if l != nil && offered != nil && !slices.Equal(*offered, registrar.Names(p.r.opts.Limits.Registrars)) {
		l.leave(errOtherOffers)
	}
}

// ask returns the zero reply if none comes in time.
func (p *petitioner) ask(ctx context.Context, name string, petition protocol.Petition) (reply protocol.Reply) {
	patience, cancel := context.WithTimeout(ctx, registrarPatience)
	defer cancel()
	err := errNotListed
	if to := registrar.Find(p.r.opts.Limits.Registrars, name, petition.Errand); to != nil {
		reply, err = to.Ask(patience, petition)
	}
	switch {
	case err != nil:
		reply = protocol.Reply{}
	case reply.Ruling == protocol.Forgotten:
		err = errors.New("it has been emptied or restored")
	case reply.Ruling == protocol.Refuted:
		err = errors.New("it says that another machine has gone on without this one")
	case reply.Ruling != protocol.Granted:
		err = fmt.Errorf("it has room for only %d raises", protocol.MaxRaises)
	}
	if ctx.Err() == nil {
		p.note(name, err)
	}
	return reply
}

func (p *petitioner) note(name string, trouble error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if trouble != nil && p.trouble == nil {
		p.r.log.Warn("the registrar is of no use for now, so a lost disk would make UIDs jump by millions", "registrar", name, "error", trouble)
	}
	p.trouble = trouble
}

func (p *petitioner) lastTrouble() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trouble
}

// raise is called under an account's lock. What it drops, the account asks for again.
func (p *petitioner) raise(raises []merge.Raise) {
	if len(raises) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due = merge.WithRaises(p.due, raises)
	p.due = p.due[:min(len(p.due), protocol.MaxRaises)]
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *petitioner) run() {
	retry := time.NewTicker(petitionRetry)
	defer retry.Stop()
	for {
		select {
		case <-p.r.ctx.Done():
			return
		case <-p.wake:
			p.sendRaises()
		case <-retry.C:
			p.followOffers()
			if disk := p.r.store.Disk(); disk.OwesFence() {
				_ = p.consult((*protocol.Disk).OwesFence) // the next tick tries again
			}
		}
	}
}

func (p *petitioner) sendRaises() {
	p.mu.Lock()
	raises := p.due
	p.due = nil
	p.mu.Unlock()
	disk := p.r.store.Disk()
	petition, ok := disk.Raising(raises)
	if !ok || len(raises) == 0 {
		return
	}
	reply := p.ask(p.r.ctx, disk.Limits.Registrar, petition)
	if reply.Ruling != protocol.Granted {
		return
	}
	for _, raise := range raises {
		p.r.nudge(raise.Account, func(a *account) { a.rounds.Answer(petition, reply) })
	}
}

// consultSoon follows a meeting that must be tried again. Its caller has diskMu.
func (p *petitioner) consultSoon() {
	if p.consulting.TryLock() { // or else one is under way
		p.r.workers.Go(func() {
			defer p.consulting.Unlock()
			_ = p.fence(func(*protocol.Disk) bool { return true }) // the next meeting asks again
		})
	}
}

// consultToDeclare comes before the operator's word. A disk whose declaration would be refused anyway must not shut its peer out.
func (p *petitioner) consultToDeclare() error {
	return p.consult(func(d *protocol.Disk) bool { return !p.r.withPeer() && d.MayServe() && d.Refilled() && !d.PeerGone })
}

func (p *petitioner) consult(wanted func(*protocol.Disk) bool) error {
	p.consulting.Lock()
	defer p.consulting.Unlock()
	return p.fence(wanted)
}

// fence shuts the peer out at the registrar, and stores the raises that it has made there. A registrar that is silent is no error, once the side no longer insists.
func (p *petitioner) fence(wanted func(*protocol.Disk) bool) error {
	r := p.r
	r.diskMu.Lock()
	disk := r.store.Disk()
	petition, ok := disk.Fencing()
	ok = ok && wanted(&disk)
	r.diskMu.Unlock()
	if !ok {
		return nil
	}
	reply := p.ask(r.ctx, disk.Limits.Registrar, petition)
	if p.insists(reply) {
		return ErrRegistrarSilent
	}
	for _, raise := range reply.Raises {
		a := r.acquire(raise.Account)
		_, err := a.step(func(*state) { a.rounds.Hold(raise) })
		if a.release(); err != nil { // it is set aside, so only a wide jump is sure to pass that raise
			reply = protocol.Reply{}
		}
	}
	_, err := r.updateDisk(func(d *protocol.Disk) error { // whose sync covers those steps
		if d.Limits.Newest == petition.Newest { // or else the sides have met meanwhile
			d.Consulted(reply, uint32(time.Now().Unix()))
		}
		return nil
	})
	return err
}

// insists reports whether a fence's reply is to be taken as if it had yet to come. Whoever needs it then asks again.
func (p *petitioner) insists(reply protocol.Reply) bool {
	now, insist := time.Now(), p.r.opts.Limits.Insist
	if reply.Ruling != protocol.Silent {
		p.lastSilence = time.Time{}
		return false
	}
	if now.Sub(p.lastSilence) > insist {
		p.firstSilence = now
	}
	p.lastSilence = now
	return now.Sub(p.firstSilence) < insist
}

// keepEnrolled begins the term that a link's meeting has named. It starts once both sides are through their queues.
func (p *petitioner) keepEnrolled(l *link) {
	for pause := time.Duration(0); sleep.For(l.ctx, pause); {
		disk := p.r.store.Disk()
		petition, ok := disk.Renewal()
		if !ok || l.standing().Link == 0 { // asked only now, as that may be the disk of the next link's meeting
			p.note("", nil)
			return
		}
		if pause = petitionRetry; len(p.r.side.Aside()) > 0 {
			continue
		}
		reply := p.ask(l.ctx, disk.Limits.Registrar, petition)
		if reply.Ruling == protocol.Granted {
			pause = renewEvery
		}
		if disk.Renewed(petition, reply) {
			_, _ = p.r.updateDisk(func(d *protocol.Disk) error { // the store has stopped
				d.Renewed(petition, reply)
				return nil
			})
		}
	}
}

func (a *account) reportOutrun(e protocol.Events) {
	a.r.log.Warn("a folder has used all the UIDs that it may without the peer or a registrar, or may have before a rollback: it has a new UIDVALIDITY, and clients fetch it again",
		"account", a.name, "folders", e.Outrun)
}
