package healer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

type metrics struct {
	current             prometheus.Gauge
	pages, pairs, hosts *prometheus.GaugeVec
	troubles            *prometheus.GaugeVec
	named               map[string]bool // the hosts that it has
	steps, failures     prometheus.Counter
}

func newMetrics(r prometheus.Registerer) metrics {
	with := promauto.With(r)
	gauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: "twinbox_fleet_" + name, Help: help}, labels)
	}
	return metrics{
		current:  with.NewGauge(prometheus.GaugeOpts{Name: "twinbox_fleet_current", Help: "1 while the healer follows the directory. Otherwise it does nothing, and its other figures are old."}),
		pages:    gauges("page", "1 for each site or pair that needs a person. `twinbox fleet plan` says what to do.", "cause", "subject"),
		pairs:    gauges("pairs", "The pairs that run on hosts, by how they stand.", "state"),
		hosts:    gauges("hosts", "The hosts, by how long the directory has not heard from them.", "pulse"),
		troubles: gauges("host_troubles", "How many troubles `twinbox host list` names for a host that is alive, such as a dead disk.", "fleet_host"),
		named:    map[string]bool{},
		steps:    with.NewCounter(prometheus.CounterOpts{Name: "twinbox_fleet_steps_total", Help: "The orders that this healer has written."}),
		failures: with.NewCounter(prometheus.CounterOpts{Name: "twinbox_fleet_failures_total", Help: "The times that the directory has not taken its orders."}),
	}
}

func (m metrics) show(v directory.View, plan healing.Plan) {
	pairs, hosts := map[healing.Condition]int{}, map[healing.Pulse]int{}
	for _, c := range plan.Pairs {
		pairs[c]++
	}
	for _, h := range v.Hosts {
		hosts[h.Pulse]++
	}
	for name := range m.named {
		if _, stays := v.Hosts[name]; !stays {
			m.troubles.DeleteLabelValues(name)
			delete(m.named, name)
		}
	}
	for _, h := range v.Hosts {
		var troubles []string
		if m.named[h.Name] = true; h.Pulse == healing.Alive {
			troubles = v.Troubles(h)
		}
		m.troubles.WithLabelValues(h.Name).Set(float64(len(troubles)))
	}
	for _, c := range healing.Conditions {
		m.pairs.WithLabelValues(string(c)).Set(float64(pairs[c]))
	}
	for pulse := range healing.Alive + 1 {
		m.hosts.WithLabelValues(pulse.String()).Set(float64(hosts[pulse]))
	}
	m.current.Set(1)
}
