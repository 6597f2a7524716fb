package machines

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// This file has the list of the spares that a side is turning away, and the operator's word on them. The rule is in protocol's spare.go.

const (
	maxRefused = 32
	// A spare visits twice in each lease. After so many without a visit it is off the list, admitted or not.
	refusedLeases = 5
)

// ErrNotRefused is from AdmitMachine.
var ErrNotRefused = errors.New("this side is turning away no such machine: run `twinbox admit` on the side that status names, while the machine is running")

// admission is what the operator has allowed a spare.
type admission uint8

const (
	notAdmitted admission = iota
	toHandOver            // the pair was linked
	toTakePlace           // it was not
)

// Refused is a running machine that a side gives no link.
type Refused struct {
	Machine  string `json:"machine"`
	Address  string `json:"address"`
	Admitted bool   `json:"admitted"` // and it is handing over its mail
}

func (m Refused) String() string {
	if m.Address == "" { // status gives none without a token
		return "machine " + m.Machine
	}
	return fmt.Sprintf("machine %s at %s", m.Machine, m.Address)
}

type refusal struct {
	Refused
	admission admission
	terms     terms
	seen      time.Time
}

type refusals struct {
	mu        sync.Mutex
	byProcess map[string]*refusal
}

// lockRefusals drops those that have lapsed.
func (r *Machines) lockRefusals() (_ map[string]*refusal, unlock func()) {
	l := &r.refusals
	l.mu.Lock()
	if l.byProcess == nil {
		l.byProcess = map[string]*refusal{}
	}
	maps.DeleteFunc(l.byProcess, func(_ string, m *refusal) bool { return time.Since(m.seen) > refusedLeases*r.opts.Lease })
	return l.byProcess, l.mu.Unlock
}

// turnAway lists a spare, and keeps it out of the real peer's way.
func (r *Machines) turnAway(spare *protocol.Disk, from peer.Remote) admission {
	r.opts.Peer.Shun(from, (refusedLeases-1)*r.opts.Lease) // one that can't visit is met again before it is off the list
	all, unlock := r.lockRefusals()
	defer unlock()
	m := all[from.Process]
	if m == nil && len(all) == maxRefused {
		return notAdmitted
	}
	if m == nil {
		m = &refusal{Refused: Refused{Machine: replica.MachineName(spare), Address: from.Host}}
		all[from.Process] = m
		r.log.Warn("turning away a machine that has the other side's key, and is not this side's peer: switch it off, or see `twinbox admit`",
			"machine", m.Machine, "address", m.Address)
	}
	m.seen = time.Now()
	if m.admission == toTakePlace && r.engine.Standing().Carrying {
		m.admission = toHandOver
	}
	return m.admission
}

// TurnAway implements replica.Doorkeeper.
func (r *Machines) TurnAway(spare *protocol.Disk, from peer.Remote) { r.turnAway(spare, from) }

// StopTurningAway implements replica.Doorkeeper.
func (r *Machines) StopTurningAway(from peer.Remote) {
	r.opts.Peer.Shun(from, 0)
	all, unlock := r.lockRefusals()
	defer unlock()
	delete(all, from.Process)
}

// Refused returns the machines that this side is turning away.
func (r *Machines) Refused() []Refused {
	all, unlock := r.lockRefusals()
	defer unlock()
	list := []Refused{}
	for _, m := range all {
		list = append(list, m.Refused)
	}
	slices.SortFunc(list, func(a, b Refused) int { return cmp.Compare(a.Machine, b.Machine) })
	return list
}

// AdmitMachine has one of them hand over its mail. If this side has no link, now or by then, that machine becomes its peer.
func (r *Machines) AdmitMachine(machine string) error {
	s := r.engine.Standing()
	if !s.MayServe {
		return replica.ErrNotSound
	}
	all, unlock := r.lockRefusals()
	defer unlock()
	for _, m := range all {
		if m.Machine != machine {
			continue
		}
		m.Admitted, m.admission = true, toHandOver
		if !s.Carrying {
			m.admission = toTakePlace
		}
		return nil
	}
	if r.opts.StandIns.Admit(machine, lodging.TrustMail) {
		return nil
	}
	return ErrNotRefused
}
