package ledger

import (
	"cmp"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Folder is a folder's fact and view, with the counts that STATUS needs.
type Folder struct {
	Fact mailbox.Folder
	mailbox.View

	Holds     int64  // messages whose facts put them here
	Heaviest  int64  // the most bytes of keywords that any of those has had
	Lost      int64  // of those, how many have no body
	Published uint64 // ahead of the verdicts, the view reflects the log up to here
	Withholds bool   // but for messages that had to go without a number
	Created   uint64 // where in our log a client created it, or 0
	Unagreed  uint64 // how many UIDs and modseqs were used since the last agreed verdict
	Skipped   uint64 // how many of those were only skipped, and no jump has counted yet
	Reach     Reach
	// Revision is the ledger's at the view's last change, or 0 if that is agreed. It is not stored.
	Revision uint64

	// Of the entries.
	Messages, Unseen, Deleted uint32
	Size                      int64
	Keywords                  []string // sorted

	vanished uint32         // roughly how many vanished UIDs are remembered
	pruned   mailbox.ModSeq // none of those is older than this
	lately   uint32         // how many have vanished that no pruning has allowed for; not stored
	paged    bool           // it may have pages of flags
	recent   recent
}

// ID returns the folder's identity.
func (f *Folder) ID() mailbox.FolderID { return f.Fact.ID }

// Ref returns the folder as a session would know it.
func (f *Folder) Ref() mailbox.Ref { return mailbox.Ref{Folder: f.ID(), Validity: f.Validity} }

// Code implements codec.Record.
func (f *Folder) Code(c *codec.Coder) {
	codec.Nested(c, 1, &f.Fact)
	codec.Nested(c, 2, &f.View)
	codec.Int(c, 3, &f.Holds)
	codec.Int(c, 4, &f.Published)
	codec.Int(c, 5, &f.Unagreed)
	codec.Int(c, 6, &f.Messages)
	codec.Int(c, 7, &f.Unseen)
	codec.Int(c, 8, &f.Deleted)
	codec.Int(c, 9, &f.Size)
	codec.Strings(c, 10, &f.Keywords)
	codec.Int(c, 11, &f.vanished)
	codec.Int(c, 12, &f.Heaviest)
	codec.Int(c, 13, &f.Created)
	codec.Bool(c, 20, &f.Withholds)
	codec.Int(c, 21, &f.Lost)
	codec.Int(c, 80, &f.pruned)
	codec.Int(c, 140, &f.Skipped)
	f.Reach.code(c)
	codec.Bool(c, 230, &f.paged)
}

// ValidityLanes is the stride of UIDVALIDITYs. The remainder says who issued one:
// side a, side b, or (SharedLane) either, by a rule that gives both the same.
const (
	ValidityLanes = 3
	SharedLane    = 2
)

// Folder returns a folder. One that is unknown has no name, and doesn't exist.
func (l *Ledger) Folder(id mailbox.FolderID) *Folder {
	if f := l.folders.items[id]; f != nil {
		return f
	}
	f := &Folder{}
	if l.folders.complete || !l.get(l.key(folderKey, uint64(id)), f) {
		f.Fact.ID = id
		f.HighWater = mailbox.HighWater{Next: 1, ModSeq: 1}
		f.Agreed = f.HighWater
		if isDefault(id) {
			f.Fact = mailbox.DefaultFolders()[id-1]
			f.Name = f.Fact.Name
		}
	}
	return l.loaded(f)
}

func (l *Ledger) loaded(f *Folder) *Folder {
	if _, touched := slices.BinarySearch(l.Touched, f.ID()); touched {
		f.Revision = l.revision
	}
	defaults{l}.fill(f)
	f.ForgetRecent()
	return l.folders.keep(f.ID(), f)
}

// Folders returns all folders by ID, deleted ones too.
func (l *Ledger) Folders() []*Folder {
	if !l.folders.complete {
		l.scan(l.key(folderKey), 0, func(key, value []byte) bool {
			if f := new(Folder); l.folders.items[mailbox.FolderID(part(key, 0))] == nil && l.decode(key, value, f) {
				l.loaded(f)
			}
			return true
		})
		l.folders.complete = true
		for _, f := range mailbox.DefaultFolders() {
			l.Folder(f.ID)
		}
	}
	all := slices.DeleteFunc(slices.Collect(maps.Values(l.folders.items)), func(f *Folder) bool { return f.Fact.Name == "" })
	slices.SortFunc(all, func(a, b *Folder) int { return cmp.Compare(a.ID(), b.ID()) })
	return all
}

// PutFolder saves a change that the peer need not hear of as a change of view.
func (l *Ledger) PutFolder(f *Folder) { l.folders.put(f.ID(), f) }

// Touch saves a change of view, which the next verdict must cover.
func (l *Ledger) Touch(f *Folder) {
	l.Mention(f)
	f.Revision = l.revision
}

// Mention saves a folder that the next report or verdict must have, though clients would see no change.
func (l *Ledger) Mention(f *Folder) {
	l.revision++
	l.PutFolder(f)
	if i, found := slices.BinarySearch(l.Touched, f.ID()); !found {
		l.Touched = slices.Insert(l.Touched, i, f.ID())
	}
}

// Show sets the name under which clients see a folder; "" hides it.
func (l *Ledger) Show(f *Folder, name string) {
	if name != "" && name != mailbox.Inbox { // Lookup knows that one
		if n := l.Name(name); n.shows != f.ID() {
			n.shows = f.ID()
			l.PutName(n)
		}
	}
	renamed := f.Name != name
	f.Name = name
	if l.Touch(f); renamed {
		l.TreeRevision = l.revision
	}
}

// Lookup returns the folder that clients see under a name, or nil.
func (l *Ledger) Lookup(name string) *Folder {
	if name == mailbox.Inbox {
		return l.Folder(mailbox.InboxID)
	}
	if id := l.Name(name).shows; id != 0 && l.Folder(id).Name == name {
		return l.Folder(id)
	}
	return nil
}

// Name is a name's fact.
type Name struct {
	Fact  mailbox.Name
	shows mailbox.FolderID // the last folder whose view took the name
}

// Code implements codec.Record.
func (n *Name) Code(c *codec.Coder) {
	codec.Nested(c, 1, &n.Fact)
	codec.Int(c, 2, &n.shows)
}

// Name returns what is known of a name.
func (l *Ledger) Name(name string) *Name {
	if n := l.names.items[name]; n != nil {
		return n
	}
	n := &Name{Fact: mailbox.Name{Name: name}}
	if !l.names.complete && l.get(append(l.key(nameKey), name...), n) {
		return l.names.keep(name, n)
	}
	for _, f := range mailbox.DefaultFolders() {
		if f.Name == name {
			n.shows, n.Fact.Subscribed = f.ID, f.ID != mailbox.InboxID
			n.Fact.Highest = mailbox.Ref{Folder: f.ID, Validity: defaults{l}.validity(f.ID)}
			return l.names.keep(name, n)
		}
	}
	return n // not cached until it is put: clients and senders can ask for any name
}

// Names returns all names that were ever used, sorted.
func (l *Ledger) Names() []*Name {
	if !l.names.complete {
		l.scan(l.key(nameKey), 0, func(key, value []byte) bool {
			if n := new(Name); l.names.items[string(key[1:])] == nil && l.decode(key, value, n) {
				l.names.keep(n.Fact.Name, n)
			}
			return true
		})
		l.names.complete = true
		for _, f := range mailbox.DefaultFolders() {
			l.Name(f.Name)
		}
	}
	return slices.SortedFunc(maps.Values(l.names.items), func(a, b *Name) int { return cmp.Compare(a.Fact.Name, b.Fact.Name) })
}

func (l *Ledger) flushNames() {
	l.names.flush(func(name string, n *Name) { l.set(append(l.key(nameKey), name...), n) })
}

// PutName saves a name.
func (l *Ledger) PutName(n *Name) { l.names.put(n.Fact.Name, n) }
