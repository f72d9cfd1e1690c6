# Run by "promtool test rules". Node a is healthy, and node b has every problem from minute 30 on.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tidemark",instance="b"}', values: 1x30 0x30}
      - {series: 'tidemark_leaderless_replicas{job="tidemark",instance="a"}', values: 0x60}
      - {series: 'tidemark_leaderless_replicas{job="tidemark",instance="b"}', values: 0x10 3 0x18 3x30}
      - {series: 'tidemark_under_replicated_shards{job="tidemark",instance="b"}', values: 0x10 7x5 0x13 7x30}
      - {series: 'tidemark_erasure_lag_seconds{job="tidemark",instance="b"}', values: 50000x30 90000x30}
      - {series: 'tidemark_erasure_deadline_seconds{job="tidemark",instance="b"}', values: 86400x60}
      - {series: 'tidemark_disk_available_bytes{job="tidemark",instance="b"}', values: 20e9x30 10e9x30}
      - {series: 'tidemark_disk_total_bytes{job="tidemark",instance="b"}', values: 100e9x60}
      - {series: 'tidemark_disk_stalled{job="tidemark",instance="b"}', values: 0x30 1x30}
      - {series: 'tidemark_degraded{job="tidemark",instance="b",symptom="slow disk"}', values: 0x10 1 0x18 1x30}
      - {series: 'process_start_time_seconds{job="tidemark",instance="b"}', values: 0x10 1x19 2+1x30}
      - {series: 'tidemark_corrupt_replicas_total{job="tidemark",instance="b"}', values: 0x30 1x30}
      - {series: 'tidemark_certificate_expiry_timestamp_seconds{job="tidemark",instance="b"}', values: 1816400x60}
      - {series: 'tidemark_clock_offset_seconds{job="tidemark",instance="b"}', values: 0.01x30 -0.3x30}
      - {series: 'tidemark_max_clock_offset_seconds{job="tidemark",instance="b"}', values: 0.5x60}
      - {series: 'tidemark_request_errors_total{job="tidemark",instance="b",code="overloaded"}', values: 0x30 0+600x30}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing"}[29m])) or vector(0)
        eval_time: 29m
        exp_samples: [{labels: "{}", value: 0}]
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 59m
        exp_samples: [{labels: "{}", value: 12}]
  - name: a small disk nears its reserve
    interval: 1m
    input_series:
      - {series: 'tidemark_disk_available_bytes{job="tidemark",instance="a"}', values: 2.2e9x10}
      - {series: 'tidemark_disk_total_bytes{job="tidemark",instance="a"}', values: 8e9x10}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TidemarkDiskLow",alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: "{}", value: 1}]
  - name: no node runs
    input_series:
      - {series: 'up{job="tidemark",instance="a"}', values: 0x5}
    promql_expr_test: &unavailable
      - expr: count(ALERTS{alertname="TidemarkShardUnavailable",alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 1}]
  - name: no replica of one shard runs
    input_series:
      - {series: 'tidemark_leaderless_replicas{job="tidemark",instance="a"}', values: 0x5}
      - {series: 'tidemark_offline_shards{job="tidemark",instance="a"}', values: 1x5}
    promql_expr_test: *unavailable
  - name: only scheduled backups lag, and one node's outdated view raises nothing
    interval: 1m
    input_series:
      - {series: 'tidemark_backup_age_seconds{job="scheduled",instance="a"}', values: 0+60x10}
      - {series: 'tidemark_backup_scheduled{job="scheduled",instance="a"}', values: 1x10}
      - {series: 'tidemark_backup_ledger_age_seconds{job="scheduled",instance="a"}', values: 0+60x10}
      - {series: 'tidemark_backup_age_seconds{job="manual",instance="b"}', values: 0+60x10}
      - {series: 'tidemark_backup_scheduled{job="manual",instance="b"}', values: 0x10}
      - {series: 'tidemark_backup_ledger_age_seconds{job="manual",instance="b"}', values: 5x10}
      - {series: 'tidemark_backup_ledger_age_seconds{job="manual",instance="c"}', values: 0+60x10}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname=~"TidemarkBackup.*",alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{job="scheduled"}', value: 2}]
  - name: a lagging feed moves to another node
    interval: 1m
    input_series:
      - {series: 'tidemark_feed_resolved_lag_seconds{job="tidemark",instance="a"}', values: 90x3 0x4}
      - {series: 'tidemark_feed_resolved_lag_seconds{job="tidemark",instance="b"}', values: 0x3 90x4}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TidemarkFeedLagging",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: "{}", value: 1}]
