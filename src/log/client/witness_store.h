// Keeps the WitnessRecords of one data node. Shared memory has each change at once, and outlives
// the process. The disk follows through write_file(), so no session ever blocks on it.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "log/client/witness_record.h"
#include "log/storage/file_system.h"

namespace keelkv::log {

// Holds one record. All zeros is a free slot.
struct alignas(64) WitnessSlot {
  std::atomic<std::uint64_t> commit_epoch = 0;
  std::atomic<std::uint64_t> commit_lsn = 0;
  std::uint64_t checksum = 0;  // It covers the first `byte_count` of `bytes`.
  std::uint64_t byte_count = 0;
  std::array<char, 992> bytes{};  // This is the encoded record, whose `commit` is ignored.

  // If the process ends between the two stores, a rising position is still a lower bound.
  void store_commit(Position commit) {
    commit_lsn.store(std::uint64_t{commit.lsn}, std::memory_order_relaxed);
    commit_epoch.store(std::uint64_t{commit.epoch}, std::memory_order_release);
  }

  Position load_commit() const {
    return {commit_epoch.load(std::memory_order_acquire),
            commit_lsn.load(std::memory_order_relaxed)};
  }
};

struct WitnessMemory {
  std::uint64_t file_sequence = 0;  // No file of this node has a higher WitnessFile::sequence.
  std::array<WitnessSlot, 512> slots{};
};

// Thread-safe, but only one thread may call write_file().
class WitnessStore {
 public:
  static constexpr Duration kWriteInterval = 1s;

  // Loads the records of earlier processes. `file_system` is null if the node has no usable
  // directory.
  WitnessStore(std::string node_name, WitnessMemory& memory, FileSystem* file_system);

  // A journal serves all shards of a log node, so each sync mark in the result is the highest that
  // any record has for that incarnation, except from before a later forced recovery.
  std::optional<WitnessRecord> find_record(ShardId shard_id) const;

  // Returns the record's slot, which the caller may use until release_record(). Returns null, and
  // forgets the shard, if every slot is in use or the record does not fit into one.
  WitnessSlot* store_record(const WitnessRecord& record);
  // The record stays until its slot is needed.
  void release_record(ShardId shard_id);

  // Writes the records if they have changed. Call it every kWriteInterval.
  void write_file();

 private:
  struct Entry {
    WitnessRecord record;
    WitnessSlot* slot = nullptr;
    bool is_in_use = false;
  };

  std::optional<WitnessFile> read_file();
  Entry* place_record(const WitnessRecord& record);
  WitnessSlot* allocate_slot();
  Status write_copies(std::string_view bytes);

  const std::string node_name_;
  WitnessMemory& memory_;
  FileSystem* const file_system_;

  mutable std::mutex mutex_;
  std::map<ShardId, Entry> entries_;

  // Only write_file() uses these after the constructor.
  std::string written_bytes_;  // This is the last WitnessFile that was written, without a sequence.
  bool has_write_failed_ = false;
};

}  // namespace keelkv::log
