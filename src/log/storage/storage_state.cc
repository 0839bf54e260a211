#include "log/storage/storage_state.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"

namespace keelkv::log {

StorageState::StorageState(const StorageOptions& options, Manifest manifest)
    : context_{.options = options, .random = std::mt19937_64(options.seed)},
      identity_(std::move(manifest.identity)),
      cluster_version_(manifest.cluster_version),
      cluster_id_(std::move(manifest.cluster_id)),
      predates_cluster_ids_(!manifest.tracks_cluster_id && cluster_id_.empty()),
      max_lease_duration_(std::max(manifest.max_lease_duration, options.lease_duration)) {
  for (LogManifest& log : manifest.logs) {
    const ShardId shard = log.shard;
    logs_[shard] = std::make_unique<LogContents>(context_, std::move(log));
  }
  for (auto& [id, log] : manifest.quarantined_logs) {
    quarantined_logs_[id] = std::make_unique<LogContents>(context_, std::move(log));
  }
}

std::vector<const LogContents*> StorageState::list_all_logs() const {
  std::vector<const LogContents*> logs;
  logs.reserve(logs_.size() + quarantined_logs_.size());
  for (const auto& [shard, log] : logs_) logs.push_back(log.get());
  for (const auto& [id, log] : quarantined_logs_) logs.push_back(log.get());
  return logs;
}

void StorageState::apply_mutation(const Mutation& mutation, std::string_view body) {
  const auto get_log = [&]() -> LogContents& {
    const auto found = logs_.find(mutation.shard);
    KEELKV_CHECK(found != logs_.end(), "shard {} has no log", mutation.shard);
    return *found->second;
  };
  const auto append_entry = [&](Lsn commit_hint) {
    LogContents& log = get_log();
    log.raise_commit_hint(commit_hint);
    log.append(parse_entry(body).value());
  };
  std::visit(
      Overloaded{
          [&](const AppendEntry& change) { append_entry(change.commit_hint); },
          [&](const AppendStoredEntry& change) { append_entry(change.commit_hint); },
          [&](const WriteState&) {
            std::unique_ptr<LogContents>& log = logs_[mutation.shard];
            if (!log) {
              log = std::make_unique<LogContents>(context_, LogManifest{mutation.shard});
            }
            log->set_state(body);
          },
          [&](const TruncateEntries& change) { get_log().truncate_after(change.last_lsn); },
          [&](const TrimEntries& change) { get_log().trim(change.start); },
          [&](const ResetEntries& change) { get_log().reset(change.start); },
          [&](const ReplaceSnapshot& change) { get_log().replace_snapshot(change.snapshot); },
          [&](const RemoveLog&) {
            get_log().discard_all();
            logs_.erase(mutation.shard);
          },
          [&](const RaiseCommitHint& change) { get_log().raise_commit_hint(change.commit_hint); },
          [&](const QuarantineLog& change) {
            get_log().discard_through(change.common_lsn);
            quarantined_logs_[change.id] = std::move(logs_.extract(mutation.shard).mapped());
          },
          [&](const RemoveQuarantinedLog& change) {
            quarantined_logs_.at(change.id)->discard_all();
            quarantined_logs_.erase(change.id);
          },
          [&](const AppendSegment& change) { get_log().append_segment(change); },
          [&](const ClearDamage&) { identity_.is_damaged = false; },
      },
      mutation.change);
}

std::vector<SegmentWrite> StorageState::prepare_segment_writes(bool is_checkpoint) {
  std::vector<SegmentWrite> writes;
  const auto add_writes = [&](LogContents& log) {
    if (is_checkpoint) log.get_tail().seal_chunk();
    for (const std::shared_ptr<Chunk>& chunk : log.get_tail().list_sealed_chunks()) {
      writes.push_back(make_segment_write(log.get_manifest().shard, chunk));
    }
  };
  for (const auto& [shard, log] : logs_) add_writes(*log);
  for (const auto& [id, log] : quarantined_logs_) add_writes(*log);
  return writes;
}

std::vector<LogManifest> StorageState::begin_checkpoint() {
  std::vector<LogManifest> manifests;
  manifests.reserve(logs_.size());
  for (const auto& [shard, log] : logs_) {
    log->pad_last_segment();
    manifests.push_back(log->get_manifest());
  }
  return manifests;
}

std::map<QuarantineId, LogManifest> StorageState::copy_quarantined_manifests() const {
  std::map<QuarantineId, LogManifest> manifests;
  for (const auto& [id, log] : quarantined_logs_) manifests[id] = log->get_manifest();
  return manifests;
}

void StorageState::complete_segment_writes(const std::vector<SegmentWrite>& writes) {
  for (const SegmentWrite& write : writes) write.chunk->state = ChunkState::kWritten;
  for (const auto& [id, log] : quarantined_logs_) {
    while (log->get_tail().can_evict()) log->get_tail().evict_oldest_chunk();
  }

  // Evicting from the largest cache keeps one busy log from displacing the others' tails.
  std::uint64_t cached_bytes = get_cached_bytes();
  if (cached_bytes <= context_.options.tail_cache_bytes) return;
  std::vector<TailCache*> heap;
  heap.reserve(logs_.size());
  for (const auto& [shard, log] : logs_) heap.push_back(&log->get_tail());
  std::ranges::make_heap(heap, {}, &TailCache::get_memory_bytes);
  while (cached_bytes > context_.options.tail_cache_bytes && !heap.empty()) {
    std::ranges::pop_heap(heap, {}, &TailCache::get_memory_bytes);
    TailCache& tail = *heap.back();
    if (!tail.can_evict()) {
      heap.pop_back();
      continue;
    }
    cached_bytes -= tail.get_memory_bytes();
    tail.evict_oldest_chunk();
    cached_bytes += tail.get_memory_bytes();
    std::ranges::push_heap(heap, {}, &TailCache::get_memory_bytes);
  }
}

std::uint64_t StorageState::get_cached_bytes() const {
  std::uint64_t total = 0;
  for (const auto& [shard, log] : logs_) total += log->get_tail().get_memory_bytes();
  return total;
}

std::uint64_t StorageState::count_referenced_bytes() const {
  std::uint64_t total = 0;
  for (const LogContents* log : list_all_logs()) {
    total += log->get_size_bytes();
    if (const SnapshotHandle& snapshot = log->get_snapshot()) {
      total += snapshot->section_bytes + snapshot->index_bytes;
    }
  }
  return total;
}

std::uint64_t StorageState::estimate_snapshot_headroom(std::uint64_t disk_bytes) const {
  // A snapshot grows by at most the log's size, and a long log mostly overwrites itself.
  const std::uint64_t max_growth_bytes = disk_bytes / 10;
  std::uint64_t headroom = 0;
  for (const auto& [shard, log] : logs_) {
    const std::uint64_t old_bytes = log->get_snapshot() ? log->get_snapshot()->section_bytes : 0;
    const std::uint64_t new_bytes = log->estimate_bytes_after_snapshot();
    // If the entries are all new data, a snapshot must still fit once half of the data is deleted.
    // The part above a half is for the writes in flight and the records of the deletions.
    const std::uint64_t min_bytes = (old_bytes + new_bytes) / 3 * 2;
    headroom = std::max({headroom, old_bytes + std::min(new_bytes, max_growth_bytes), min_bytes});
  }
  return headroom;
}

}  // namespace keelkv::log
