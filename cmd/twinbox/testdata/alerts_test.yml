rule_files: [../../../deploy/alerts.yml]
tests:
  - name: an outage first warns, and then pages; the catch-up after it is not stuck
    interval: 1m
    input_series:
      - {series: 'twinbox_linked{instance="a"}', values: 0x20 1x10}
      - {series: 'twinbox_caught_up{instance="a"}', values: 0x25 1x5}
      - {series: 'twinbox_backlog_messages{instance="a"}', values: 0+10x25 0x5}
      - {series: 'twinbox_backlog_oldest_seconds{instance="a"}', values: 0+60x25 0x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: TwinboxApart}
      - eval_time: 3m
        alertname: TwinboxApart
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has no link to its peer. `twinbox status` says why."}
      - {eval_time: 1m, alertname: TwinboxMailOnOneDisk}
      - eval_time: 2m
        alertname: TwinboxMailOnOneDisk
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "20 messages are only on a, some for over a minute."}
      - eval_time: 24m
        alertname: TwinboxMailOnOneDisk
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "240 messages are only on a, some for over a minute."}
      - {eval_time: 27m, alertname: TwinboxMailOnOneDisk}
      - {eval_time: 24m, alertname: TwinboxStuck}
  - name: a peer that lags for a minute is no alert, and one that goes on is; so is an account that stays set aside
    interval: 1m
    input_series:
      - {series: 'twinbox_peer_lags{instance="a"}', values: 0x5 1 0x10 1x15}
      - {series: 'twinbox_accounts_set_aside{instance="a"}', values: 0x5 2x5}
    alert_rule_test:
      - {eval_time: 12m, alertname: TwinboxPeerLags}
      - eval_time: 30m
        alertname: TwinboxPeerLags
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The peer of a doesn't keep up, so mail is answered from one disk. Check the peer's disk, and the link."}
      - eval_time: 8m
        alertname: TwinboxAccountSetAside
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a has set accounts aside, and their IMAP is refused. `twinbox status` names them."}
  - name: a side that the off-site copy lacks is an alert, unless it is being rebuilt
    interval: 1m
    input_series:
      - {series: 'twinbox_offsite_lacks_peer{instance="a"}', values: 1x80}
      - {series: 'twinbox_rebuilding{instance="a"}', values: 1x40 0x40}
    alert_rule_test:
      - {eval_time: 39m, alertname: TwinboxOffsiteLacksASide}
      - eval_time: 75m
        alertname: TwinboxOffsiteLacksASide
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The peer of a is not in the off-site copy. The log of twinbox backup --follow says why."}
  - name: mail in quarantine is an alert
    interval: 1m
    input_series:
      - {series: 'twinbox_accounts_with_quarantine{instance="a"}', values: 0x4 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: TwinboxMailInQuarantine}
      - eval_time: 8m
        alertname: TwinboxMailInQuarantine
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a hides mail until you decide on it. See `twinbox quarantine`."}
