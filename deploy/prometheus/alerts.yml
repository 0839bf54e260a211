# Alert rules for a scrape job named "keelkv" that lists every node's metrics_port, and the
# backup's --metrics-address.
# With several clusters in one Prometheus, add the cluster label to each `by` clause.
groups:
  - name: keelkv-availability
    rules:
      - alert: KeelKVNodeDown
        expr: up{job="keelkv"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run `keelkv cluster status`."
      - alert: KeelKVShardHasNoPrimary
        expr: max by (shard) (keelkv_shard_primary) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} serves no writes. `keelkv cluster status` names the cause."
      - alert: KeelKVShardsMissing
        # A shard whose copies are all down has no series, and neither has a cluster that is down.
        expr: count(max by (shard) (keelkv_shard_primary)) < max(keelkv_cluster_shards) or absent(keelkv_shard_primary)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Some or all shards have no running copy."
      - alert: KeelKVCertificateExpires
        expr: keelkv_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 14 days. Replace it and send SIGHUP."
      - alert: KeelKVShardLacksReplicas
        expr: sum by (shard) (1 - keelkv_shard_loading) < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has only {{ $value }} serving copies."
      - alert: KeelKVLogMemberMissing
        expr: max by (shard) (keelkv_shard_voting_log_members) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} stops if one more log node fails."
      - alert: KeelKVClockOff
        expr: max by (clock) (abs(keelkv_clock_offset_seconds)) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.clock }} is wrong. A second one could expire keys early."
      - alert: KeelKVLogMemberBehind
        expr: max by (shard) (keelkv_shard_log_member_lag_records) > 1000000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} pauses if one of its two current log members fails."
      - alert: KeelKVCopyProblem
        expr: keelkv_shard_problem == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} reports a problem in `keelkv cluster status`."
      - alert: KeelKVUncertainWrites
        expr: increase(keelkv_errors_total{code="UNCERTAIN"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not tell clients whether their writes committed."

  - name: keelkv-load
    rules:
      - alert: KeelKVSlowCommits
        expr: histogram_quantile(0.99, rate(keelkv_commit_seconds_bucket[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit wait on {{ $labels.instance }} exceeds 10 ms."
      - alert: KeelKVReplicaLags
        expr: keelkv_shard_lag_records > 200000 and keelkv_shard_loading == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} is {{ $value }} records behind."
      - alert: KeelKVWorkerSaturated
        expr: rate(keelkv_worker_idle_seconds_total[5m]) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.worker }} on {{ $labels.instance }} is saturated. See HOTKEYS and SLOWLOG."
      - alert: KeelKVMemoryNearLimit
        expr: keelkv_memory_bytes / keelkv_memory_limit_bytes > 0.85 or keelkv_used_memory_bytes / keelkv_resident_memory_limit_bytes > 0.95
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is near max_memory, where it refuses writes."
      - alert: KeelKVConnectionsNearLimit
        expr: keelkv_connections / keelkv_connections_limit > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near max_clients."

  - name: keelkv-storage
    rules:
      - alert: KeelKVSnapshotsOverdue
        # With the default settings, a snapshot is due when the log is as large as the data.
        expr: keelkv_shard_log_bytes > 2 * keelkv_shard_memory_bytes + 2^30 and keelkv_shard_primary == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The log of shard {{ $labels.shard }} is not being trimmed."
      - alert: KeelKVLogDiskLow
        expr: keelkv_log_disk_free_bytes / keelkv_log_disk_capacity_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Less than 20% of the disk of {{ $labels.instance }} is free."
      - alert: KeelKVLogDiskFull
        expr: keelkv_log_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no more data for lack of space."
      - alert: KeelKVLogFilesDamaged
        expr: keelkv_log_damaged_files > 0 or increase(keelkv_log_repaired_segments_total[1h]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged files. Check its disk."
      - alert: KeelKVCommittedWritesLost
        expr: keelkv_log_quarantined_logs > 0 or keelkv_shard_commit_loss == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows of writes that a log has lost. Run keelkv cluster status."
      - alert: KeelKVSlowLogSync
        expr: histogram_quantile(0.99, rate(keelkv_log_sync_seconds_bucket[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 journal sync on {{ $labels.instance }} exceeds 10 ms."
      - alert: KeelKVBackupBehind
        expr: keelkv_backup_failing == 1 or keelkv_backup_lag_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The backup on {{ $labels.instance }} fails or lags. See its output."
      - alert: KeelKVBackupAbsent
        expr: absent(keelkv_backup_lag_seconds)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No backup is running."
      - alert: KeelKVArchiveHoldIdle
        expr: max(keelkv_log_idle_archive_holds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An archive without a running backup makes the logs grow. See the cluster status."
      - alert: KeelKVBackupDamaged
        expr: keelkv_backup_damaged_shards > 0
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks objects that a restore needs."
      - alert: KeelKVBackupGap
        expr: time() - keelkv_backup_gap_end_timestamp_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} cannot restore a recent time range."
