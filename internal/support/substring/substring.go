// Package substring searches text in linear time.
//
// strings.Contains and bytes.Contains take quadratic time for a long key that is made to collide
// in their rolling hash, and users choose the keys of Sieve tests and of IMAP's SEARCH.
package substring

import (
	"bytes"
	"strings"
)

// shortKey is the longest that is left to the library, which is faster, and at worst compares all of it at each place.
const shortKey = 256

// InString reports whether the key is in the text.
func InString(text, key string) bool {
	if len(key) <= shortKey {
		return strings.Contains(text, key)
	}
	return search(text, key)
}

// InBytes reports whether the key is in the text.
func InBytes(text, key []byte) bool {
	if len(key) <= shortKey {
		return bytes.Contains(text, key)
	}
	return search(text, key)
}

// search is Knuth, Morris and Pratt's.
func search[T string | []byte](text, key T) bool {
	if len(key) > len(text) {
		return false
	}
	// border[i] is the length of the longest start of the key that also ends key[1:i+1].
	border := make([]int32, len(key))
	extend := func(matched int32, next byte) int32 {
		for matched > 0 && key[matched] != next {
			matched = border[matched-1]
		}
		if key[matched] == next {
			matched++
		}
		return matched
	}
	for i := 1; i < len(key); i++ {
		border[i] = extend(border[i-1], key[i])
	}
	var matched int32
	for i := range len(text) {
		if matched = extend(matched, text[i]); int(matched) == len(key) {
			return true
		}
	}
	return false
}
