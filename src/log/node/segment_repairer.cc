#include "log/node/segment_repairer.h"

#include <thread>

#include "base/injection.h"
#include "base/logging.h"
#include "base/random.h"
#include "log/snapshot/bulk_client.h"

namespace keelkv::log {
namespace {

constexpr Duration kRetryInterval = 500ms;

// Collects a log's entries from this node and its peers, trying the next source when one fails.
class EntryCollector {
 public:
  EntryCollector(NodeResources& resources, const LogManifest& log, const LogOverview& overview)
      : resources_(resources),
        log_(log),
        peers_(overview.peers),
        cluster_id_(overview.extent.cluster_id) {}

  Result<std::string> collect_entries(Lsn first_lsn, Lsn last_lsn) {
    std::string entries;
    std::string failures;
    std::size_t denial_count = 0;
    for (std::size_t failure_count = 0; first_lsn <= last_lsn;) {
      const Status status = read_from_source(first_lsn, last_lsn, entries);
      if (status) {
        failure_count = denial_count = 0;
        failures.clear();
        continue;
      }
      failures.append("; ").append(status.error().message);
      denial_count += is_denial(status.error());
      if (++failure_count > peers_.size()) {
        if (denial_count == failure_count) lost_lsn_ = first_lsn;
        return make_error(ErrorCode::kUnavailable, "no member has lsn {}{}", first_lsn, failures);
      }
      select_next_source();
    }
    return entries;
  }

  // Returns the LSN at which collect_entries() has failed, if every member has answered.
  std::optional<Lsn> get_lost_lsn() const { return lost_lsn_; }

 private:
  static bool is_denial(const Error& error) {
    return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kInvalidArgument ||
           error.code == ErrorCode::kCorruption;
  }

  // The source after the last peer is this node.
  void select_next_source() {
    source_index_ = (source_index_ + 1) % (peers_.size() + 1);
    client_.reset();
  }

  Result<std::string> request_entries(Lsn first_lsn, Lsn last_lsn) {
    const ReadEntries request{
        log_.shard, {log_.get_epoch_at(first_lsn - 1), first_lsn - 1}, last_lsn};
    if (source_index_ == peers_.size()) return resources_.catalog.read_entries(request);
    if (!client_) {
      client_.emplace(resources_.context, peers_[source_index_]);
      // This also detects an unreachable site quickly.
      KEELKV_ASSIGN_OR_RETURN(const std::vector<LogExtent> logs, client_->call(ListLogs{}));
      if (!logs.empty() && are_different_clusters(logs.front().cluster_id, cluster_id_)) {
        return make_error(ErrorCode::kUnavailable, "{:?} belongs to another cluster",
                          peers_[source_index_].node);
      }
    }
    return client_->call(request, BulkClient::kTransferTimeout);
  }

  // Appends at least one entry to `output` and advances `next_lsn`.
  Status read_from_source(Lsn& next_lsn, Lsn last_lsn, std::string& output) {
    KEELKV_ASSIGN_OR_RETURN(const std::string bytes, request_entries(next_lsn, last_lsn));
    std::string_view remaining = bytes;
    do {
      // An entry with the same LSN and epoch is the same entry.
      const std::optional<EntryView> entry = take_verified_entry(remaining);
      if (!entry || entry->header.first_lsn != next_lsn || entry->get_last_lsn() > last_lsn ||
          entry->header.epoch != log_.get_epoch_at(next_lsn)) {
        return make_error(ErrorCode::kNotFound, "a member has another entry at lsn {}", next_lsn);
      }
      output.append(entry->bytes);
      next_lsn = entry->get_last_lsn() + 1;
    } while (!remaining.empty());
    return {};
  }

  NodeResources& resources_;
  const LogManifest& log_;
  std::vector<io::PeerAddress> peers_;
  std::string cluster_id_;
  std::size_t source_index_ = 0;
  std::optional<BulkClient> client_;
  std::optional<Lsn> lost_lsn_;
};

Status write_file(FileSystem& file_system, const std::string& name, std::string_view bytes) {
  KEELKV_ASSIGN_OR_RETURN(const auto file, file_system.open_file(name, {.create = true}));
  KEELKV_RETURN_IF_ERROR(file->write(0, bytes));
  KEELKV_RETURN_IF_ERROR(file->sync());
  return file_system.sync_directory();
}

}  // namespace

void SegmentRepairer::run() {
  while (true) {
    std::this_thread::sleep_for(kRetryInterval);
    for (const auto& [shard, file_id] : damaged_segments_.copy_values()) {
      if (const Status status = repair_segment(shard, file_id)) {
        damaged_segments_.erase({shard, file_id});
      } else {
        log_warning("cannot repair {} yet: {}", get_segment_file_name(shard, file_id),
                    status.error().message);
      }
    }
  }
}

void SegmentRepairer::report_damage(ShardId shard, std::uint64_t file_id, const Error& error) {
  if (damaged_segments_.insert_if_absent({shard, file_id})) {
    log_warning("shard {}: a segment is damaged: {}", shard, error.message);
  }
}

Status SegmentRepairer::repair_segment(ShardId shard, std::uint64_t file_id) {
  const Result<LogDescription> log = resources_.catalog.describe_log(shard);
  if (!log) return {};
  const std::vector<SegmentDescriptor>& segments = log->manifest.segments;
  const auto segment = std::ranges::find(segments, file_id, &SegmentDescriptor::file_id);
  if (segment == segments.end()) return {};
  if (segment + 1 == segments.end() && !log->is_last_segment_sealed) {
    KEELKV_RETURN_IF_ERROR(resources_.catalog.seal_last_segment(shard));
    return repair_segment(shard, file_id);
  }

  SegmentDescriptor replacement{
      .file_id = generate_random_integer(),
      .first_lsn = std::max(segment->first_lsn, log->manifest.start.lsn + 1),
      .last_lsn = segment->last_lsn};
  KEELKV_ASSIGN_OR_RETURN(const LogOverview overview, resources_.catalog.get_overview(shard));
  EntryCollector collector(resources_, log->manifest, overview);
  const Result<std::string> entries =
      collector.collect_entries(replacement.first_lsn, replacement.last_lsn);
  if (const std::optional<Lsn> lsn = collector.get_lost_lsn();
      lsn && resources_.catalog.discard_unreadable_entries(shard, *lsn, log->manifest.end)) {
    log_warning(
        "shard {}: discarded the entries from lsn {} to {}, because no member can read the first; "
        "the log will be repaired from the other sites",
        shard, *lsn, log->manifest.end.lsn);
    return repair_segment(shard, file_id);
  }
  if (!entries) return std::unexpected(entries.error());
  replacement.size_bytes = entries->size();

  const std::string name = get_segment_file_name(shard, replacement.file_id);
  Status status = write_file(resources_.file_system, name, *entries);
  reach_injection_point("segment_replacement_written");
  if (status) status = resources_.catalog.replace_segment(shard, file_id, replacement);
  if (!status) {
    resources_.catalog.discard_file(name);
    return status;
  }
  ++resources_.counters.repaired_segment_count;
  log_info("shard {}: repaired the entries from lsn {} to {}", shard, replacement.first_lsn,
           replacement.last_lsn);
  return {};
}

}  // namespace keelkv::log
