package status

import (
	"cmp"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

// Finding is something that a part of a server reports of itself. It reaches the text, the JSON, the console and the alerts.
type Finding struct {
	Kind string `json:"kind"` // a word that stays the same, for programs
	// Health is OK for a note, which leaves the pair's level as it is.
	Health Health `json:"health"`
	Text   string `json:"text"` // what is wrong, and what to do; it follows "side a: "
	// Names is the part of the text that names accounts or folders, which only a caller with a token may see.
	Names string `json:"names,omitempty"`
}

// AddFindings has the monitor ask a source whenever it is asked itself. So that must be quick, and use neither disk nor network.
func (m *Monitor) AddFindings(source func() []Finding) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sources = append(m.sources, source)
}

func (m *Monitor) findings() (all []Finding) {
	m.mu.Lock()
	sources := m.sources
	m.mu.Unlock()
	for _, source := range sources {
		all = append(all, source()...)
	}
	return all
}

// The kinds of finding that a side's account troubles are.
const (
	accountTrouble = "account-trouble"
	accountNote    = "account-note"
)

// reported returns the side's findings, and its account troubles in the same form.
func (s Side) reported() (all []Finding) {
	for _, t := range s.Accounts {
		f := Finding{Kind: accountTrouble, Health: Warning, Text: t.String()}
		if t.Critical {
			f.Health = Critical
		} else if t.Note {
			f.Kind, f.Health = accountNote, OK
		}
		all = append(all, f)
	}
	return append(all, s.Findings...)
}

func (s Side) countReported(kind string) (n int) {
	for _, f := range s.reported() {
		if f.Kind == kind {
			n++
		}
	}
	return n
}

func (p *Pair) judgeFindings(s Side) {
	for _, f := range s.reported() {
		if f.Health != OK {
			p.note(f.Health, "side %s: %s", s.Side, f.Text)
		}
	}
}

// Note is something for the operator to know, or to pass on, while servers and replication are sound.
type Note struct {
	Kind string `json:"kind"`
	Side string `json:"side"`
	Text string `json:"text"`
}

func (n Note) String() string { return fmt.Sprintf("side %s: %s", n.Side, n.Text) }

func notesOf(sides [2]Side) []Note {
	notes := []Note{}
	for _, s := range sides {
		for _, f := range s.reported() {
			if f.Health == OK {
				notes = append(notes, Note{f.Kind, s.Side, f.Text})
			}
		}
	}
	return notes
}

var findingMetric = prometheus.NewDesc("twinbox_finding",
	"What a part of the server reports, by kind: 0 for nothing or a note, 1 for a warning, 2 if it is critical. `twinbox status` has the text.", []string{"kind"}, nil)

func collectFindings(s Side, to chan<- prometheus.Metric) {
	worst := map[string]Health{"other": OK} // so that the metric is always there
	for _, f := range s.Findings {
		kind := cmp.Or(f.Kind, "other")
		worst[kind] = max(worst[kind], f.Health)
	}
	for kind, health := range worst {
		to <- prometheus.MustNewConstMetric(findingMetric, prometheus.GaugeValue, float64(health), kind)
	}
}

// Finds reports whether a side has a finding of some kind.
func (s Side) Finds(kind string) bool { return s.countReported(kind) > 0 }
