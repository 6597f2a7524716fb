package replica

import (
	"time"

	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/storage/store"
)

// step is account.step for a client. Clients queue among themselves first, so however many there
// are, a delivery or the peer's message waits behind only one of them for the account's lock.
func (c *call) step(work func(*state)) (store.Ticket, error) {
	c.clients.Lock()
	began := time.Now()
	defer func() {
		c.clients.Unlock()
		backend.Worked(c.ctx, time.Since(began))
	}()
	return c.account.step(work)
}
