package roster

// A command of the peer's may not get into our file, as when that is cut short or its disk is full. The line is then known to be old.

// noteUnwritten follows a round that has fetched the peer's commands. failed says that none was carried out.
func (r *Roster) noteUnwritten(v *view, heard news, failed bool) {
	unwritten := history{}
	for key, e := range heard.history {
		ours, found := v.contents.Find(e.Name)
		theirs := heard.lines[e.Name]
		if (failed || !found) && theirs.Line != "" && theirs.Digest != digestOf(ours) && !e.reusesKeyOf(v.history[key]) {
			unwritten[key] = e
		}
	}
	r.unwritten.Store(&unwritten)
}

// knownToBeOld reports whether the last round has shown news of a name or an alias that our line lacks.
func (r *Roster) knownToBeOld(name string, why purpose) bool {
	return r.lacksCommand(name, why) || r.peerListedLater(name, why)
}

func (r *Roster) lacksCommand(name string, why purpose) bool {
	if unwritten := r.unwritten.Load(); unwritten != nil && len(*unwritten) > 0 {
		line, _ := r.file.Resolve(name)
		if e, found := (*unwritten)[line.Key()]; found && r.view.Load().history[e.Key].learnsFrom(e, line, why) {
			return true
		}
	}
	return false
}
