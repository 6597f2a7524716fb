# Prometheus rules for Twinbox. Scrape every server's admin port as the job "twinbox".
# docs/monitoring.md says what to do about each, and `twinbox status` has the same limits.
# A target with the label fleet_host is a side that a healer looks after. Its outages and disks are left to alerts-fleet.yml.
groups:
  - name: twinbox
    rules:
      - alert: TwinboxDown
        expr: up{job="twinbox", fleet_host=""} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer. Its peer's new mail is on one disk."
      - alert: TwinboxNotReady
        expr: twinbox_ready{fleet_host=""} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can't answer IMAP for all accounts: its disk hangs, or is new or old and needs the peer. See twinbox status."
      - alert: TwinboxApart
        expr: twinbox_linked{fleet_host=""} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no link to its peer. `twinbox status` says why."
      - alert: TwinboxMailOnOneDisk
        expr: |
          (twinbox_backlog_messages{fleet_host=""} > 0 and twinbox_backlog_oldest_seconds > 60)
          or (twinbox_bodies_awaited{fleet_host=""} > 0 and twinbox_damaged_for_seconds > 60)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} messages are only on {{ $labels.instance }}, some for over a minute."
      - alert: TwinboxStuck
        expr: twinbox_catch_up_idle_seconds > 60 or (twinbox_backlog_oldest_seconds > 60 and twinbox_caught_up == 1 and twinbox_backlog_messages == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is linked, but changes aren't reaching its peer."
      - alert: TwinboxLongCatchUp
        expr: twinbox_linked == 1 and twinbox_caught_up == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for half an hour."
      - alert: TwinboxNotCurrent
        expr: twinbox_linked == 1 and twinbox_current == 0 and twinbox_rebuilding == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is linked, but some mailboxes are still not current, and their clients wait."
      - alert: TwinboxPeerLags
        expr: avg_over_time(twinbox_peer_lags[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The peer of {{ $labels.instance }} doesn't keep up, so mail is answered from one disk. Check the peer's disk, and the link."
      - alert: TwinboxAccountSetAside
        expr: twinbox_accounts_set_aside > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has set accounts aside, and their IMAP is refused. `twinbox status` names them."
      - alert: TwinboxLinkFlapping
        expr: increase(twinbox_links_total[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The link of {{ $labels.instance }} keeps breaking, and each break can renumber mail."
      - alert: TwinboxAccountsDiffer
        expr: twinbox_account_troubles > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The accounts of {{ $labels.instance }} need attention, and mail for some may be deferred."
      - alert: TwinboxAccountNotes
        expr: twinbox_account_notes > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "Some accounts on {{ $labels.instance }} have a broken script, or are on hold. The servers are sound. `twinbox status` names them."
      - alert: TwinboxWarning
        expr: twinbox_finding{fleet_host=""} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a warning of the kind {{ $labels.kind }}. `twinbox status` says what to do."
      - alert: TwinboxCritical
        expr: twinbox_finding{fleet_host=""} == 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a critical problem of the kind {{ $labels.kind }}. `twinbox status` says what to do."
      - alert: TwinboxDiskNearlyFull
        expr: twinbox_disk_used_ratio{fleet_host=""} >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }}, or its disk_budget, is {{ $value | humanizePercentage }} full. Add space on both sides."
      - alert: TwinboxVolumeMissing
        expr: twinbox_volumes_missing{fleet_host=""} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A volume of {{ $labels.instance }} has been unmounted, or has failed."
      - alert: TwinboxVolumeDead
        expr: twinbox_volumes_dead{fleet_host=""} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has given up a volume, and gets its mail from the peer. Replace it in working hours."
      - alert: TwinboxVolumeCannotHeal
        expr: |
          twinbox_refill_stuck{fleet_host=""} == 1
          or (twinbox_volumes_missing{fleet_host=""} + twinbox_refill_bytes > 0 and twinbox_linked == 0)
          or (twinbox_volumes_missing{fleet_host=""} > 0 and twinbox_disk_full == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks a volume, and has no peer or no room to make up for it. See docs/runbook/volumes.md."
      - alert: TwinboxVolumeStaysMissing
        expr: twinbox_volumes_missing{fleet_host=""} > 0
        for: 30m # more than volume_grace
        labels: {severity: critical}
        annotations:
          summary: "A volume of {{ $labels.instance }} has been missing or unwritable for half an hour. See twinbox status."
      - alert: TwinboxDiskFull
        expr: twinbox_disk_full{fleet_host=""} == 1 unless twinbox_volumes_missing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is out of disk, and defers deliveries."
      - alert: TwinboxDiskHung
        expr: twinbox_disk_stalled_seconds{fleet_host=""} > 5
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is waiting for its disk."
      - alert: TwinboxSlowAcks
        expr: histogram_quantile(0.99, rate(twinbox_ack_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One delivery in a hundred to {{ $labels.instance }} takes over a second."
      - alert: TwinboxDamageRepaired
        expr: increase(twinbox_repaired_bodies_total[1h]) > 0 or increase(twinbox_repaired_folders_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage and repaired it from its peer. Check its disk."
      - alert: TwinboxMetadataDamaged
        expr: twinbox_metadata_set_aside == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found its metadata damaged, and set it aside. Check its disk."
      - alert: TwinboxMailDamaged
        expr: twinbox_lost_bodies > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged mail that its peer could not replace."
      - alert: TwinboxMailMayBeMissing
        expr: twinbox_gaps > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} may lack mail, and frees no space until that is acknowledged. See twinbox loss."
      - alert: TwinboxMailLostWithDisk
        expr: twinbox_lost_disk_had_changes == 1
        labels: {severity: critical}
        annotations:
          summary: "An earlier disk of {{ $labels.instance }} had acknowledged changes that the peer had not confirmed. See twinbox loss."
      - alert: TwinboxMailInQuarantine
        expr: twinbox_accounts_with_quarantine > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hides mail until you decide on it. See `twinbox quarantine`."
      - alert: TwinboxImportNeedsPeer
        expr: twinbox_accounts_awaiting_import > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses IMAP for accounts whose import has not ended. Bring its peer back."
      - alert: TwinboxMachineRefused
        expr: twinbox_refused_machines > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a machine that calls as its peer. `twinbox status` names it."
      - alert: TwinboxUIDsRunningOut
        expr: twinbox_uid_limit_used_ratio > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A folder on {{ $labels.instance }} is using up the UIDs that it may have without the peer. Bring the peer back."
      - alert: TwinboxRelayQueue
        expr: min_over_time(twinbox_relay_queue[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Redirects or vacation replies on {{ $labels.instance }} have been waiting for the relay. Its log says why."
      - alert: TwinboxOffsiteUpkeepFails
        expr: twinbox_offsite_upkeep_fails == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The off-site copy of {{ $labels.instance }} can't be pruned, or its locks renewed. The log of twinbox backup --follow says why."
      - alert: TwinboxOffsiteLacksASide
        expr: twinbox_offsite_lacks_peer == 1 unless twinbox_rebuilding == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The peer of {{ $labels.instance }} is not in the off-site copy. The log of twinbox backup --follow says why."
      - alert: TwinboxOffsiteUnfinished
        expr: twinbox_offsite_unfinished == 1 unless twinbox_rebuilding == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The first off-site copy of {{ $labels.instance }} is not finished. If that lasts, see the log of twinbox backup --follow."
      - alert: TwinboxOffsiteCopyBehind
        expr: twinbox_offsite_behind_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The off-site copy of {{ $labels.instance }} is over a minute behind. The log of twinbox backup --follow says why."
