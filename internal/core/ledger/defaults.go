package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// defaults are the folders that every account starts with. They need no records, as their UIDVALIDITYs follow from its Base.
type defaults struct{ of *Ledger }

func isDefault(id mailbox.FolderID) bool {
	return id > 0 && id <= mailbox.LastDefaultID
}

// validity is in a's lane, below all that a will issue.
func (d defaults) validity(id mailbox.FolderID) uint32 {
	return (d.of.Base/ValidityLanes + uint32(id)) * ValidityLanes
}

// fill completes one that took mail before the pair was formed.
func (d defaults) fill(f *Folder) {
	if isDefault(f.ID()) && f.Name != "" && f.Validity == 0 && d.of.Base != 0 {
		f.Validity = d.validity(f.ID())
	}
}

// rebase goes from one Base to another.
func (d defaults) rebase(base uint32) {
	l := d.of
	for _, f := range l.folders.items {
		if l.Base != 0 && l.IsUntouchedDefault(f) {
			f.Validity = 0
		}
	}
	l.Base = base
	for _, f := range l.folders.items {
		d.fill(f)
	}
	l.flushNames()
	l.names = cache[string, Name]{}
}

// IsUntouchedDefault reports whether a default folder's view is as every account starts with it.
func (l *Ledger) IsUntouchedDefault(f *Folder) bool {
	return isDefault(f.ID()) && f.Validity == defaults{l}.validity(f.ID()) && f.Era == 0 && f.Next == 1
}

// SetBase gives the default folders their UIDVALIDITYs, unless they have them. An account with no records
// has none of its own, and follows the pair's base as it would if it were opened again.
func (l *Ledger) SetBase(base uint32) {
	follows := l.Base != 0 && l.Base != base && isStillBlank(l.kv)
	if base == 0 || l.Base != 0 && !follows {
		return
	}
	if follows {
		l.Floor, l.Counter = 0, 0
	}
	defaults{l}.rebase(base)
	l.Floor = max(l.Floor, defaults{l}.validity(mailbox.LastDefaultID))
	l.Counter = max(l.Counter, l.Floor)
	l.AgreedCounter = l.Counter
	if follows {
		l.savedHead = l.coder.Append(l.savedHead[:0], &l.Head)
	}
}

// TakeBase is for an account that is to be rebuilt from a sound peer's. If it has shown nothing, it goes back to that one's Base.
// The pair's may have risen since, at a meeting with no sound disk, and would outbid the UIDVALIDITYs that clients know.
func (l *Ledger) TakeBase(peers uint32) {
	used := func(f mailbox.Folder) bool { return !l.IsUntouchedDefault(l.Folder(f.ID)) }
	if all := mailbox.DefaultFolders(); peers != 0 && peers < l.Base && l.Mark == 0 && !slices.ContainsFunc(all[:], used) {
		defaults{l}.rebase(peers)
	}
}
