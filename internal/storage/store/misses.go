package store

// misses counts an account's lookups that have found nothing, by kind: the first byte of the key.
//
// Each new message is looked for among kinds of record that most accounts have none of.
// After so many misses in a row a scan finds that out, and the count becomes one of the other two values.
type misses [256]uint8

const (
	worthAScan = 2
	hasNone    = worthAScan + 1
	hasSome    = worthAScan + 2
)

// getInStep relies on all writes going through this Account.
func (a *Account) getInStep(key []byte) []byte {
	kind := key[0]
	count := &a.misses[kind]
	if *count == hasNone {
		return nil
	}
	value := a.find(key)
	switch {
	case value != nil:
		*count = hasSome
	case *count < worthAScan:
		*count++
	case *count == worthAScan:
		*count = hasNone
		a.Scan([]byte{kind}, []byte{kind + 1}, func(_, _ []byte) bool {
			*count = hasSome
			return false
		})
	}
	return value
}
