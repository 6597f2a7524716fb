package lodging

// Undone says why a stand-in may still have changes of a lost disk's for which this machine is needed, or returns "".
func (l *Lodger) Undone() string {
	for _, w := range l.writers {
		switch {
		case !w.local:
		case !isClosed(w.resumed):
			return "its stand-in folder has yet to be listed"
		case w.lastListing().orphans > 0:
			return "its stand-in folder has an earlier disk's changes, which the pair has not taken"
		}
	}
	if s := l.Status(); len(s.Unheard)+len(s.Kept) > 0 {
		return "a stand-in may have a lost disk's changes, which the pair has not taken"
	}
	return ""
}
