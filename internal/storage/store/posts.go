package store

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
)

func keyOfPost(u User) []byte {
	return slices.Concat([]byte{meta.PostKey}, []byte(u.Account), []byte{0}, u.Message[:])
}

// Post implements ledger.KV.
func (a *Account) Post(id mailbox.ID, waiting bool) { a.list(keyOfPost(User{a.name, id}), waiting) }

// list adds a key to one of the lists that span accounts, or takes it off.
func (a *Account) list(key []byte, listed bool) {
	if listed {
		a.check(a.writer().Set(key, nil))
	} else {
		a.check(a.writer().Delete(key))
	}
}

// Posts returns the next page of the messages that wait for the relay. Start after the zero value.
func (s *Store) Posts(last User) ([]User, error) {
	return page(s, append(keyOfPost(last), 0), []byte{meta.PostKey + 1}, func(it *meta.Iterator) (User, error) {
		defer it.Next()
		return Users([][]byte{it.Key()})[0], nil
	})
}
