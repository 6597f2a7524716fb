package roster

import (
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Names returns those of the accounts, sorted.
func (r *Roster) Names() (names []string) {
	for record := range r.file.Look().All() {
		if current, err := r.Current(record.Name); err == nil {
			names = append(names, current.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Missing returns the names of the accounts whose lines have gone, though nobody has removed them. They are sorted.
func (r *Roster) Missing() (names []string) {
	for name, why := range r.review().doubts {
		if why == missing {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Resolve implements auth.Resolver.
func (r *Roster) Resolve(name string) (auth.Record, error) { return r.file.Resolve(name) }
