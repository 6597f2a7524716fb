package healing

import (
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// Adopt returns the first order of a pair that was set up by hand, or that a restore of the directory has lost, and whose sides two hosts run.
// The operator names those, as the order entrusts them with its key.
func (f Fleet) Adopt(name string, e seating.Entry, hosts [2]string, now time.Time) (Order, error) {
	if _, found := f.Pairs[name]; found {
		return Order{}, fmt.Errorf("pair %s runs on hosts already", name)
	}
	o := Order{Hosts: hosts}
	for side := range mailbox.Side(2) {
		h := f.Hosts[hosts[side]]
		switch c := h.Report.Copies[name]; {
		case h.Pulse != Alive:
			return o, fmt.Errorf("no host %s is alive: see `twinbox host list`", hosts[side])
		case c.State != Running || c.Side != side || e.Term != 0 && !e.Has(side, c.Machine):
			return o, fmt.Errorf("%s does not run side %v of %s: run `twinbox host adopt` there", h.Name, side, name)
		case c.Peer != Safe || e.Term != 0 && e.Seats[side].Host != h.Name:
			return o, fmt.Errorf("side %v has yet to catch up, and to register as %s: wait until status says OK", side, h.Name)
		}
	}
	for _, former := range e.Former { // the pair can write its record, so the host must have said the same
		if f.Hosts[former.Host].Report.Copies[name].State != None && !o.Entrusts(former.Host) && !slices.Contains(o.Former, former.Host) {
			o.Former = append(o.Former, former.Host)
		}
	}
	loads := f.loads()
	o.StandIn = loads.standIn(o, now)
	return o, nil
}
