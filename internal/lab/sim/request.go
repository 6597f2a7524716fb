package sim

import (
	"errors"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// errUnavailable is any way in which a client gets no answer.
var errUnavailable = errors.New("unavailable")

// request is a client's call, as a server carries it out.
type request struct {
	*server
	of    *process
	task  *task
	acc   *account
	asked judge.Tick
	since protocol.Moment
	until time.Duration
}

// serve runs a call on a server.
func (t *task) serve(s *server, acc *account, call func(*request) error) error {
	if s.process == nil {
		return errUnavailable
	}
	r := &request{server: s, of: s.process, task: t, acc: acc, asked: s.w.clock.Tick(), until: s.w.now + 3*leaseLength}
	if !r.wait(func() bool { return true }) {
		return errUnavailable
	}
	s.lease.Wake(s.moment())
	r.since, s.waiting = s.moment(), append(s.waiting, r)
	defer func() { r.of.waiting = slices.DeleteFunc(r.of.waiting, func(o *request) bool { return o == r }) }()
	return call(r)
}

// wait reports whether ready came before the process ended or the client gave up.
func (r *request) wait(ready func() bool) bool {
	failed := func() bool { return r.process != r.of || r.w.now > r.until }
	return r.task.wait(func() bool { return failed() || r.running() && ready() }) && !failed()
}

func (r *request) durable() bool {
	syncs := r.syncs
	return len(r.unsynced) == 0 || r.wait(func() bool { return r.syncs > syncs })
}

// admit waits until the views reflect the log up to seq, or the side may serve alone. Then it runs do in a step.
func (r *request) admit(seq uint64, do func(*protocol.Account, judge.Visit)) bool {
	for {
		ran, alone := false, false
		r.step(r.acc, func(a *protocol.Account) {
			a.Want(true)
			alone = r.mayServeAlone(a)
			if ran = alone || r.linked() && a.Admits(seq); ran {
				a.Alone = alone
				visit := r.acc.judge.Visit(r.side, alone, r.asked)
				if !alone {
					visit.Linked = r.link.opened
				}
				do(a, visit)
			}
		})
		if ran {
			if alone && r.doubted {
				r.w.waive(judge.Numbers | judge.Changes)
			}
			return true
		}
		a, link, linked := r.open[r.acc.index], r.link, r.linked()
		if !r.wait(func() bool {
			return r.link != link || r.linked() != linked || r.mayServeAlone(a) || linked && a.Admits(seq)
		}) {
			return false
		}
	}
}

// read is the read barrier. It reports whether the client is shown what the last call of look saw.
func (r *request) read(look func(*protocol.Account, judge.Visit)) bool {
	var seq uint64
	r.step(r.acc, func(a *protocol.Account) { seq = a.Seq })
	for {
		var alone bool
		var proof protocol.Proof
		if !r.admit(seq, func(a *protocol.Account, v judge.Visit) {
			look(a, v)
			alone, proof = v.Alone, a.Proof()
		}) || !r.durable() {
			return false
		}
		if alone {
			return true
		}
		a, holds, void := r.open[r.acc.index], false, false
		if !r.wait(func() bool {
			holds, void = a.Holds(proof)
			return void || holds && r.lease.Held(r.moment())
		}) {
			return false
		}
		if holds {
			return true
		}
	}
}

// confirmed waits until a delivery may be acknowledged, and says whether the peer has it, or must before it shows anything.
func (r *request) confirmed(own uint64) (ok, onBoth, ahead bool) {
	a := r.open[r.acc.index]
	ok = r.durable() && r.wait(func() bool {
		return a.Stored >= own || !r.met() || a.Crossing() || r.moment() > r.since+leaseLength
	})
	return ok, ok && a.Stored >= own, ok && r.linked() && a.Crossing()
}
