package sim

import (
	"cmp"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// atHome runs a rule of an import on a linked pair, and waits until the sides agree.
func (w *world) atHome(acc *account, need protocol.Need, rule func(*server, *protocol.Account, judge.Visit)) {
	w.settle()
	s := w.servers[mailbox.Home(acc.name)]
	w.do(func(t *task) {
		_ = t.serve(s, acc, func(r *request) error {
			if !r.admit(r.call(need), func(a *protocol.Account, v judge.Visit) { rule(s, a, v) }) {
				w.fail(Stuck, "%s can't be imported", acc.name)
			}
			return nil
		})
	})
	w.settle()
}

// importLetter brings the next message of a source's INBOX, which has our first UIDVALIDITY, and returns its UID there.
func (w *world) importLetter(acc *account, l letter) mailbox.UID {
	in := &merge.Import{Name: mailbox.Inbox, Begins: true}
	check := func(err error) {
		if err != nil {
			w.fail(Stuck, "importing %s: %v", acc.name, err)
		}
	}
	w.atHome(acc, protocol.ToChange, func(_ *server, a *protocol.Account, _ judge.Visit) {
		inbox := a.Ledger.Name(mailbox.Inbox).Fact
		in.Validity, in.From, in.Subscribed = cmp.Or(inbox.Arrival.Validity, a.Ledger.Folder(mailbox.InboxID).Validity), max(1, inbox.Arrival.Next), inbox.Subscribed
		in.Next, in.Through = in.From+1, in.From+1
		in.Entries = []mailbox.Entry{{UID: in.From, Content: l.mail.Content, Size: l.mail.Size}}
		check(a.Rules.Announce(in))
	})
	var change *judge.Change
	w.atHome(acc, protocol.ToImport, func(s *server, a *protocol.Account, v judge.Visit) {
		s.log("%s: imports UID %d", acc.name, in.From)
		s.bodies[l.mail.Content] = true
		_, err := a.Rules.Import(in)
		check(err)
		change = acc.judge.Change(v)
		change.Created(mailbox.ImportedID(in.Name, in.Validity, in.From, l.mail.Content), l.mail.Content, mailbox.InboxID, nil)
	})
	if change != nil {
		change.Acked(true)
	}
	return in.From
}

func (w *world) endImport(acc *account) {
	w.atHome(acc, protocol.ToChange, func(_ *server, a *protocol.Account, _ judge.Visit) { a.Rules.EndImporting() })
}

// importing is an act for a new pair. Mail and clients may come too early, on a slow link or none, and machines are lost between the runs.
func (st *storm) importing() {
	acc, used := st.account(), false
	st.log("%s IS TO BE IMPORTED", acc.name)
	for range 2 + st.rand.IntN(3) {
		st.pace = pace{tick: st.tick}
		l := st.newLetter(acc, 1000, "")
		uid := st.importLetter(acc, l)
		kept := func(e mailbox.Entry) bool { return e.UID == uid && e.Content == l.mail.Content }
		st.do(func(t *task) {
			se, err := t.selectFolder(st.server(), acc, mailbox.Inbox, nil)
			if err != nil || !used && !slices.ContainsFunc(se.Entries, kept) {
				st.fail(judge.Renumbered, "%s has not kept its source's UID %d (%v)", acc.name, uid, err)
			}
		})
		st.stats["imports"]++
		used = st.upsetImport(acc) || used
		here := ledger.Open(st.server().kvs[acc.index], 0)
		if len(here.Entries(here.Folder(mailbox.InboxID), uid+1, uid+1)) > 0 {
			break // the source has used that UID too, so the next run would rightly take it back
		}
	}
	st.endImport(acc)
	if ledger.Open(st.server().kvs[acc.index], 0).Importing.On {
		st.fail(Stuck, "%s is still being imported", acc.name)
	}
}

// upsetImport reports whether the account may have had mail of its own.
func (st *storm) upsetImport(acc *account) (used bool) {
	s := st.server()
	st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
	if st.chance(0.5) {
		s.sever()
		if st.chance(0.5) {
			s.declarePeerGone()
		}
	} else {
		s.peer().slowness = leaseLength/2 + st.upTo(leaseLength/2)
	}
	used = st.chance(0.5)
	client := st.spawn(func(t *task) {
		if used {
			_ = t.deliver(s, acc, st.newLetter(acc, 1000, "")) // the judge knows what came of it
		}
		_, _ = t.selectFolder(s, acc, mailbox.Inbox, nil) // only an answer is judged
	})
	st.until(pick(st.world, []time.Duration{time.Minute, st.upTo(leaseLength)}), func() bool { return client.done })
	if st.chance(0.8) {
		s.loseDisk(backup{drive: s.emptyDrive()}, witnessMissing)
		s.start()
	}
	if st.chance(0.5) {
		s.peer().crash()
		s.peer().start()
	}
	s.peer().slowness = 0
	st.heal()
	return used
}
