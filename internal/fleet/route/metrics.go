package route

import (
	"maps"

	"github.com/prometheus/client_golang/prometheus"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/listen"
)

var (
	readyMetric     = prometheus.NewDesc("twinbox_route_ready", "1 while the router has a copy of the directory, and isn't stopping.", nil, nil)
	strangersMetric = prometheus.NewDesc("twinbox_route_strangers", "Connections that have yet to log in.", nil, nil)
	inUseMetric     = prometheus.NewDesc("twinbox_route_side_in_use", "1 for each side that this router sends clients to.", []string{"pair", "side"}, nil)
)

// gauges is a prometheus.Collector.
type gauges struct{ router *Router }

func (gauges) Describe(to chan<- *prometheus.Desc) {
	to <- readyMetric
	to <- strangersMetric
	to <- inUseMetric
}

func (g gauges) Collect(to chan<- prometheus.Metric) {
	number := map[bool]float64{true: 1}
	to <- prometheus.MustNewConstMetric(readyMetric, prometheus.GaugeValue, number[g.router.unready() == ""])
	to <- prometheus.MustNewConstMetric(strangersMetric, prometheus.GaugeValue, float64(listen.CountStrangers()))
	h := g.router.health
	h.mu.RLock()
	pairs := maps.Clone(h.pairs)
	h.mu.RUnlock()
	for name := range pairs {
		p, _ := h.pair(name)
		for side, inUse := range p.inUse {
			to <- prometheus.MustNewConstMetric(inUseMetric, prometheus.GaugeValue, number[inUse], name, mailbox.Side(side).String())
		}
	}
}
