// Package watch reads what a Twinbox server says of itself on its admin port. The lab takes
// that as a claim, which says when to look, and then proves it over IMAP with the link cut.
package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

const (
	// Every is how often the lab asks.
	Every   = 50 * time.Millisecond
	timeout = 5 * time.Second
)

// Side is one side's part of `twinbox status --json`.
type Side struct {
	Error      string `json:"error"`
	Linked     bool   `json:"linked"`
	Trouble    string `json:"trouble"`
	CaughtUp   bool   `json:"caught_up"`
	Rebuilding bool   `json:"rebuilding"`
	// Current is nil for a server whose bodies cross before their facts, and which so has only one clock.
	Current *bool `json:"current"`
	// WitnessClear is nil for a server whose witness keeps no such note.
	WitnessClear *bool `json:"witness_clear"`
	Backlog      struct {
		Accounts int64   `json:"accounts"`
		Bytes    int64   `json:"bytes"`
		Changes  int64   `json:"changes"`
		Messages int64   `json:"messages"` // whose fact or body is on this disk only
		Oldest   float64 `json:"oldest_seconds"`
	} `json:"backlog"`
}

// Status returns both sides, a and then b, as the server at this admin address sees them.
func Status(ctx context.Context, admin string) ([2]Side, error) {
	var status struct {
		Sides [2]Side `json:"sides"`
	}
	text, err := get(ctx, admin, "/api/status")
	if err == nil {
		err = json.Unmarshal(text, &status)
	}
	return status.Sides, err
}

// Await asks for the status until ready has no complaint about either side, or ctx ends.
func Await(ctx context.Context, admin string, ready func(Side) bool) error {
	for complaint := ctx.Err(); ; {
		sides, err := Status(ctx, admin)
		switch {
		case err == nil && ready(sides[0]) && ready(sides[1]):
			return nil
		case err == nil:
			said, _ := json.Marshal(sides) // it came as JSON
			complaint = fmt.Errorf("status says %s", said)
		case complaint == nil || ctx.Err() == nil:
			complaint = err
		}
		if !sleep.For(ctx, Every) {
			return complaint
		}
	}
}

// AwaitCurrent waits until status claims that every mailbox is right on both sides. Bodies may still be crossing.
func AwaitCurrent(ctx context.Context, admin string) error {
	return Await(ctx, admin, func(s Side) bool { return s.Linked && *cmp.Or(s.Current, &s.CaughtUp) })
}

// AwaitSafe waits until status claims that all that was done before the call is on both disks, bodies too.
func AwaitSafe(ctx context.Context, admin string) error {
	began := time.Now()
	err := Await(ctx, admin, func(s Side) bool {
		// Under load something is always on its way. The second allows for an answer that is slow.
		nothingOld := s.Backlog.Messages+s.Backlog.Changes == 0 || s.Backlog.Oldest+1 < time.Since(began).Seconds()
		return s.Linked && s.CaughtUp && !s.Rebuilding && nothingOld
	})
	if err != nil {
		return fmt.Errorf("not all mail is on both disks after %v: %w", time.Since(began).Round(time.Second), err)
	}
	return nil
}

// AwaitIndexed waits until a side has no search index to update.
func AwaitIndexed(ctx context.Context, admin string) error {
	for sleep.For(ctx, 2*Every) {
		if m, err := MetricsOf(ctx, admin); err != nil || !m.Indexing {
			return err
		}
	}
	return ctx.Err()
}

// Link is what one side says of its link. Unlike a status, it needs no answer from the peer.
type Link struct {
	Up    bool
	Count int // of links since the process started
}

// LinkOf reads a side's metrics.
func LinkOf(ctx context.Context, admin string) (Link, error) {
	m, err := MetricsOf(ctx, admin)
	return m.Link, err
}

// Metrics is what the lab reads of a side's /metrics.
type Metrics struct {
	Link
	Current, CaughtUp bool
	Started           float64 // tells one process from the next
	CPUSeconds, RSS   float64
	Heap, Goroutines  float64
	OpenFiles         float64
	Indexing          bool // for searches
	RuledOut          int  // messages that the index has spared them
	// StandIns names those that have all that the side has acknowledged without its peer.
	StandIns []string
}

// MetricsOf asks a side.
func MetricsOf(ctx context.Context, admin string) (Metrics, error) {
	text, err := get(ctx, admin, "/metrics")
	if err != nil {
		return Metrics{}, err
	}
	values := map[string]float64{}
	var standIns []string
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if standIn, ok := strings.CutPrefix(name, `twinbox_stand_in_usable{stand_in="`); ok && value == "1" {
			standIns = append(standIns, strings.TrimSuffix(standIn, `"}`))
		}
		if n, err := strconv.ParseFloat(value, 64); err == nil {
			values[name] = n
		}
	}
	count, ok := values["twinbox_links_total"]
	if !ok {
		return Metrics{}, fmt.Errorf("%s has no twinbox_links_total among its metrics", admin)
	}
	return Metrics{
		Link:    Link{Up: values["twinbox_linked"] == 1, Count: int(count)},
		Current: values["twinbox_current"] == 1, CaughtUp: values["twinbox_caught_up"] == 1,
		Started: values["process_start_time_seconds"], Indexing: values["twinbox_search_pending_accounts"] > 0,
		RuledOut:   int(values["twinbox_search_skipped_messages_total"]),
		CPUSeconds: values["process_cpu_seconds_total"], RSS: values["process_resident_memory_bytes"],
		Heap: values["go_memstats_heap_alloc_bytes"], Goroutines: values["go_goroutines"], OpenFiles: values["process_open_fds"],
		StandIns: standIns,
	}, nil
}

// Profile returns one of a side's pprof profiles, such as "profile?seconds=2". It needs the admin token.
func Profile(ctx context.Context, admin, token, which string) ([]byte, error) {
	via := channelOf(token)
	defer via.Close()
	return getVia(ctx, via, admin, "/debug/pprof/"+which)
}

func channelOf(token string) *trust.Channel {
	we := trust.OfToken(token)
	return trust.NewChannel(trust.Ends{We: func() trust.Identity { return we }})
}

// channel is plain HTTP, which every release answers on loopback, unless we are given a token for servers on other machines.
var channel = sync.OnceValues(func() (*trust.Channel, error) {
	path := os.Getenv("TWINBOX_TOKEN_FILE")
	if path == "" {
		return nil, nil
	}
	token, err := config.ReadToken(path)
	return channelOf(token), err
})

func get(ctx context.Context, admin, path string) ([]byte, error) {
	via, err := channel()
	if err != nil {
		return nil, err
	}
	return getVia(ctx, via, admin, path)
}

func getVia(ctx context.Context, via *trust.Channel, admin, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+admin+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return nil, fmt.Errorf("%s wants a token: save what `twinbox config token --monitor` prints, and name that file in TWINBOX_TOKEN_FILE", admin)
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s%s answers %s", admin, path, response.Status)
	}
	return io.ReadAll(response.Body)
}
