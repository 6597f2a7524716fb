package directory

import (
	"maps"
	"slices"
)

// Names returns those of the accounts that the pair owns, sorted.
func (s *Share) Names() []string {
	s.copy.mu.RLock()
	names := slices.Collect(maps.Keys(s.copy.entries))
	s.copy.mu.RUnlock()
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		a, found := s.Account(name)
		return !found || a.Pair != s.pair
	})
}
