package status

import (
	"cmp"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// metrics are those that count as things happen. The others are read at each scrape.
type metrics struct {
	ack, lag prometheus.Histogram
	refused  prometheus.Counter
}

func newMetrics() metrics {
	buckets := []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2, 3, 10}
	return metrics{
		ack: prometheus.NewHistogram(prometheus.HistogramOpts{Name: "twinbox_ack_seconds",
			Help: "From the end of a message over LMTP to our answer.", Buckets: buckets}),
		lag: prometheus.NewHistogram(prometheus.HistogramOpts{Name: "twinbox_lag_seconds",
			Help:    "From a change here until the peer has stored it. Each account times one change at a time.",
			Buckets: append(buckets, 60, 600, 3600, 6*3600)}),
		refused: prometheus.NewCounter(prometheus.CounterOpts{Name: "twinbox_deliveries_refused_total",
			Help: "Recipients for whom a message that had been sent was not stored, for whatever reason."}),
	}
}

// Answered counts one LMTP transaction.
func (m *Monitor) Answered(took time.Duration, refused int) {
	m.ack.Observe(took.Seconds())
	if refused > 0 {
		m.refused.Add(float64(refused))
	}
}

// Metrics returns the page that Prometheus scrapes, with more besides its own.
func (m *Monitor) Metrics(more ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(more...)
	registry.MustRegister(m.ack, m.lag, m.refused, scrape{m},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinbox_relay_queue",
		Help: "Redirects and vacation replies that the relay has yet to take from either side."}, func() float64 { return float64(m.RelayQueue()) }))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type scrape struct{ *Monitor }

func (s scrape) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, to) }

func (s scrape) Collect(to chan<- prometheus.Metric) {
	side, counts := s.Side(false), s.node.Status()
	side.Linked = counts.Linked // as of the count of links, or one that has just come up would seem to have ended
	to <- prometheus.MustNewConstMetric(prometheus.NewDesc("twinbox_info", "Which side this is, and its release.", nil,
		prometheus.Labels{"side": side.Side, "version": side.Version}), prometheus.GaugeValue, 1)
	collectVolumes(side, to)
	collectFindings(side, to)
	collectStandIn(side, to)
	for kind, values := range map[prometheus.ValueType][]value{prometheus.GaugeValue: gauges(side), prometheus.CounterValue: counters(counts)} {
		for _, v := range values {
			to <- prometheus.MustNewConstMetric(prometheus.NewDesc("twinbox_"+v.name, v.help, nil, nil), kind, v.value)
		}
	}
}

type value struct {
	name  string
	value float64
	help  string
}

