package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"twinbox.dev/twinbox/internal/node"
)

// searchMetrics show whether the search indexes keep up.
func searchMetrics(n *node.Node) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinbox_search_index_bytes",
			Help: "What all search indexes take on the disk."}, func() float64 { return float64(n.SearchStats().Bytes) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinbox_search_pending_accounts",
			Help: "Accounts whose search index is being updated, or is due to be."}, func() float64 { return float64(n.SearchStats().Pending) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "twinbox_search_skipped_messages_total",
			Help: "Messages that the index has spared a search key."}, func() float64 { return float64(n.SearchStats().RuledOut) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "twinbox_search_unindexed_messages_total",
			Help: "Messages that a search key met before they were indexed."}, func() float64 { return float64(n.SearchStats().Unindexed) }),
	}
}
