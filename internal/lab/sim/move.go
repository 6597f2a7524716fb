package sim

import (
	"cmp"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// Mismoved is the check of move.
const Mismoved judge.Promise = "a move changed what clients see"

// copyKV returns an account's records as they are now.
func copyKV(kv *memkv.KV) *memkv.KV { return kv.Survivor(kv.Unsynced()) }

// snapshot is an account's records on a server, at some moment.
type snapshot struct {
	kv   *memkv.KV
	self merge.Self
	at   time.Duration
}

func (s *server) snapshot(acc *account) *snapshot {
	return &snapshot{copyKV(s.kvs[acc.index]), s.self(), s.w.now}
}

// move takes a quiet account out of the pair and brings it back, as two moves would, with
// crashes in between. If it has an earlier state, that comes first, as in a pass before the freeze.
func (w *world) move(acc *account) {
	home := w.servers[mailbox.Home(acc.name)]
	w.join(acc)
	earlier, now := acc.earlier, home.snapshot(acc)
	for _, m := range ledger.Open(copyKV(now.kv), home.disk.Base).Recount() {
		if m.Pinned && m.Delivered && home.mayKeep(acc, m) {
			acc.movedPins[m.ID] = true
		}
	}
	w.stats["moves"]++
	if earlier != nil && w.bring(acc, home, earlier, now) {
		w.stats["moves_in_two_passes"]++
	} else if !w.bring(acc, home, now) { // a lost disk may have undone part of that state
		w.fail(Mismoved, "%s", acc.name)
	}
}

// bring empties an account, mirrors each of the states in turn, and reports whether both sides then show the last.
func (w *world) bring(acc *account, home *server, states ...*snapshot) (same bool) {
	install := func(rule func(*protocol.Account)) {
		w.install(acc, home, rule)
		if s := pick(w, w.servers[:]); w.chance(0.5) {
			home.sync()
			w.sleep(w.upTo(4 * w.tick))
			s.crash()
			s.start()
		}
		w.settle()
	}
	install(vacate)
	var sent *merge.Parcel
	var err error
	for i, state := range states {
		source := merge.Account{Ledger: ledger.Open(copyKV(state.kv), home.disk.Base), Self: state.self}
		if messages := int(source.Ledger.Messages); i == 0 && w.seed%33 == 12 { // few seeds, as each slice is a step
			source.Self.Age = max(home.age(), state.self.Age+ledger.Age((w.now-state.at)/time.Second))
			for slice, bodies := range source.PackSlices(1 + messages/4) {
				install(func(a *protocol.Account) {
					for _, content := range bodies {
						home.bodies[content] = true
					}
					err = cmp.Or(err, a.Rules.Mirror(slice))
				})
			}
		}
		install(func(a *protocol.Account) {
			if err == nil {
				// Home's age may have leapt since then, or have begun again with another disk.
				source.Self.Age = max(home.age(), state.self.Age+ledger.Age((w.now-state.at)/time.Second))
				sent, _ = source.Pack(a.Rules.Outline())
				for _, content := range state.kv.Contents() { // a move brings the bodies first
					home.bodies[content] = true
				}
				err = a.Rules.Mirror(sent)
			}
		})
	}
	same = err == nil && sent != nil
	for _, s := range w.servers {
		s.step(acc, func(a *protocol.Account) { same = same && sent.Matches(a.Rules.Outline()) })
	}
	return same
}

// install runs a step of a move. Its outcome is compared later.
func (w *world) install(acc *account, home *server, rule func(*protocol.Account)) {
	w.join(acc)
	w.do(func(t *task) {
		_ = t.serve(home, acc, func(r *request) error {
			r.admit(r.call(protocol.ToInstall), func(a *protocol.Account, _ judge.Visit) { rule(a) })
			return nil
		})
	})
}

func (w *world) join(acc *account) {
	for _, s := range w.servers {
		s.step(acc, func(a *protocol.Account) { a.Want(true) })
	}
	w.settle()
}

func vacate(a *protocol.Account) { a.Rules.Vacate() }
