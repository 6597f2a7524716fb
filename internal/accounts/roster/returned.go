package roster

import "twinbox.dev/twinbox/internal/accounts/auth"

// holdReturned takes over the peer's holds on rows that have come back with another password.
// A side that was away while such a row was gone would take it for the owner's new password.
func (r *Roster) holdReturned(v *view, heard news) error {
	lacks := func(ours, theirs auth.Record, h history) bool {
		accepted := h[ours.Key()].compare(heard.history[ours.Key()]) > 0 // here, and the peer has yet to hear of it
		return ours.Key() == theirs.Key() && (ours.ID == "" || ours.ID == theirs.ID) && ours.LastPassword == "" && !accepted
	}
	var held []auth.Record
	for name, l := range heard.lines {
		theirs, _, _ := auth.ParseLine(l.Line)
		ours, _ := v.contents.Find(name)
		if theirs.Held == auth.OtherPassword && theirs.LastPassword != "" && lacks(ours, theirs, v.history) {
			held = append(held, theirs)
		}
	}
	if len(held) == 0 {
		return nil
	}
	return r.files.editExisting(func(b book) error {
		records := b.Records()
		var put []auth.Record
		for _, theirs := range held {
			ours := records[theirs.Name]
			if lacks(ours, theirs, b.history) {
				ours.Held, ours.Password, ours.Listed, ours.LastPassword = theirs.Held, "", auth.Rules{}, theirs.LastPassword
				ours.Claimant = theirs.Claimant
				put = append(put, ours)
			}
		}
		b.PutAll(put)
		return nil
	})
}
