package body

import (
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// UseOf reports whether a key is one that Link or Retain writes. Only for the first does it return the owner.
func UseOf(key []byte) (id mailbox.ContentID, owner []byte, found bool) {
	switch {
	case len(key) <= keySize:
	case key[0] == meta.BodyKey:
		return mailbox.ContentID(key[1:]), key[keySize+1:], true
	case key[0] == meta.RetainedKey:
		return mailbox.ContentID(key[1:]), nil, true
	}
	return id, nil, false
}

// IsLocal reports whether a key is about this disk's copies of bodies. A store that imports them makes its own.
func IsLocal(key []byte) bool {
	_, _, isUse := UseOf(key)
	return !isUse && meta.IsOfBodies(key)
}
