package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func keyOfPost(u User) []byte {
	return slices.Concat([]byte{postKey}, []byte(u.Account), []byte{0}, u.Message[:])
}

// Post implements ledger.KV.
func (a *Account) Post(id mailbox.ID, waiting bool) { a.list(keyOfPost(User{a.name, id}), waiting) }

// list adds a key to one of the lists that span accounts, or takes it off.
func (a *Account) list(key []byte, listed bool) {
	if listed {
		a.check(a.writer().Set(key, nil, nil))
	} else {
		a.check(a.writer().Delete(key, nil))
	}
}

// Posts returns the next page of the messages that wait for the relay. Start after the zero value.
func (s *Store) Posts(last User) ([]User, error) {
	return page(s, append(keyOfPost(last), 0), []byte{postKey + 1}, func(it *pebble.Iterator) (User, error) {
		defer it.Next()
		return Users([][]byte{it.Key()})[0], nil
	})
}
