package sim

import (
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// The IMAP commands, for the random workload and for scripts.

func (se *session) command(uids []mailbox.UID, format string, args ...any) command {
	return command{text: fmt.Sprintf("%s %v ", se.Name, uids) + fmt.Sprintf(format, args...), session: se, uids: uids}
}

func (se *session) store(uids []mailbox.UID, op mailbox.FlagOp, flags ...string) command {
	c := se.command(uids, "STORE %s%v", [...]string{"", "+", "-"}[op], flags)
	c.hits = func(m mailbox.Message) bool {
		return slices.ContainsFunc(flags, func(f string) bool { return m.Has(f) == (op == mailbox.RemoveFlags) })
	}
	c.run = func(a *protocol.Account) error {
		change := mailbox.FlagChange{Op: op, Flags: flags}
		storeBothWays(se.server, a, se.Ref, uids, change)
		_, err := a.Rules.Store(se.Ref, uids, change)
		return err
	}
	return c
}

// lock is a keyword that only conditional STOREs change.
const lock = "$Lock"

// swap turns the lock over, unless the entry has changed since the session saw it.
func (se *session) swap(e mailbox.Entry) command {
	c := se.command([]mailbox.UID{e.UID}, "STORE UNCHANGEDSINCE %d", e.ModSeq)
	change := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{lock}, Conditional: true, UnchangedSince: e.ModSeq}
	if slices.Contains(e.Flags, lock) {
		change.Op = mailbox.RemoveFlags
	}
	c.forward = &protocol.Request{Folder: se.Ref, UIDs: c.uids, Change: change}
	c.run = func(a *protocol.Account) error {
		_, err := a.Rules.Store(se.Ref, c.uids, change)
		return err
	}
	return c
}

func (se *session) expunge(uids []mailbox.UID) command {
	c := se.command(uids, "EXPUNGE")
	c.hits = func(m mailbox.Message) bool { return m.Has(mailbox.Deleted) }
	c.run = func(a *protocol.Account) error { return a.Rules.Expunge(se.Ref, uids) }
	return c
}

func (se *session) copy(uids []mailbox.UID, to string) command {
	c := se.command(uids, "COPY %s", to)
	c.run = func(a *protocol.Account) error {
		_, _, err := a.Rules.Copy(se.Ref, uids, to, mailbox.Quota{})
		return err
	}
	return c
}

func (se *session) move(uids []mailbox.UID, to string) command {
	c := se.command(uids, "MOVE %s", to)
	c.hits = func(mailbox.Message) bool { return true }
	c.run = func(a *protocol.Account) error {
		_, _, err := a.Rules.Move(se.Ref, uids, to)
		return err
	}
	return c
}

func appendTo(name string, mail ...merge.Mail) command {
	var bodies []mailbox.ContentID
	for _, m := range mail {
		bodies = append(bodies, m.Content)
	}
	return command{text: "APPEND " + name, bodies: bodies, run: func(a *protocol.Account) (err error) {
		for i := 0; i < len(mail) && err == nil; i++ {
			_, _, err = a.Rules.Add(name, mail[i], mailbox.Quota{})
		}
		return err
	}}
}

func create(name string) command {
	return command{text: "CREATE " + name, run: func(a *protocol.Account) error { return a.Rules.Create(name, "") }}
}

func remove(name string) command {
	return command{text: "DELETE " + name, run: func(a *protocol.Account) error { return a.Rules.Delete(name) }}
}

func rename(from, to string) command {
	return command{text: "RENAME " + from + " " + to, renames: from != mailbox.Inbox, run: func(a *protocol.Account) error { return a.Rules.Rename(from, to) }}
}

func subscribe(name string, on bool) command {
	return command{text: fmt.Sprint("SUBSCRIBE ", name, " ", on), run: func(a *protocol.Account) error { return a.Rules.Subscribe(name, on) }}
}
