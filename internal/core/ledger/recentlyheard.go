package ledger

import "slices"

// RecentlyHeard returns the part of AllHeard that is in use.
func (l *Ledger) RecentlyHeard() []Position { return slices.Clone(l.Heard.recent) }
