#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "io/peer_channel.h"
#include "log/node/incoming_snapshots.h"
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

// Represents a thread-safe set.
template <typename Value>
class ConcurrentSet {
 public:
  // Returns false, and inserts nothing, if `value` is present.
  bool insert_if_absent(const Value& value) {
    const std::lock_guard lock(mutex_);
    return values_.insert(value).second;
  }

  void erase(const Value& value) {
    const std::lock_guard lock(mutex_);
    values_.erase(value);
  }

  std::vector<Value> copy_values() const {
    const std::lock_guard lock(mutex_);
    return {values_.begin(), values_.end()};
  }

 private:
  mutable std::mutex mutex_;
  std::set<Value> values_;
};

// Holds what the background threads of a log node share. Every member is thread-safe.
struct NodeResources {
  const io::PeerContext& context;
  FileSystem& file_system;
  LogCatalog& catalog;
  // Paced views of `file_system`: gently for routine snapshots, faster while a copy is missing.
  std::unique_ptr<FileSystem> snapshot_files;
  std::unique_ptr<FileSystem> rebuild_files;
  IncomingSnapshots incoming_snapshots;
  BackgroundCounters counters;
  std::atomic<bool> is_under_load = false;  // Appends arrive often enough to notice other I/O.
};

}  // namespace keelkv::log
