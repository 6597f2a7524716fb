# Prometheus rules for a fleet of hosts, to load beside alerts.yml. Scrape each `twinbox fleet serve --http` as the job "twinbox-fleet",
# and the sides that its /targets lists as the job "twinbox". Only "critical" needs a person now: each cause is one such alert,
# however many sides it hits, and what the fleet heals by itself is none. `twinbox fleet plan` names the pairs, and says what to do.
groups:
  - name: twinbox-fleet
    rules:
      # A healer that has lost the directory keeps its old figures.
      - record: fleet:pages
        expr: max by (cause, subject) (twinbox_fleet_page and on (instance) twinbox_fleet_current == 1)
      - record: fleet:pairs
        expr: max by (state) (twinbox_fleet_pairs and on (instance) twinbox_fleet_current == 1)

      - alert: TwinboxFleetNotHealing
        expr: count(up{job="twinbox-fleet"}) unless count(twinbox_fleet_current == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No healer reaches the directory. Mail flows, but nothing is replaced, and no other outage pages. Check etcd, and twinbox fleet serve."
      - alert: TwinboxSiteSilent
        expr: fleet:pages{cause="site_silent"}
        labels: {severity: critical}
        annotations:
          summary: "Too many hosts of site {{ $labels.subject }} are silent, so none is replaced. See docs/runbook/lose-a-site.md."
      - alert: TwinboxPairsDown
        expr: max(fleet:pairs{state="down"} > 0 or count(fleet:pages{cause="no_survivor"}))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pairs have no running side with all their accounts. See twinbox fleet plan."
      - alert: TwinboxHealingStuck
        expr: count by (cause) (fleet:pages{cause!~"site_silent|no_survivor"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pairs may have only one good copy until you act ({{ $labels.cause }}). See twinbox fleet plan."
      - alert: TwinboxHealingSlow
        expr: sum(fleet:pairs{state=~"healing|catching up"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "For half a day, some pair has always been healing or catching up. See twinbox fleet plan."
      - alert: TwinboxHostSilent
        expr: max(twinbox_fleet_hosts{pulse="silent"} and on (instance) twinbox_fleet_current == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts are silent. Mend or remove them in working hours: see twinbox host list."

      - alert: TwinboxHostTrouble
        expr: max by (fleet_host) (twinbox_fleet_host_troubles > 0 and on (instance) twinbox_fleet_current == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.fleet_host }} has a dead disk, a copy that can't run, or settings that it can't take. See twinbox host list."
      - alert: TwinboxHostDiskFails
        expr: count by (fleet_host) (twinbox_volumes_missing{fleet_host!=""} > 0 or twinbox_volumes_dead{fleet_host!=""} > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A volume of {{ $labels.fleet_host }} has failed. Its mail is being copied again: replace it in working hours."
      - alert: TwinboxHostDiskNearlyFull
        expr: max by (fleet_host) (twinbox_disk_used_ratio{fleet_host!=""}) >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.fleet_host }} is {{ $value | humanizePercentage }} full. Add hosts, and move sides there."
      - alert: TwinboxHostDiskBlocksMail
        expr: count by (fleet_host) ((twinbox_disk_full{fleet_host!=""} == 1 unless twinbox_volumes_missing > 0) or twinbox_disk_stalled_seconds{fleet_host!=""} > 5)
        for: 20m
        labels: {severity: critical}
        annotations:
          summary: "A disk of {{ $labels.fleet_host }} has been full or hung for longer than a grace, for {{ $value }} sides. Drain the host, or switch it off."
      - alert: TwinboxPairsLag
        expr: count(count by (pair) (twinbox_backlog_messages{fleet_host!=""} > 0 and twinbox_backlog_oldest_seconds > 60 and twinbox_linked == 1 and twinbox_caught_up == 1))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pairs are linked, but have had mail on one disk for over a minute. See twinbox status --fleet."
      - alert: TwinboxFleetWarning
        expr: count by (kind) (twinbox_finding{fleet_host!=""} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sides have a warning of the kind {{ $labels.kind }}. See twinbox status --fleet."
      - alert: TwinboxFleetCritical
        expr: count by (kind) (twinbox_finding{fleet_host!=""} == 2)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sides have a critical problem of the kind {{ $labels.kind }}. See twinbox status --fleet."
      - alert: TwinboxSidesUnwatched
        expr: count(up{job="twinbox", fleet_host!=""} == 0) and on () sum(fleet:pairs{state!="safe"}) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Every pair is safe, but {{ $value }} sides can't be scraped. Check admin.allow, the monitor's token and the certificate."
