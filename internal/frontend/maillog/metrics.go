package maillog

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	logins, refused *prometheus.CounterVec
	open            *prometheus.GaugeVec
	commands        *prometheus.HistogramVec
	lostLines       prometheus.Collector
}

func newMetrics(lost func() int64) metrics {
	m := metrics{
		logins: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "twinbox_logins_total",
			Help: "Logins that were ok, failed, or were put off because they couldn't be checked or met a limit."}, []string{"service", "result"}),
		open: prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "twinbox_sessions", Help: "Clients that are logged in."}, []string{"service"}),
		commands: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "twinbox_imap_command_seconds",
			Help: "From an IMAP command to its answer, with any time spent on its client. IDLE is left out.", Buckets: []float64{.001, .005, .025, .1, .5, 2.5, 10}}, []string{"command"}),
		refused: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "twinbox_imap_commands_refused_total",
			Help: "IMAP commands that got NO, BAD or BYE."}, []string{"command"}),
		lostLines: prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "twinbox_log_lines_lost_total",
			Help: "Lines that were dropped, as the log was too slow or couldn't be written."}, func() float64 { return float64(lost()) }),
	}
	// A rate needs its series from the start.
	for _, result := range []string{"ok", "failed", "put_off"} {
		m.logins.WithLabelValues("imap", result)
	}
	m.open.WithLabelValues("imap")
	m.commands.WithLabelValues("LOGIN")
	m.refused.WithLabelValues("LOGIN")
	return m
}

// Collectors returns the metrics.
func (l *Log) Collectors() []prometheus.Collector {
	if l == nil {
		return nil
	}
	return []prometheus.Collector{l.logins, l.open, l.commands, l.refused, l.lostLines}
}

// Command counts an IMAP command. Its name must be one that the server knows.
func (l *Log) Command(name string, took time.Duration, err error) {
	if l == nil {
		return
	}
	if name != "IDLE" {
		l.commands.WithLabelValues(name).Observe(took.Seconds())
	}
	if err != nil {
		l.refused.WithLabelValues(name).Inc()
	}
}
