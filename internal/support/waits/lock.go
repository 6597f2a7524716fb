// Package waits has two small things to wait for.
package waits

// Lock is a mutex that may be held while a disk hangs. The tests' fake clock stands
// still for as long as anybody waits for a sync.Mutex, so with one such a hang could not be tested.
type Lock chan struct{}

// NewLock returns one that is free.
func NewLock() Lock { return make(Lock, 1) }

// Lock takes it.
func (l Lock) Lock() { l <- struct{}{} }

// Unlock frees it.
func (l Lock) Unlock() { <-l }

// TryLock takes it if it is free.
func (l Lock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}
