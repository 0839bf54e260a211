# Alert rules for a scrape job named "keelkv" that lists every node's metrics_port, and the
# --metrics-address of the backup and of each router. Scrape at least once a minute.
# Each runbook_url names the package's copy of docs/operators/alerts.md.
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
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvnodedown"
      - alert: KeelKVSiteDown
        # A site that is cut off reaches neither other site, so the median of the sites' reports decides.
        expr: >-
          quantile by (site) (0.5, max by (site, reporting_site) (
          sum without (role) (keelkv_cluster_reachable_nodes))) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node of site {{ $labels.site }} is reachable. A failure in another site can stop writes."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvsitedown"
      - alert: KeelKVCriticalProblem
        expr: max(keelkv_cluster_problems{severity="critical"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "`keelkv cluster status` shows a problem that fails requests or has lost data."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvcriticalproblem"
      - alert: KeelKVPersistentProblem
        expr: max(keelkv_cluster_problems{severity="warning"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "`keelkv cluster status` has shown problems for 15 minutes."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvpersistentproblem"
      - alert: KeelKVShardHasNoPrimary
        expr: max by (shard) (keelkv_shard_primary) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} serves no writes. `keelkv cluster status` names the cause."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvshardhasnoprimary"
      - alert: KeelKVShardsMissing
        # A shard whose copies are all down has no series, and neither has a cluster that is down.
        expr: count(max by (shard) (keelkv_shard_primary)) < max(keelkv_cluster_shards) or absent(keelkv_shard_primary)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Some or all shards have no running copy."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvshardsmissing"
      - alert: KeelKVCertificateExpires
        expr: keelkv_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 14 days. Replace it and send SIGHUP."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvcertificateexpires"
      - alert: KeelKVShardLacksReplicas
        expr: sum by (shard) (1 - keelkv_shard_loading) < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has only {{ $value }} serving copies."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvshardlacksreplicas"
      - alert: KeelKVLogMemberMissing
        expr: max by (shard) (keelkv_shard_voting_log_members) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} stops if one more log node fails."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvlogmembermissing"
      - alert: KeelKVClockOff
        expr: max by (clock) (abs(keelkv_clock_offset_seconds)) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.clock }} is wrong. A second one could expire keys early."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvclockoff"
      - alert: KeelKVLogMemberBehind
        expr: max by (shard) (keelkv_shard_log_member_lag_records) > 1000000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} pauses if one of its two current log members fails."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvlogmemberbehind"
      - alert: KeelKVCopyProblem
        expr: keelkv_shard_problem == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} reports a problem in `keelkv cluster status`."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvcopyproblem"
      - alert: KeelKVUncertainWrites
        expr: increase(keelkv_errors_total{code="UNCERTAIN"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not tell clients whether their writes committed."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvuncertainwrites"
      # In the next three rules, `for` exceeds the range, so the errors of one failover do not fire.
      - alert: KeelKVWritesRefusedForSpace
        expr: sum(rate(keelkv_errors_total{code="OOM"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Writes get OOM: a data node's memory or the log nodes' disks are full."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvwritesrefusedforspace"
      - alert: KeelKVRequestsRefused
        expr: sum(rate(keelkv_errors_total{code=~"CLUSTERDOWN|UNAVAILABLE"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Requests get CLUSTERDOWN or UNAVAILABLE: a shard has no quorum, or a node is overloaded."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvrequestsrefused"
      - alert: KeelKVRouterFailsRequests
        expr: sum without (error) (rate(keelkv_router_failed_requests_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The router {{ $labels.instance }} answers requests with UNAVAILABLE or UNCERTAIN."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvrouterfailsrequests"
      - alert: KeelKVRouterHasNoEndpoint
        expr: keelkv_router_has_endpoint == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The router {{ $labels.instance }} reaches no endpoint."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvrouterhasnoendpoint"

  - name: keelkv-load
    rules:
      - alert: KeelKVSlowCommits
        expr: histogram_quantile(0.99, rate(keelkv_commit_seconds_bucket[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit wait on {{ $labels.instance }} exceeds 10 ms."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvslowcommits"
      - alert: KeelKVReplicaLags
        expr: keelkv_shard_lag_records > 200000 and keelkv_shard_loading == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} is {{ $value }} records behind."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvreplicalags"
      - alert: KeelKVWorkerSaturated
        expr: rate(keelkv_worker_idle_seconds_total[5m]) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.worker }} on {{ $labels.instance }} is saturated. See HOTKEYS and SLOWLOG."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvworkersaturated"
      - alert: KeelKVMemoryNearLimit
        expr: keelkv_memory_bytes / keelkv_memory_limit_bytes > 0.85 or keelkv_used_memory_bytes / keelkv_resident_memory_limit_bytes > 0.95
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is near max_memory, where it refuses writes."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvmemorynearlimit"
      - alert: KeelKVConnectionsNearLimit
        expr: keelkv_connections / keelkv_connections_limit > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near max_clients."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvconnectionsnearlimit"

  - name: keelkv-storage
    rules:
      - alert: KeelKVSnapshotsOverdue
        # With the default settings, a snapshot is due when the log is as large as the data.
        expr: keelkv_shard_log_bytes > 2 * keelkv_shard_memory_bytes + 2^30 and keelkv_shard_primary == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The log of shard {{ $labels.shard }} is not being trimmed."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvsnapshotsoverdue"
      - alert: KeelKVLogDiskLow
        expr: keelkv_log_disk_free_bytes / keelkv_log_disk_capacity_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Less than 20% of the disk of {{ $labels.instance }} is free."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvlogdisklow"
      - alert: KeelKVLogDiskFull
        expr: keelkv_log_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no more data for lack of space."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvlogdiskfull"
      - alert: KeelKVLogFilesDamaged
        expr: keelkv_log_damaged_files > 0 or increase(keelkv_log_repaired_segments_total[1h]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged files. Check its disk."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvlogfilesdamaged"
      - alert: KeelKVCommittedWritesLost
        expr: keelkv_log_quarantined_logs > 0 or keelkv_shard_commit_loss == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows of writes that a log has lost. Run keelkv cluster status."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvcommittedwriteslost"
      - alert: KeelKVSlowLogSync
        expr: histogram_quantile(0.99, rate(keelkv_log_sync_seconds_bucket[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 journal sync on {{ $labels.instance }} exceeds 10 ms."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvslowlogsync"
      - alert: KeelKVBackupBehind
        expr: keelkv_backup_failing == 1 or keelkv_backup_lag_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The backup on {{ $labels.instance }} fails or lags. See its output."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvbackupbehind"
      - alert: KeelKVBackupAbsent
        expr: absent(keelkv_backup_lag_seconds)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No backup is running."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvbackupabsent"
      - alert: KeelKVArchiveHoldIdle
        expr: max(keelkv_log_idle_archive_holds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An archive without a running backup makes the logs grow. See the cluster status."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvarchiveholdidle"
      - alert: KeelKVBackupDamaged
        expr: keelkv_backup_damaged_shards > 0
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks objects that a restore needs."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvbackupdamaged"
      - alert: KeelKVBackupGap
        expr: time() - keelkv_backup_gap_end_timestamp_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} cannot restore a recent time range."
          runbook_url: "file:///usr/share/doc/keelkv/docs/operators/alerts.md#keelkvbackupgap"
