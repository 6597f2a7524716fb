package roster

import "slices"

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
