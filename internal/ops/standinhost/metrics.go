package standinhost

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

func (h *Host) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(h.collect), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}

func (h *Host) collect(to chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	var labels prometheus.Labels
	tell := func(kind prometheus.ValueType, name, help string, value int64) {
		to <- prometheus.MustNewConstMetric(prometheus.NewDesc("twinbox_keeper_"+name, help, nil, labels), kind, float64(value))
	}
	one := map[bool]int64{true: 1}
	pairs, strangers := h.service.Stats()
	tell(counter, "strangers_total", "Connections that did not prove to be those of a pair that is admitted.", strangers)
	tell(gauge, "list_ok", "1 if the list of pairs has no fault.", one[h.trouble.Load() == nil])
	for _, p := range pairs {
		labels = prometheus.Labels{"pair": p.Name}
		tell(gauge, "open", "1 once the pair's folder has been read.", one[p.Open])
		tell(gauge, "connections", "Sides that are connected.", int64(p.Guests))
		tell(gauge, "used_bytes", "What the pair's streams take.", p.Used)
		tell(gauge, "quota_bytes", "What they may take.", p.Quota)
		tell(gauge, "streams", "Streams that have not been dropped.", int64(p.Streams))
		tell(gauge, "damaged_streams", "Streams that have lost something that was confirmed.", int64(p.Damaged))
		tell(counter, "batches_total", "Batches that were made durable.", p.Batches)
		tell(counter, "written_bytes_total", "Their bytes.", p.Bytes)
		tell(counter, "refused_total", "Batches that were refused, as the quota or the disk was full.", p.RefusedAsFull)
		tell(counter, "errors_total", "Batches that failed otherwise.", p.DiskErrors)
	}
}
