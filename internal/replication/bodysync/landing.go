package bodysync

import "twinbox.dev/twinbox/internal/core/mailbox"

// Landing returns nil, unless one of the bodies has crossed urgently and is being stored now. The channel is closed once that has ended, well or not.
func (f *Carrier) Landing(ids []mailbox.ContentID) <-chan struct{} {
	if len(ids) == 0 {
		return nil
	}
	r := f.receiver
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		fl := r.flights[id]
		if fl != nil && fl.stage == landing && fl.track == urgent {
			return fl.done
		}
	}
	return nil
}
