package bodysync

import (
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// remnantLife is how long one waits to be asked for. Its message may have been deleted.
const remnantLife = time.Minute

// Remnants keeps what has crossed of long records from one link to the next, so that none has to outlive a whole record.
// The zero value is empty. It is safe for concurrent use.
type Remnants struct {
	mu   sync.Mutex
	kept map[mailbox.ContentID]remnant
}

type remnant struct {
	*partial
	expiry *time.Timer
}

// keep takes over a record whose link has ended.
func (r *Remnants) keep(id mailbox.ContentID, p *partial) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, has := r.kept[id]; has || p.err != nil || len(r.kept) == maxPartial {
		p.close()
		return
	}
	if r.kept == nil {
		r.kept = map[mailbox.ContentID]remnant{}
	}
	r.kept[id] = remnant{p, time.AfterFunc(remnantLife, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.remove(id).close()
	})}
}

// take hands one over, or returns nil.
func (r *Remnants) take(id mailbox.ContentID) *partial {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.remove(id)
}

func (r *Remnants) remove(id mailbox.ContentID) *partial {
	kept, has := r.kept[id]
	if has {
		kept.expiry.Stop()
		delete(r.kept, id)
	}
	return kept.partial
}

// Close frees them all. Call it once the last carrier has ended.
func (r *Remnants) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range r.kept {
		r.remove(id).close()
	}
}
