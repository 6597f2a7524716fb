package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
)

// hostsPanel is a fleet's hosts, as the page shows them.
type hostsPanel struct {
	Hosts []hostCard `json:"hosts"`
	Pages []string   `json:"pages"`
}

type hostCard struct {
	Name     string     `json:"name"`
	Site     string     `json:"site"`
	Pulse    string     `json:"pulse"`
	Draining bool       `json:"draining"`
	Copies   []copyChip `json:"copies"`
}

// copyChip is a side or a seed.
type copyChip struct {
	Pair  string `json:"pair"`
	Side  string `json:"side"`
	Tone  string `json:"tone"` // a class of the page's style
	Text  string `json:"text"`
	Bytes int64  `json:"bytes"`
}

func panelOf(f healing.Fleet, now time.Time) hostsPanel {
	var panel hostsPanel
	for _, page := range f.Plan(now).Pages {
		panel.Pages = append(panel.Pages, page.String())
	}
	for _, h := range slices.SortedFunc(maps.Values(f.Hosts), func(x, y healing.Host) int { return cmp.Compare(x.Name, y.Name) }) {
		card := hostCard{Name: h.Name, Site: h.Report.Site, Pulse: h.Pulse.String(), Draining: h.Wish.Drain}
		for _, pair := range slices.Sorted(maps.Keys(h.Report.Copies)) {
			c := h.Report.Copies[pair]
			tone, text := describe(h, f.Pairs[pair], c)
			card.Copies = append(card.Copies, copyChip{pair, c.Side.String(), tone, text, c.Bytes})
		}
		panel.Hosts = append(panel.Hosts, card)
	}
	return panel
}

func describe(h healing.Host, p healing.Pair, c healing.Copy) (tone, text string) {
	seated := p.Order.Hosts[c.Side] == h.Name
	switch {
	case h.Pulse != healing.Alive && !seated:
		return "down", "replaced"
	case h.Pulse != healing.Alive:
		return "critical", "out of reach"
	case c.Trouble != "":
		return "critical", c.Trouble
	case c.State.IsSeed():
		return "busy", "copying a seed"
	case !seated:
		return "busy", "handing over"
	case c.State != healing.Running:
		return "warning", c.State.String()
	case c.Peer == healing.Safe:
		return "ok", "safe"
	case c.Peer == healing.Linked:
		return "busy", "catching up"
	}
	return "warning", "without its peer"
}
