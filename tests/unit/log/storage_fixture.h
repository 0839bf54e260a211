// A DiskStorage with tiny limits on a simulated disk.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "log/storage/disk_storage.h"
#include "support/simulated_disk.h"

namespace keelkv::log {

inline std::string make_entry(Epoch epoch, Lsn first_lsn, std::size_t record_bytes,
                              std::size_t record_count = 1) {
  const std::string record(record_bytes, static_cast<char>('a' + first_lsn % 26));
  return encode_entry(epoch, first_lsn, /*timestamp=*/0,
                      std::vector<std::string_view>(record_count, record));
}

struct StorageFixture {
  explicit StorageFixture(std::uint64_t seed = 1) : disk(seed) {
    options.owner = "cluster/node";
    options.seed = seed << 20;
    options.journal_bytes = 64 * kKiB;
    options.tail_cache_bytes = 4 * kKiB;
    options.segment_bytes = 8 * kKiB;
    options.chunk_bytes = kBlockBytes;
    options.handle_corruption = [this](ShardId, std::uint64_t file_id, const Error&) {
      reported_file_id = file_id;
    };
    options.handle_failure = [this](const Error&) { has_failed = true; };
  }

  Status try_start() {
    ++options.seed;
    has_failed = false;
    KEELKV_ASSIGN_OR_RETURN(storage, DiskStorage::open(disk, executor, *proof, options));
    return {};
  }

  StartKind start() {
    const Status status = try_start();
    KEELKV_CHECK(status.has_value(), "{}", status.error().message);
    return storage->get_start_kind();
  }

  void kill_process() {
    executor.clear();
    storage.reset();
    disk.clear_failure();
  }

  void lose_power() {
    kill_process();
    disk.lose_power();
    proof = std::make_unique<RestartProof>();
  }

  void sync() {
    storage->flush();
    executor.run_until_idle();
  }

  void tick(int count = 1) {
    for (int index = 0; index < count; ++index) {
      storage->tick();
      sync();
    }
  }

  // Appends and syncs `count` entries of one record each, and returns their bytes.
  std::string append_entries(ShardId shard, Epoch epoch, int count,
                             std::size_t record_bytes = 500) {
    DiskLog* log = storage->find_log(shard);
    if (log == nullptr) log = &storage->create_log(shard, "state");
    std::string entries;
    for (int index = 0; index < count; ++index) {
      const std::string entry = make_entry(epoch, log->get_end().lsn + 1, record_bytes);
      log->append(*parse_entry(entry));
      entries += entry;
      sync();
    }
    return entries;
  }

  Result<std::string> read(ShardId shard, Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes) {
    std::optional<Result<std::string>> result;
    storage->find_log(shard)->read(first_lsn, last_lsn, max_bytes,
                                   [&](Result<std::string> bytes) { result = std::move(bytes); });
    while (!result) executor.run_job(DiskQueue::kRead)();
    return *std::move(result);
  }

  Result<std::string> read_all(ShardId shard) {
    const DiskLog& log = *storage->find_log(shard);
    std::string entries;
    for (Lsn lsn = log.get_start().lsn + 1; lsn <= log.get_end().lsn;) {
      KEELKV_ASSIGN_OR_RETURN(const std::string bytes, read(shard, lsn, log.get_end().lsn, 3000));
      for (std::string_view rest = bytes; !rest.empty();) {
        lsn = take_verified_entry(rest).value().get_last_lsn() + 1;
      }
      entries += bytes;
    }
    return entries;
  }

  std::vector<std::string> list_files(std::string_view prefix) {
    std::vector<std::string> names = disk.list_files().value();
    std::erase_if(names, [prefix](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }

  SimulatedFileSystem disk;
  SimulatedDiskExecutor executor;
  std::unique_ptr<RestartProof> proof = std::make_unique<RestartProof>();
  StorageOptions options;
  std::unique_ptr<DiskStorage> storage;
  std::optional<std::uint64_t> reported_file_id;
  bool has_failed = false;
};

}  // namespace keelkv::log
