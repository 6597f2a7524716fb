package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Renaming is a RENAME that may take several steps. Most change only a name. But a folder that the peer has yet to hear of is
// made again (see remake), and a large one's mail goes ahead in parts. The facts are remake's, in the same order, and the peer may get any
// beginning of those in any case. Until the last step clients see both folders, as in a large MOVE, and so they do if it breaks off.
type Renaming struct {
	From, To string
	// Children, unless it is nil, has those whose new names the caller has checked. It is refused if there is another.
	Children map[string]bool

	begun map[mailbox.FolderID]*remaking
}

// remaking is how far one folder has got.
type remaking struct {
	heir   mailbox.FolderID
	grants []mailbox.Note // that the heir has been given
	line   uint64         // all the folder's mail came after its creation, and that up to this line of the log has gone
}

// Step moves about room messages, or else does the rest.
func (r *Renaming) Step(a *Account, room int) (done bool, _ error) {
	named := a.existing()
	for name := range named {
		if r.Children != nil && name != r.From && within(name, r.From) && !r.Children[name] {
			return false, mailbox.ErrInUse
		}
	}
	if r.From == mailbox.Inbox && a.guest == nil {
		return true, a.renameInbox(r.To)
	}
	for id, m := range r.begun {
		name := a.Ledger.Folder(m.heir).Fact.Name
		if f := a.Ledger.Folder(id); named[name] == nil || named[name].ID() != m.heir || named[f.Fact.Name] != f || !within(f.Fact.Name, r.From) || name != r.nameOf(f) {
			return false, mailbox.ErrInUse // another client has renamed or deleted one of the two
		}
		delete(named, name)
	}
	moving, err := r.check(a, named)
	if err != nil {
		return false, err
	}
	for _, f := range moving {
		large := f.Holds > int64(room) && named[r.nameOf(f)] == nil && mustRemake(a, f)
		if (large || r.begun[f.ID()] != nil) && r.sendAhead(a, f, room) {
			return false, nil
		}
	}
	for _, f := range moving {
		if m := r.begun[f.ID()]; m != nil {
			a.remake(f, a.Ledger.Folder(m.heir))
		} else {
			a.rename(f, r.nameOf(f))
		}
	}
	a.didToFolder(mailbox.FolderRenamed, r.From, r.To)
	return true, nil
}

func (r *Renaming) nameOf(f *ledger.Folder) string { return r.To + f.Fact.Name[len(r.From):] }

// sendAhead reports false if it can move no more.
func (r *Renaming) sendAhead(a *Account, f *ledger.Folder, room int) (more bool) {
	m := r.begun[f.ID()]
	if m == nil {
		if r.begun == nil {
			r.begun = map[mailbox.FolderID]*remaking{}
		}
		m = &remaking{heir: heirOf(a, f, r.nameOf(f)).ID(), grants: a.Ledger.GrantsTo(f.ID()), line: f.Created}
		r.begun[f.ID()] = m
	}
	if now := a.Ledger.GrantsTo(f.ID()); !slices.Equal(now, m.grants) {
		a.carryRights(f.ID(), m.heir)
		m.grants = now
	}
	if f.Holds == 0 || m.line >= a.Ledger.Seq {
		return false
	}
	const linesPerMessage = 16 // that may be read, as most may be about other folders
	var ids []mailbox.ID
	end := min(m.line+uint64(room)*linesPerMessage, a.Ledger.Seq)
	a.Ledger.Log(m.line, func(ch *ledger.Change) bool {
		if ch.To == f.ID() {
			ids = append(ids, ch.Message)
		}
		if len(ids) == room {
			end = ch.Seq
		}
		return ch.Seq < end
	})
	m.line = end
	for _, message := range a.belonging(f, ids) {
		a.shift(message, a.Ledger.Folder(m.heir), message.Poured, a.stamp())
	}
	return true
}
