package store

import (
	"cmp"
	"maps"

	"twinbox.dev/twinbox/internal/storage/meta"
)

// Owners returns what SaveOwners was last given.
func (s *Store) Owners() (map[string]string, error) {
	ids := map[string]string{}
	err := s.db.Scan(meta.Under(meta.OwnerKey), func(it *meta.Iterator) {
		for it.First(); it.Valid(); it.Next() {
			ids[string(it.Key()[1:])] = string(it.Value())
		}
	})
	return ids, err
}

// SaveOwners keeps a database's ids by account, so that a backup says whose its mail is. They are not replicated.
// They are in the next checkpoint, and durable with the next sync.
func (s *Store) SaveOwners(ids map[string]string) error {
	old, err := s.Owners()
	if err != nil {
		return err
	}
	accounts := maps.Clone(old)
	maps.Copy(accounts, ids)
	for account := range accounts {
		if ids[account] == old[account] {
			continue
		}
		if err := s.saveOwner(account, ids[account]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) saveOwner(account, id string) error {
	if err := cmp.Or(s.Err(), s.Admit()); err != nil {
		return err
	}
	defer s.unsynced.Store(true)
	key := append([]byte{meta.OwnerKey}, account...)
	if id == "" {
		return s.db.Delete(key)
	}
	return s.db.Set(key, []byte(id))
}
