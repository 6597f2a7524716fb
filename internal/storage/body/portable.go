package body

import (
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// ownPrefixes begin this package's keys.
const ownPrefixes = string(prefix) + string(lossPrefix) + string(summaryPrefix) + string(whereaboutsPrefix) + string(linePrefix) + string(suspectPrefix) +
	string(retainedPrefix) + string(countPrefix) + string(unreadPrefix) + string(unlistedPrefix) + string(oldSummaryPrefix)

// UseOf reports whether a key is one that Link or Retain writes. Only for the first does it return the owner.
func UseOf(key []byte) (id mailbox.ContentID, owner []byte, found bool) {
	switch {
	case len(key) <= keySize:
	case key[0] == prefix:
		return mailbox.ContentID(key[1:]), key[keySize+1:], true
	case key[0] == retainedPrefix:
		return mailbox.ContentID(key[1:]), nil, true
	}
	return id, nil, false
}

// IsLocal reports whether a key is about this disk's copies of bodies. A store that imports them makes its own.
func IsLocal(key []byte) bool {
	_, _, isUse := UseOf(key)
	return !isUse && strings.IndexByte(ownPrefixes, key[0]) >= 0
}
