# Prometheus alert rules. They expect the scrape job "tidemark". docs/runbook.md has a section for each.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkShardUnavailable
        expr: >-
          max by (job) (tidemark_leaderless_replicas) > 0 or max by (job) (tidemark_offline_shards) > 0
          or (count by (job) (up{job="tidemark"}) unless count by (job) (tidemark_leaderless_replicas))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A shard has no leader or too few working disks, or is being restored, so its keys cannot be read or written. Run tidemark status.
      - alert: TidemarkShardUnderReplicated
        expr: sum by (job) (tidemark_under_replicated_shards) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a live voter."
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or has not finished starting."
      - alert: TidemarkErasureOverdue
        expr: min by (job) (tidemark_erasure_lag_seconds) > min by (job) (tidemark_erasure_deadline_seconds)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Deleted data is still on a disk after the erasure deadline.
      - alert: TidemarkDiskLow
        # On a small disk, the reserve below which puts are refused can be a quarter, up to 2 GiB.
        expr: |
          tidemark_disk_available_bytes / tidemark_disk_total_bytes < 0.15
            or (tidemark_disk_available_bytes / tidemark_disk_total_bytes < 0.3 and tidemark_disk_available_bytes < 3 * 2^30)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanizePercentage }} of its disk free."
      - alert: TidemarkDiskStalled
        expr: avg_over_time(tidemark_disk_stalled[5m]) > 0.2
        labels: {severity: warning}
        annotations:
          summary: "Log syncs on {{ $labels.instance }} often take longer than 250 ms."
      - alert: TidemarkNodeDegraded
        expr: avg_over_time(tidemark_degraded[5m]) > 0.4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers: {{ $labels.symptom }}."
      - alert: TidemarkNodeRestarting
        expr: changes(process_start_time_seconds{job="tidemark"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 15 minutes."
      - alert: TidemarkNodeLagging
        expr: avg_over_time(tidemark_replication_lag_seconds[10m]) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slower than the write load."
      - alert: TidemarkCorruption
        expr: tidemark_corrupt_replicas_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found corrupt files since it started."
      - alert: TidemarkClockOffset
        expr: abs(tidemark_clock_offset_seconds) > tidemark_max_clock_offset_seconds / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s away from its peers'."
      - alert: TidemarkRetentionOverdue
        expr: tidemark_retention_overdue_shards > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards that {{ $labels.instance }} leads keep rows for longer than their retention policies permit."
      - alert: TidemarkBackupFailing
        expr: min by (job) (tidemark_backup_failing) == 1 or min by (job) (tidemark_backup_ledger_age_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The backups make no progress; 'tidemark status' says why."
      - alert: TidemarkBackupLagging
        expr: min by (job) (tidemark_backup_age_seconds and tidemark_backup_scheduled == 1) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A restore would lose {{ $value }} s of writes; 'tidemark status' names the lagging spans."
      - alert: TidemarkFeedLagging
        expr: max by (job) (tidemark_feed_resolved_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A change feed is {{ $value }} s behind."
      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 21 days."
      - alert: TidemarkOverloaded
        expr: sum by (job, instance) (rate(tidemark_request_errors_total{code="overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because its queues are full."
