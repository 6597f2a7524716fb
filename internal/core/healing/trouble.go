package healing

import (
	"fmt"
	"maps"
	"slices"
)

// Troubles says what is wrong with a host, though its pairs may need nothing.
func (f Fleet) Troubles(h Host) (lines []string) {
	if h.Report.Site == "" && !h.Wish.Lost {
		lines = append(lines, h.Name+": it has joined, and has no report: start its agent, or see `twinbox host revoke`")
	}
	if h.Report.Trouble != "" {
		lines = append(lines, h.Name+": "+h.Report.Trouble)
	}
	for _, v := range h.Report.Volumes {
		if v.Dead {
			lines = append(lines, h.Name+": its volume "+v.Path+" is not there, hangs or is read-only: mount it, outside /home and /tmp, or join again without it")
		}
	}
	for _, pair := range slices.Sorted(maps.Keys(h.Report.Copies)) {
		c := h.Report.Copies[pair]
		if c.Trouble != "" {
			lines = append(lines, h.Name+", pair "+pair+": "+c.Trouble)
		}
		if c.Refuses.Why != "" {
			lines = append(lines, h.Name+", pair "+pair+": it keeps its last settings, as it could not start with the latest: "+c.Refuses.Why)
		}
		if p, isHosted := f.Pairs[pair]; isHosted && (c.State == Dead || c.Broken) && !p.Order.Entrusts(h.Name) {
			lines = append(lines, fmt.Sprintf("%s, pair %s: its former machine doesn't run, or lacks a volume, and so gives no receipt: mend it, or see `twinbox side discard`", h.Name, pair))
		}
	}
	return lines
}
