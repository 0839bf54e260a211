#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/clock.h"
#include "base/result.h"
#include "base/types.h"

namespace keelkv::log {

struct StorageOptions {
  // It is stored in the manifest. A directory that has another owner is refused.
  std::string owner;

  // Incarnations, salts and file names derive from the seed, so it must differ on every start.
  std::uint64_t seed = 0;

  Duration lease_duration{};  // This run grants no longer lease.

  // This is a multiple of kBlockBytes. Also bounds the entries that are not in segment files yet.
  std::uint64_t journal_bytes = 256 * kMiB;
  std::uint64_t tail_cache_bytes = 256 * kMiB;
  std::uint64_t segment_bytes = 16 * kMiB;
  std::size_t chunk_bytes = 128 * kKiB;
  // An entry of this size or more bypasses the journal. See LargeEntryWriter.
  std::size_t large_entry_bytes = 128 * kKiB;
  // So does an entry whose mean record has `large_record_bytes`, but only once the journal has
  // `busy_journal_bytes` to sync.
  std::size_t large_record_bytes = 48 * kKiB;
  std::size_t busy_journal_bytes = 512 * kKiB;
  std::size_t max_concurrent_syncs = 1;
  // Writeback uses this many threads for a large backlog. More than one need a real file system.
  std::size_t max_writeback_thread_count = 1;

  // Deletes a file that is no longer needed, now or later; the next start deletes it otherwise. The
  // default blocks, which suits only a simulated disk.
  std::function<void(std::string name)> delete_file;

  // It is called after the synced sequence or a log's sequenced LSN has advanced.
  std::function<void()> handle_sync = [] {};

  // It is called when a read finds a damaged segment.
  std::function<void(ShardId, std::uint64_t file_id, const Error&)> handle_corruption =
      [](ShardId, std::uint64_t, const Error&) {};

  // It is called after a failed write or sync. Nothing becomes durable afterwards, so the node must
  // stop.
  std::function<void(const Error&)> handle_failure = [](const Error&) {};
};

}  // namespace keelkv::log
