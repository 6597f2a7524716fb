package history

import (
	"cmp"
	"slices"
)

// folders knows what was done to an account's folder names.
type folders struct {
	created          map[string][]effect
	renamed, deleted map[string]bool
	deletes          []effect
}

func (a *account) readFolders() folders {
	f := folders{created: map[string][]effect{}, renamed: map[string]bool{}, deleted: map[string]bool{}}
	for _, e := range a.events {
		if !e.possible() {
			continue
		}
		switch e.Op {
		case Create:
			f.created[e.Folder] = append(f.created[e.Folder], a.effect(e))
		case Rename:
			f.renamed[e.Folder], f.renamed[e.To] = true, true
		case Delete:
			f.deleted[e.Folder] = true
			f.deletes = append(f.deletes, a.effect(e))
		}
	}
	return f
}

// traceable reports whether the name holds exactly what was put under that name.
// A name that no client made may be the suffixed loser of a collision.
func (f folders) traceable(name string) bool {
	return name == "INBOX" || !f.renamed[name] && (len(f.created[name]) > 0 || len(f.renamed) == 0)
}

// fixed reports whether the name means one folder throughout, with no cause for a new UIDVALIDITY.
func (f folders) fixed(name string) bool {
	created := f.created[name]
	return f.traceable(name) && !f.deleted[name] && (len(created) == 0 || len(created) == 1 && created[0].certain)
}

// known reports whether the server of a request had to know the folders that it names,
// and so had no reason to refuse it.
func (f folders) known(e *Event) bool {
	for _, name := range []string{e.Folder, e.To} {
		if created := f.created[name]; name != "" && !f.fixed(name) || len(created) > 0 && !created[0].mustShow(e) {
			return false
		}
	}
	return e.Op != Create && e.Op != Rename && e.Op != Delete
}

// mayHold reports whether a message that was put in one folder may be found under the other name.
func (f folders) mayHold(put, found string) bool {
	return put == found || !f.traceable(put) && !f.traceable(found)
}

// deletedDuring reports whether a request's target folder may have been deleted before its reply, which then has no UID to name.
func (f folders) deletedDuring(e *Event) bool {
	return slices.ContainsFunc(f.deletes, func(d effect) bool { return d.Folder == cmp.Or(e.To, e.Folder) && e.overlaps(d.Span) })
}
