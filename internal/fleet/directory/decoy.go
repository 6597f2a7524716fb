package directory

import (
	"hash/crc32"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Decoy returns the pair to which a login goes whose name nobody has: one of those that have accounts of its domain, and always
// the same, so that its guesses are counted in one place. It returns "" if there are no pairs.
func (a *Atlas) Decoy(name string) string {
	name = auth.Canonical(name)
	a.places.mu.RLock()
	pairs := slices.Collect(maps.Keys(a.domains[domainOf(name)]))
	a.places.mu.RUnlock()

	a.pairs.mu.RLock()
	pairs = slices.DeleteFunc(pairs, func(pair string) bool { return a.pairs.entries[pair] == "" })
	if len(pairs) == 0 {
		pairs = slices.Collect(maps.Keys(a.pairs.entries))
	}
	a.pairs.mu.RUnlock()
	if len(pairs) == 0 {
		return ""
	}
	slices.Sort(pairs)
	return pairs[crc32.ChecksumIEEE([]byte(name))%uint32(len(pairs))]
}
