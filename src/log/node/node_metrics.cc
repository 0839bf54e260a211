#include "log/node/node_metrics.h"

#include "base/release.h"
#include "io/prometheus.h"
#include "io/tls.h"

namespace keelkv::log {
namespace {

void add_storage_metrics(io::MetricSet& metrics, const MetricSources& sources) {
  const StorageStatistics statistics = sources.storage.get_statistics();
  metrics.add_gauge("keelkv_log_start_info", "How the disk was classified at startup.", 1,
                    {{"kind", std::string(get_start_kind_name(sources.storage.get_start_kind()))}});
  metrics.add_gauge("keelkv_log_disk_capacity_bytes", "Size of the disk, or max_disk_size.",
                    statistics.space.total_bytes);
  metrics.add_gauge("keelkv_log_disk_free_bytes", "Free disk space.", statistics.space.free_bytes);
  metrics.add_gauge("keelkv_log_disk_headroom_bytes", "Free space kept for the next snapshot.",
                    statistics.headroom_bytes);
  metrics.add_gauge("keelkv_log_disk_full", "1 while appends are refused for lack of space.",
                    statistics.is_disk_full);
  metrics.add_gauge("keelkv_log_damaged_files", "Segments and snapshots that wait for repair.",
                    sources.status.damaged_file_count);
  metrics.add_gauge("keelkv_log_quarantined_logs", "Kept logs with writes that their shards lost.",
                    sources.status.quarantined_log_count);
  metrics.add_gauge("keelkv_log_tail_cache_bytes", "Memory of the cached entries.",
                    statistics.cached_bytes);
  metrics.add_gauge("keelkv_log_journal_used_bytes", "Journal bytes since the last checkpoint.",
                    statistics.journal_used_bytes);
  metrics.add_counter("keelkv_log_journal_written_bytes_total", "Journal bytes, with padding.",
                      statistics.journal_written_bytes);
  metrics.add_counter("keelkv_log_checkpoints_total", "Checkpoints started.",
                      statistics.checkpoint_count);
  metrics.add_latency_histogram("keelkv_log_sync_seconds", "Time to write and sync the journal.",
                                sources.sync_latency);
}

void add_protocol_metrics(io::MetricSet& metrics, const LogServiceCounters& counters) {
  metrics.add_counter("keelkv_log_appended_entries_total", "Entries appended.",
                      counters.appended_entry_count);
  metrics.add_counter("keelkv_log_appended_bytes_total", "Bytes of the entries appended.",
                      counters.appended_bytes);
  metrics.add_counter("keelkv_log_rejected_appends_total", "Appends rejected.",
                      counters.rejected_append_count);
  metrics.add_counter("keelkv_log_promises_total", "Epochs promised.", counters.promise_count);
  metrics.add_counter("keelkv_log_confirmations_total", "Confirmation requests answered.",
                      counters.confirmation_count);
  metrics.add_counter("keelkv_log_quorum_rounds_total", "Quorum rounds answered.",
                      counters.quorum_round_count);
  metrics.add_counter("keelkv_log_revoked_leases_total", "Leases revoked by a closed connection.",
                      counters.revoked_lease_count);
  metrics.add_counter("keelkv_log_feed_bytes_total", "Bytes sent to replicas.",
                      counters.feed_bytes);
  metrics.add_counter("keelkv_log_catch_up_bytes_total", "Bytes read from other members.",
                      counters.catch_up_bytes);
  metrics.add_counter("keelkv_log_malformed_messages_total", "Messages that did not decode.",
                      counters.malformed_message_count);
  metrics.add_counter("keelkv_log_reverts_total", "Times that this machine was found reverted.",
                      counters.revert_count);
}

void add_background_metrics(io::MetricSet& metrics, const BackgroundCounters& counters) {
  metrics.add_counter("keelkv_log_snapshot_written_bytes_total", "Snapshot bytes received.",
                      counters.snapshot_written_bytes);
  metrics.add_counter("keelkv_log_snapshot_read_bytes_total", "Snapshot bytes served.",
                      counters.snapshot_read_bytes);
  metrics.add_counter("keelkv_log_stored_snapshots_total", "Snapshots stored.",
                      counters.stored_snapshot_count);
  metrics.add_counter("keelkv_log_copied_snapshots_total", "Snapshots copied from other members.",
                      counters.copied_snapshot_count);
  metrics.add_counter("keelkv_log_copied_segments_total", "Segments copied from other members.",
                      counters.copied_segment_count);
  metrics.add_counter("keelkv_log_repaired_segments_total", "Damaged segments rebuilt.",
                      counters.repaired_segment_count);
  metrics.add_counter("keelkv_log_scrubbed_bytes_total", "Bytes verified in the background.",
                      counters.scrubbed_bytes);
}

void add_hold_metrics(io::MetricSet& metrics, const LogNodeStatus& status) {
  std::vector<ArchiveHold> holds;
  // A node without logs has no peer that would tell it of a retirement.
  if (!status.shards.empty()) holds = find_active_holds(status.archive_holds);
  metrics.add_gauge("keelkv_log_idle_archive_holds", "Holds of archives without a running backup.",
                    std::ranges::count(holds, false, &ArchiveHold::is_backup_running));
  for (const ArchiveHold& hold : holds) {
    metrics.add_gauge("keelkv_log_archive_hold_idle_seconds",
                      "Time since the backup of an archive has renewed its hold.",
                      to_seconds(1ms * hold.idle_ms),
                      {{"archive", fmt::format("{:016x}", hold.archive_id)}});
  }
}

void add_log_metrics(io::MetricSet& metrics, ShardId shard, const StoredLog& log, bool is_voting) {
  const io::MetricSet::Labels labels = {
      {"shard", shard == kSystemShardId ? "system" : std::to_string(shard)}};
  metrics.add_gauge("keelkv_log_voting", "0 while this copy of the log is recovering.", is_voting,
                    labels);
  metrics.add_gauge("keelkv_log_last_lsn", "Last stored record.", log.get_end().lsn, labels);
  metrics.add_gauge("keelkv_log_trim_lsn", "Last trimmed record.", log.get_start().lsn, labels);
  metrics.add_gauge("keelkv_log_snapshot_lsn", "Last record in the snapshot.",
                    log.get_snapshot_position().lsn, labels);
  metrics.add_gauge("keelkv_log_size_bytes", "Size of the segments.", log.get_size_bytes(), labels);
}

}  // namespace

std::string render_metrics(const MetricSources& sources) {
  io::MetricSet metrics;
  metrics.add_gauge("keelkv_log_node_info", "Identity of this log node.", 1,
                    {{"node", sources.node_name},
                     {"site", sources.site},
                     {"version", std::string(get_release())}});
  add_storage_metrics(metrics, sources);
  add_protocol_metrics(metrics, sources.service.get_counters());
  add_background_metrics(metrics, sources.counters);
  io::add_certificate_metric(metrics, sources.status.certificate_expiry_time);
  add_hold_metrics(metrics, sources.status);
  for (const ShardId shard : sources.status.shards) {
    add_log_metrics(metrics, shard, *sources.storage.find_log(shard),
                    sources.service.is_voting(shard));
  }
  return metrics.render_text();
}

}  // namespace keelkv::log
