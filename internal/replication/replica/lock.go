package replica

// lock is a mutex that may be held while a disk hangs. The tests' fake clock stands
// still for as long as anybody waits for a sync.Mutex, so with one such a hang could not be tested.
type lock chan struct{}

func newLock() lock { return make(lock, 1) }

func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }

func (l lock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}
