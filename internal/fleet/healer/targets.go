package healer

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"

	"twinbox.dev/twinbox/internal/fleet/directory"
)

// Targets lists the admin ports of the seated sides, for Prometheus's http_sd_configs. While the directory is away it fails, and Prometheus keeps its last list.
func Targets(client *directory.Client) http.HandlerFunc {
	type group struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	return func(w http.ResponseWriter, r *http.Request) {
		view, err := client.ReadFleet(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		groups := []group{}
		for _, name := range slices.Sorted(maps.Keys(view.Pairs)) {
			for _, seat := range view.Pairs[name].Entry.Seats {
				if seat.Services.Admin != "" && seat.Host != "" {
					groups = append(groups, group{[]string{seat.Services.Admin}, map[string]string{"pair": name, "fleet_host": seat.Host}})
				}
			}
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(groups) // fails only if the caller has gone
	}
}
