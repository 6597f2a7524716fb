package replica

import "twinbox.dev/twinbox/internal/storage/store"

// Owners is the store's.
func (r *Replica) Owners() (map[string]string, error) {
	if !r.enlist() {
		return nil, store.ErrClosed
	}
	defer r.workers.Done()
	return r.store.Owners()
}

// SaveOwners is the store's.
func (r *Replica) SaveOwners(ids map[string]string) error {
	if !r.enlist() {
		return store.ErrClosed
	}
	defer r.workers.Done()
	return r.store.SaveOwners(ids)
}
