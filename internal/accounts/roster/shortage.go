package roster

import (
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// missingOf follows judge. It returns the missing names that the peer has a line for, or had before if there is no news.
func (v *view) missingOf(before []string, peers map[string]listed) (names []string) {
	if peers == nil {
		names = slices.Clone(before)
	}
	for name, l := range peers {
		if l.Digest != 0 {
			names = append(names, name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return v.doubts[name] != missing })
}

// LacksAccounts reports whether the file lacks over a tenth of the accounts, as an old one may on a new machine, and the peer's has those.
// It takes several, so that no line that is being copied by hand moves all clients.
func (r *Roster) LacksAccounts() bool {
	v := r.view.Load()
	lacked := len(v.peersOnly)
	return lacked > min(1, v.lines) && 10*lacked > lacked+v.lines
}

func (v *view) shortage() []auth.Trouble {
	if v.lines > 0 || len(v.peersOnly) == 0 {
		return nil
	}
	return []auth.Trouble{{What: "it lets nobody in, as its account file has no accounts: copy the other side's", Critical: true}}
}
