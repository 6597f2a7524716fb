package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// loginMetrics show what a failover would cost in hashes, and what it has.
func loginMetrics(accounts *auth.Accounts) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinbox_remembered_logins",
			Help: "Users and addresses whose next login needs no slow hash, whichever side has checked them."}, func() float64 { return float64(accounts.Proofs()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "twinbox_password_hashes_total",
			Help: "Passwords that were checked against a slow hash."}, func() float64 { return float64(accounts.Hashes()) }),
	}
}
