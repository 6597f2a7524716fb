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
      - {eval_time: 14m, alertname: TwinboxMailOnOneDisk}
      - eval_time: 16m
        alertname: TwinboxMailOnOneDisk
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "160 messages are only on a, some for over 15 minutes."}
      - {eval_time: 24m, alertname: TwinboxMailOnOneDisk}
      - {eval_time: 24m, alertname: TwinboxStuck}
