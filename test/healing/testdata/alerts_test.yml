rule_files: [../../../deploy/alerts.yml, ../../../deploy/alerts-fleet.yml]
tests:
  - name: a dead host that is being healed pages nobody, nor does a dead volume
    interval: 1m
    input_series:
      - {series: 'up{job="twinbox-fleet", instance="e1"}', values: 1x300}
      - {series: 'twinbox_fleet_current{instance="e1"}', values: 1x300}
      - {series: 'twinbox_fleet_pairs{instance="e1", state="healing"}', values: 0x15 20x285}
      - {series: 'twinbox_fleet_pairs{instance="e1", state="down"}', values: 0x300}
      - {series: 'twinbox_fleet_hosts{instance="e1", pulse="silent"}', values: 0x15 1x285}
      - {series: 'up{job="twinbox", instance="b", pair="p1", fleet_host="h2"}', values: 0x300}
      - {series: 'twinbox_linked{instance="a", pair="p1", fleet_host="h1"}', values: 0x300}
      - {series: 'twinbox_backlog_messages{instance="a", pair="p1", fleet_host="h1"}', values: 0+10x300}
      - {series: 'twinbox_backlog_oldest_seconds{instance="a", pair="p1", fleet_host="h1"}', values: 0+60x300}
      - {series: 'twinbox_ready{instance="c", pair="p2", fleet_host="h4"}', values: 0x300}
      - {series: 'twinbox_volumes_missing{instance="d", pair="p3", fleet_host="h3"}', values: 1x300}
      - {series: 'twinbox_volumes_missing{instance="e", pair="p4", fleet_host="h3"}', values: 1x300}
    promql_expr_test:
      - {expr: 'count(count_over_time(ALERTS{severity="critical", alertstate="firing"}[5h]))', eval_time: 290m}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 290m
        exp_samples: [{labels: '{alertname="TwinboxHostSilent"}', value: 1}, {labels: '{alertname="TwinboxHostDiskFails"}', value: 1}]
  - name: a host's dead disk warns once, though its sides have been replaced
    interval: 1m
    input_series:
      - {series: 'twinbox_fleet_current{instance="e1"}', values: 1x60}
      - {series: 'twinbox_fleet_current{instance="e2"}', values: 1x60}
      - {series: 'twinbox_fleet_host_troubles{instance="e1", fleet_host="h2"}', values: 2x60}
      - {series: 'twinbox_fleet_host_troubles{instance="e2", fleet_host="h2"}', values: 2x60}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="TwinboxHostTrouble", severity="warning"}', value: 1}]
  - name: a silent site is one page, from two healers and many sides
    interval: 1m
    input_series:
      - {series: 'twinbox_fleet_current{instance="e1"}', values: 1x60}
      - {series: 'twinbox_fleet_current{instance="e2"}', values: 1x60}
      - {series: 'up{job="twinbox-fleet", instance="e3"}', values: 0x60}
      - {series: 'twinbox_fleet_page{instance="e1", cause="site_silent", subject="west"}', values: _x15 1x45}
      - {series: 'twinbox_fleet_page{instance="e2", cause="site_silent", subject="west"}', values: _x15 1x45}
      - {series: 'up{job="twinbox", instance="b", pair="p1", fleet_host="h2"}', values: 0x60}
      - {series: 'up{job="twinbox", instance="d", pair="p2", fleet_host="h4"}', values: 0x60}
      - {series: 'twinbox_backlog_messages{instance="a", pair="p1", fleet_host="h1"}', values: 0+10x60}
      - {series: 'twinbox_backlog_oldest_seconds{instance="a", pair="p1", fleet_host="h1"}', values: 0+60x60}
    promql_expr_test:
      - expr: count by (alertname) (count by (alertname, instance, subject) (ALERTS{severity="critical", alertstate="firing"}))
        eval_time: 50m
        exp_samples: [{labels: '{alertname="TwinboxSiteSilent"}', value: 1}]
  - name: so is a site that takes most of etcd with it, whatever a healer last said
    interval: 1m
    input_series:
      - {series: 'up{job="twinbox-fleet", instance="e1"}', values: 1x60}
      - {series: 'up{job="twinbox-fleet", instance="e2"}', values: 0x60}
      - {series: 'twinbox_fleet_current{instance="e1"}', values: 0x60}
      - {series: 'twinbox_fleet_pairs{instance="e1", state="down"}', values: 3x60}
      - {series: 'up{job="twinbox", instance="b", pair="p1", fleet_host="h2"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="TwinboxFleetNotHealing"}', value: 1}]
  - name: pairs that are down are one page, before and after the grace; pairs without room are another
    interval: 1m
    input_series:
      - {series: 'twinbox_fleet_current{instance="e1"}', values: 1x60}
      - {series: 'twinbox_fleet_pairs{instance="e1", state="down"}', values: 2x60}
      - {series: 'twinbox_fleet_page{instance="e1", cause="no_survivor", subject="p1"}', values: _x15 1x45}
      - {series: 'twinbox_fleet_page{instance="e1", cause="no_survivor", subject="p2"}', values: _x15 1x45}
      - {series: 'twinbox_fleet_page{instance="e1", cause="no_room", subject="p3"}', values: _x15 1x45}
      - {series: 'twinbox_fleet_page{instance="e1", cause="no_room", subject="p4"}', values: _x15 1x45}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TwinboxPairsDown"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="TwinboxPairsDown"}', value: 1}, {labels: '{alertname="TwinboxHealingStuck"}', value: 1}]
  - name: a full disk is one page for its host, and a hand-made pair still pages for its outage
    interval: 1m
    input_series:
      - {series: 'twinbox_disk_full{instance="a", pair="p1", fleet_host="h1"}', values: 1x60}
      - {series: 'twinbox_disk_full{instance="c", pair="p2", fleet_host="h1"}', values: 1x60}
      - {series: 'up{job="twinbox", instance="old"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TwinboxHostDiskBlocksMail"}', value: 1}, {labels: '{alertname="TwinboxDown"}', value: 1}]
  - name: a volume that heals pages nobody, and one that can't does
    interval: 1m
    input_series:
      - {series: 'twinbox_volumes_missing{instance="heals"}', values: 1x15 0x45}
      - {series: 'twinbox_volumes_dead{instance="heals"}', values: 0x15 1x45}
      - {series: 'twinbox_refill_bytes{instance="heals"}', values: 0x15 9x45}
      - {series: 'twinbox_linked{instance="heals"}', values: 1x60}
      - {series: 'twinbox_volumes_missing{instance="apart"}', values: 1x9 0x50}
      - {series: 'twinbox_refill_bytes{instance="apart"}', values: 0x60}
      - {series: 'twinbox_linked{instance="apart"}', values: 0x60}
      - {series: 'twinbox_volumes_missing{instance="refills apart"}', values: 0x60}
      - {series: 'twinbox_refill_bytes{instance="refills apart"}', values: 9x60}
      - {series: 'twinbox_linked{instance="refills apart"}', values: 0x60}
      - {series: 'twinbox_refill_stuck{instance="no room"}', values: 1x60}
      - {series: 'twinbox_volumes_missing{instance="its only one"}', values: 1x9 0x50}
      - {series: 'twinbox_disk_full{instance="its only one"}', values: 1x9 0x50}
      - {series: 'twinbox_volumes_missing{instance="unwritable"}', values: 1x60}
    promql_expr_test:
      - expr: group by (instance) (count_over_time(ALERTS{severity="critical", alertstate="firing"}[1h]))
        eval_time: 55m
        exp_samples:
          - {labels: '{instance="apart"}', value: 1}
          - {labels: '{instance="refills apart"}', value: 1}
          - {labels: '{instance="no room"}', value: 1}
          - {labels: '{instance="its only one"}', value: 1}
          - {labels: '{instance="unwritable"}', value: 1}
      - expr: group by (alertname) (count_over_time(ALERTS{instance="heals", alertstate="firing"}[1h]))
        eval_time: 55m
        exp_samples: [{labels: '{alertname="TwinboxVolumeMissing"}', value: 1}, {labels: '{alertname="TwinboxVolumeDead"}', value: 1}]
