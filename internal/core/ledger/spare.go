package ledger

// DropNotes forgets the scripts, rights and other notes, on a spare that is to take the pair's.
func (l *Ledger) DropNotes() {
	for _, e := range l.AllAccess() {
		l.kv.Share(e.Who, e.Folder, false)
	}
	l.scan(l.key(noteKey), 0, func(key, _ []byte) bool {
		l.kv.Delete(key)
		return true
	})
	l.Filtered, l.Invited, l.Grants, l.rights = false, false, 0, nil
}
