#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "io/peer_channel.h"
#include "log/node/log_catalog.h"

namespace keelkv::log {

struct BackgroundCounters {
  std::atomic<std::uint64_t> snapshot_written_bytes = 0;
  std::atomic<std::uint64_t> snapshot_read_bytes = 0;
  std::atomic<std::uint64_t> stored_snapshot_count = 0;
  std::atomic<std::uint64_t> copied_snapshot_count = 0;
  std::atomic<std::uint64_t> copied_segment_count = 0;
  std::atomic<std::uint64_t> repaired_segment_count = 0;
  std::atomic<std::uint64_t> scrubbed_bytes = 0;
};

// A thread-safe multiset.
template <typename Value>
class ConcurrentMultiset {
 public:
  void insert(const Value& value) {
    const std::lock_guard lock(mutex_);
    values_.insert(value);
  }

  // Returns false, and inserts nothing, if `value` is present.
  bool insert_if_absent(const Value& value) {
    const std::lock_guard lock(mutex_);
    if (values_.contains(value)) return false;
    values_.insert(value);
    return true;
  }

  void erase_one(const Value& value) {
    const std::lock_guard lock(mutex_);
    values_.extract(value);
  }

  bool contains(const Value& value) const {
    const std::lock_guard lock(mutex_);
    return values_.contains(value);
  }

  std::vector<Value> copy_values() const {
    const std::lock_guard lock(mutex_);
    return {values_.begin(), values_.end()};
  }

 private:
  mutable std::mutex mutex_;
  std::multiset<Value> values_;
};

// What the background threads of a log node share. Every member is thread-safe.
struct NodeResources {
  const io::PeerContext& context;
  FileSystem& file_system;
  LogCatalog& catalog;
  // Paced views of `file_system`: gently for routine snapshots, faster while a copy is missing.
  std::unique_ptr<FileSystem> snapshot_files;
  std::unique_ptr<FileSystem> rebuild_files;
  ConcurrentMultiset<ShardId> receiving_shards;  // Those of the existing SnapshotReceivers.
  ConcurrentMultiset<std::pair<ShardId, MonotonicTime>> receiver_start_times;
  BackgroundCounters counters;
  std::atomic<bool> is_under_load = false;  // Appends arrive often enough to notice other I/O.
};

}  // namespace keelkv::log