func gauges(s Side) []value {
	var catchUp CatchUp
	if s.CatchUp != nil {
		catchUp = *s.CatchUp
	}
	used := math.NaN()
	if s.DiskUsed != nil {
		used = *s.DiskUsed
	}
	return []value{
		{"ready", bit(s.Unready == "" && !s.NeedsPeer() && !s.Replaced && !s.DiskStalls()), "1 if the side answers IMAP for every account."},
		{"linked", bit(s.Linked), "1 while the side is linked with its peer."},
		{"copy_only", bit(s.CopyOnly), "1 while the sides serve alone because the network is bad, and copy mail across it."},
		{"current", bit(s.Current), "1 once every mailbox is right on both sides, though bodies may still be crossing."},
		{"caught_up", bit(s.CaughtUp), "1 once the backlogs that the sides had when they linked are on both disks, bodies too, and so is all held or damaged mail."},
		{"current_after_seconds", float64(s.CurrentAfter), "From linking until the pair was current; 0 until then."},
		{"safe_after_seconds", float64(s.SafeAfter), "From linking until the pair had caught up; 0 until then."},
		{"peer_behind_seconds", float64(s.PeerBehind), "The age of the oldest new work that the peer has yet to confirm."},
		{"peer_keeps_up", bit(s.PeerKeepsUp), "1 while clients wait for the peer's disk, as it is less than peer.wait behind."},
		{"peer_lags", bit(s.PeerLags), "1 from when the peer has not kept up for a whole lease, until it has for as long."},
		{"bodies_awaited", float64(s.Awaited), "Messages that are listed here, and whose bodies are on the peer's disk only."},
		{"damaged_for_seconds", float64(s.DamagedFor), "How long the side has been fetching damaged messages, or a dead volume's, which are on the peer's disk only."},
		{"deleted_for_seconds", float64(s.DeletedFor), "How long the side has been copying deleted mail that may be on the peer's disk only."},
		{"accounts_ahead", float64(s.Ahead), "Accounts in which clients have seen numbers that the peer is not known to have stored."},
		{"accounts_set_aside", float64(s.Aside), "Accounts that the sides could not join, and that refuse IMAP until a retry succeeds."},
		{"accounts_with_quarantine", float64(s.Quarantines), "Accounts with mail that is hidden until an operator releases or discards it."},
		{"accounts_awaiting_import", float64(s.Importing), "Accounts that refuse IMAP without the peer, as their import has not ended."},
		{"refused_machines", float64(len(s.Refused)), "Machines that call as the peer, and are refused or are handing their mail over."},
		{"uid_limit_used_ratio", cmp.Or(s.NearLimit, new(NearLimit)).Used, "The share used of the UIDs that a folder may have without the peer; 0 if none is near that limit."},
		{"witness_clear", bit(s.WitnessClear), "1 while replacing this side's disk would change no UID."},
		{"rebuilding", bit(s.Rebuilding), "1 while either side's old or empty disk is being rebuilt."},
		{"backlog_accounts", float64(s.Backlog.Accounts), "Dirty accounts."},
		{"backlog_changes", float64(s.Backlog.Changes), "Changes that the peer has not stored."},
		{"backlog_messages", float64(s.Backlog.Messages), "Messages that are on this disk only: the peer lacks them, or their bodies."},
		{"backlog_bytes", float64(s.Backlog.Bytes), "The size of the messages that are on this disk only."},
		{"backlog_oldest_seconds", float64(s.Backlog.Oldest), "How long, at most, the oldest change or body has waited for the peer."},
		{"catch_up_eta_seconds", float64(catchUp.ETA), "How long the backlog will take to cross; 0 if there is none, or no telling."},
		{"catch_up_idle_seconds", float64(catchUp.Idle), "While catching up, how long nothing has crossed."},
		{"stored_bytes", float64(s.Stored), "Bodies on disk, with those that have yet to be collected."},
		{"deleted_bytes", float64(s.Deleted.Bytes), "The size of the deleted mail that is kept."},
		{"deleted_reach_seconds", float64(s.Deleted.Reach), "How far back all deleted mail is kept. It falls below keep_deleted when the disk is over 75% full."},
		{"offsite_behind_seconds", s.OffsiteBehind.orNaN(), "The age of what the off-site copy has of this side; NaN if there is none."},
		{"offsite_lacks_peer", bit(s.OffsiteLacksPeer), "1 while the off-site copy has this side, but nothing of its peer from the last hour."},
		{"offsite_unfinished", bit(s.OffsiteUnfinished), "1 from a follower's first call until it has a whole copy of this side."},
		{"offsite_upkeep_fails", bit(s.OffsiteUpkeepFails), "1 while the off-site copy can't be pruned, or its locks renewed."},
		{"scrub_done_ratio", s.Scrub.Background.Done, "How much of its latest pass the background scrub has done."},
		{"scrub_last_pass_age_seconds", s.Scrub.LastPassAge.orNaN(), "The time since the scrub, or verify, last got to the end of this disk; NaN if neither has."},
		{"verify_done_ratio", s.Scrub.Verify.Done, "How much the latest twinbox verify has done on this side."},
		{"account_troubles", float64(s.countReported(accountTrouble)), "Kinds of trouble with the accounts, such as files that differ between the sides."},
		{"account_notes", float64(s.countReported(accountNote)), "Kinds of trouble that users or a panel have caused, such as a broken script or a deleted row."},
		{"disk_used_ratio", used, "The share in use of the data folder's file system, of all volumes together, or of disk_budget, whichever is most; NaN if unknown."},
		{"volumes_missing", float64(len(s.volumesThatAre(volume.Missing, volume.Unwritable))), "Volumes that have been unmounted or emptied, have failed or hang, and have not been given up; or that can't be written to."},
		{"volumes_dead", float64(len(s.volumesThatAre(volume.Dead))), "Volumes that have been given up, and are still in the configuration."},
		{"refill_bytes", float64(s.RefillBytes), "The mail of dead volumes that the peer has yet to send again."},
		{"refill_stuck", bit(s.RefillStuck), "1 while the mail of a missing or dead volume has no volume, or no room, to go to."},
		{"disk_full", bit(s.DiskFull), "1 while deliveries are deferred for want of space."},
		{"disk_stalled_seconds", float64(s.Stalled), "How long the oldest sync or read that is under way has taken."},
		{"metadata_set_aside", bit(s.MetadataSetAside), "1 from a recovery from damaged metadata until its folder, meta-damaged, is deleted."},
		{"gaps", float64(len(s.Gaps)), "Events at which mail may have gone missing, and that no operator has acknowledged."},
		{"lost_disk_had_changes", bit(s.HadChanges || s.PeerOwed), "1 from the loss of a disk with acknowledged changes that the peer had not confirmed, until they are back or given up."},
		{"lost_bodies", float64(s.LostBodies), "Bodies that are lost on both sides, or damaged here while the peer is away."},
	}
}

func counters(s replica.Status) []value {
	return []value{
		{"deliveries_total", float64(s.Deliveries), "Deliveries acknowledged, one for each recipient."},
		{"duplicates_dropped_total", float64(s.Duplicates), "Deliveries that got a 250 and made no message, as the same had come within the retry window."},
		{"links_total", float64(s.Links), "Times that the sides have linked."},
		{"repaired_folders_total", float64(s.RepairedFolders), "Folders that differed between the sides, and got a new UIDVALIDITY."},
		{"repaired_bodies_total", float64(s.RepairedBodies), "Damaged or lost bodies that have a good copy again."},
		{"reclaimed_bytes_total", float64(s.Bodies.Reclaimed), "Disk that collection has given back."},
	}
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
