package sim

import (
	"fmt"
	"io"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// Overtaken is the check that a part of a log leaves the peer as some of the writer's first commands did.
const Overtaken judge.Promise = "a part of the log gave the peer a state that its sender never had"

// runPrefixes has a world of its own, in which only one side is used in an outage. Its log then crosses a line at a time.
func runPrefixes(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, mailbox.Side(seed%2), mailbox.A)
	defer w.close()
	return w.guard(func() {
		st := newStorm(w)
		st.prefixes()
		st.handoffFirst()
		w.converge()
		stats["prefixes"] = w.stats["prefixes"]
	})
}

func (s *server) facts(acc *account) *ledger.Ledger { return ledger.Open(copyKV(s.kvs[acc.index]), 0) }

func (st *storm) prefixes() {
	st.folders = []string{mailbox.Inbox, mailbox.Inbox, "X", "Y"}
	s, acc := st.server(), st.accounts[0]
	st.heal()
	st.do(func(t *task) { _ = t.change(s, acc, create("X")) }) // the judge knows what came of it
	for range 3 {
		st.put(s, acc)
	}
	st.heal()
	s.sever()
	had := map[uint64]*ledger.Ledger{}
	for range 40 {
		st.do(func(t *task) { st.anyCommand(t, s, acc) })
		l := s.facts(acc)
		had[l.Own] = l
	}
	end := s.facts(acc)
	for stored := end.Stored; stored < end.Own && st.failure == nil; {
		s.sendSome(acc, 1)()
		stored = s.facts(acc).Stored
		if had[stored] == nil { // in mid-command
			continue
		}
		st.stats["prefixes"]++
		if want, got := stateOf(had[stored], end), stateOf(s.peer().facts(acc), end); !slices.EqualFunc(want, got, record.equal) {
			st.fail(Overtaken, "at line %d only the sender had %q, and only the peer has %q", stored, without(want, got), without(got, want))
		}
	}
	st.heal()
}

// anyCommand runs one, whose outcome the judge knows.
func (st *storm) anyCommand(t *task, s *server, acc *account) {
	name := st.folder()
	commands := []command{create(name)}
	se, err := t.selectFolder(s, acc, name, nil)
	if err == nil {
		rights := pick(st.world, []mailbox.Rights{0, mailbox.MayRead})
		commands = []command{remove(name), rename(name, st.folder()), setRights(name, guests[0], mailbox.Exactly(rights))}
	}
	if err == nil && len(se.Entries) > 0 && st.chance(0.8) {
		uids := []mailbox.UID{pick(st.world, se.Entries).UID}
		commands = []command{se.copy(uids, st.folder()), se.move(uids, st.folder()), se.expunge(nil), se.store(uids, mailbox.AddFlags, mailbox.Deleted),
			se.store(uids, mailbox.SetFlags, pick(st.world, []string{mailbox.Seen, mailbox.Deleted, "$Todo"}))}
	}
	_ = t.change(s, acc, pick(st.world, commands))
}

// stateOf returns the folders, rights and mail. The flags of an original that is deleted in the end need not cross, unless they clear \Deleted.
func stateOf(l, end *ledger.Ledger) (all []record) {
	for _, f := range l.Folders() {
		all = append(all, record{"folder", []any{f.ID(), f.Fact.Name, f.Fact.Exists, l.AccessTo(f.ID())}})
	}
	for _, m := range l.Recount() {
		last := end.Message(m.ID)
		switch {
		case m.Gone:
		case m.Delivered && last.Gone && last.Lived == nil:
			all = append(all, record{"message", []any{judge.Short(m.ID), m.Folder}})
		default:
			all = append(all, record{"message", []any{judge.Short(m.ID), m.Folder, m.FlagsOn()}})
		}
	}
	return all
}

// handoffFirst moves mail to another account, whose folder is new or has just lost its guest. Only the mover's log crosses.
func (st *storm) handoffFirst() {
	s, from, to := st.server(), st.accounts[0], st.accounts[1]
	l, folder := st.put(s, from), fmt.Sprint("H", st.rand.IntN(2))
	change := func(commands ...command) {
		for _, c := range commands {
			st.do(func(t *task) { _ = t.change(s, to, c) }) // the judge knows what came of these
		}
	}
	change(create("H0"), setRights("H0", guests[0], mailbox.Exactly(mailbox.MayRead)))
	st.heal()
	s.sever()
	change(create("H1"), setRights("H0", guests[0], mailbox.Exactly(0)))
	st.do(func(t *task) {
		se, err := t.selectFolder(s, from, mailbox.Inbox, nil)
		if err == nil && len(se.Entries) > 0 {
			_ = t.moveTo(se, from, se.Entries[len(se.Entries)-1].UID, to, folder)
		}
	})
	s.tellOneWay(from)
	st.do(func(t *task) { t.finishHandoffs(s.peer(), from) })
	if slices.Contains(s.peer().kvs[to.index].Contents(), l.mail.Content) {
		st.fail(Overtaken, "mail has reached %s ahead of the changes to its folders", to.name)
	}
	st.heal()
}
