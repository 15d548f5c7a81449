# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a restart, a repair, a host with no limit and dropped copies raise nothing
    interval: 1m
    input_series:
      - {series: 'up{job="strandline", instance="a"}', values: 1 0 0 1+0x90}
      - {series: 'up{job="printer", instance="b"}', values: 0+0x90}
      - {series: 'strandline_degraded_strands{instance="a"}', values: 900+0x12 0+0x80}
      - {series: 'strandline_fragile_strands{instance="a"}', values: 900+0x12 0+0x80}
      - {series: 'strandline_leaderless_strands{instance="a"}', values: 0+0x10 1+0x80}
      - {series: 'strandline_waiting_strands{instance="a"}', values: 900+0x2 0+0x90}
      - {series: 'strandline_unspent_seals{instance="a"}', values: 1+0x20 0+0x70}
      - {series: 'strandline_host_bytes{instance="a"}', values: 5000+0x90}
      - {series: 'strandline_host_bytes_limit{instance="a"}', values: 0+0x90}
      - {series: 'strandline_relay_dropped_total{instance="r", class="bulk"}', values: 0+9000x90}
      - {series: 'strandline_relay_refusals_total{instance="r", what="pass"}', values: 0+60x90}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[80m])
        eval_time: 80m
        exp_samples: []

  - name: each lasting fault raises its own alert
    interval: 1m
    input_series:
      - {series: 'up{job="strandline-hosts", instance="dead"}', values: 0+0x90}
      - {series: 'strandline_degraded_strands{instance="survivor"}', values: 900+0x90}
      - {series: 'strandline_fragile_strands{instance="survivor"}', values: 900+0x90}
      - {series: 'strandline_leaderless_strands{instance="survivor"}', values: 3+0x90}
      - {series: 'strandline_degraded_strands{instance="of-five"}', values: 4+0x90}
      - {series: 'strandline_fragile_strands{instance="of-five"}', values: 0+0x90}
      - {series: 'strandline_waiting_strands{instance="rebooted"}', values: 30+0x90}
      - {series: 'strandline_unspent_seals{instance="vouched"}', values: 1+0x90}
      - {series: 'strandline_unopened_strands{instance="bad-disk"}', values: 2+0x90}
      - {series: 'strandline_host_bytes{instance="full"}', values: 85+0x90}
      - {series: 'strandline_host_bytes_limit{instance="full"}', values: 100+0x90}
      - {series: 'strandline_host_outgrown_strands{instance="full"}', values: 1+0x90}
      - {series: 'strandline_relay_dropped_total{instance="r", class="live"}', values: 0+600x90}
      - {series: 'strandline_relay_refusals_total{instance="r", what="quota"}', values: 0+1x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="StrandlineDown", instance="dead"}', value: 1}
          - {labels: '{alertname="StrandlineStrandsStopped", instance="survivor"}', value: 1}
          - {labels: '{alertname="StrandlineVoterWaiting", instance="rebooted"}', value: 1}
          - {labels: '{alertname="StrandlineSealUnspent", instance="vouched"}', value: 1}
          - {labels: '{alertname="StrandlineStrandsFragile", instance="survivor"}', value: 1}
          - {labels: '{alertname="StrandlineStrandsDegraded", instance="of-five"}', value: 1}
          - {labels: '{alertname="StrandlineStrandsUnopened", instance="bad-disk"}', value: 1}
          - {labels: '{alertname="StrandlineHostFillingUp", instance="full"}', value: 1}
          - {labels: '{alertname="StrandlineHostOutgrown", instance="full"}', value: 1}
          - {labels: '{alertname="StrandlineRelayOverloaded", instance="r"}', value: 1}
          - {labels: '{alertname="StrandlineRelayRefusing", instance="r"}', value: 1}
    alert_rule_test:
      - alertname: StrandlineHostFillingUp
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: full}
            exp_annotations: {summary: full has used 85% of its quota.}

  - interval: 5m
    input_series:
      - {series: 'strandline_host_backup_timestamp_seconds{instance="never"}', values: 0+0x800}
      - {series: 'strandline_host_backup_timestamp_seconds{instance="empty"}', values: 0+0x800}
      - {series: 'strandline_host_backup_timestamp_seconds{instance="daily"}', values: 0+0x287 86400+0x287 172800+0x287}
      - {series: 'strandline_host_largest_creator_strands{instance="never"}', values: 1+0x800}
      - {series: 'strandline_host_largest_creator_strands{instance="empty"}', values: 0+0x800}
      - {series: 'strandline_host_largest_creator_strands{instance="daily"}', values: 1+0x800}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 61h
        exp_samples:
          - {labels: '{alertname="StrandlineBackupOld", instance="never"}', value: 1}
