// This file defines the background halves of taking and loading a snapshot. Each runs on a detached
// thread, because a transfer can block for a minute, and the worker polls it. Destroying the object
// cancels it.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/memory_budget.h"
#include "io/peer_channel.h"
#include "log/protocol/entry.h"
#include "log/snapshot/snapshot_index.h"
#include "shard/outcome_table.h"
#include "store/database.h"
#include "store/snapshot/section_builder.h"
#include "store/snapshot/snapshot_digests.h"

namespace keelkv::server {

// Limits the transfers that run at once in a process. Thread-safe.
class TransferLimiter {
 public:
  // Counts as a running transfer while a copy of it exists.
  using Permit = std::shared_ptr<void>;

  // Returns null if `max_count` or more transfers are running.
  Permit try_acquire(std::size_t max_count);
  bool is_in_use() const { return *count_ > 0; }

 private:
  std::shared_ptr<std::atomic<std::size_t>> count_ = std::make_shared<std::atomic<std::size_t>>();
};

struct TransferOptions {
  io::PeerContext peer_context;
  std::vector<io::PeerAddress> members;
  ShardId shard_id = 0;
  std::uint64_t max_memory_bytes = UINT64_MAX;
  // It is held until the thread ends.
  TransferLimiter::Permit permit;
};

// Verifies, compresses and uploads sections.
class SnapshotUploader {
 public:
  explicit SnapshotUploader(TransferOptions options);
  SnapshotUploader(const SnapshotUploader&) = delete;
  SnapshotUploader& operator=(const SnapshotUploader&) = delete;
  ~SnapshotUploader();

  void add_section(store::SnapshotSection section);
  // Returns the size of the sections that have not been uploaded yet.
  std::size_t get_queued_bytes() const;

  // Call this after the last section. It publishes the snapshot and trims the log, if the sections
  // have `digests`.
  void publish(log::Position position, UnixMilliseconds timestamp,
               const store::SnapshotDigests& digests);

  // Returns the uploaded size in bytes once the snapshot is published, or the error.
  std::optional<Result<std::uint64_t>> poll() const;

 private:
  class SharedState;
  std::shared_ptr<SharedState> state_;
};

// Runs compute_log_digest().
class LogDigestTask {
 public:
  LogDigestTask(TransferOptions options, log::Position position, std::uint64_t expected_bytes,
                MemoryBudget* budget);
  LogDigestTask(const LogDigestTask&) = delete;
  LogDigestTask& operator=(const LogDigestTask&) = delete;
  ~LogDigestTask();

  std::optional<Result<std::uint64_t>> poll() const;

 private:
  struct SharedState;
  std::shared_ptr<SharedState> state_;
};

struct LoadedSnapshot {
  std::unique_ptr<store::Database> database;
  log::SnapshotDescription description;
  std::unique_ptr<shard::OutcomeTable> outcomes;  // It may be null.
};

// Downloads and loads the newest snapshot at or above `min_lsn`.
class SnapshotLoader {
 public:
  SnapshotLoader(TransferOptions options, Lsn min_lsn, std::size_t thread_count);
  SnapshotLoader(const SnapshotLoader&) = delete;
  SnapshotLoader& operator=(const SnapshotLoader&) = delete;
  ~SnapshotLoader();

  std::uint32_t get_percent() const;
  // Returns the result once.
  std::optional<Result<LoadedSnapshot>> poll();

 private:
  struct SharedState;
  std::shared_ptr<SharedState> state_;
};

}  // namespace keelkv::server
