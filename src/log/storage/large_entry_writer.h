#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "log/storage/journal_writer.h"
#include "log/storage/writeback_worker.h"

namespace keelkv::log {

// Writes large entries to their segments instead of the journal, so that they reach the disk once
// and no other log waits for them. Runs on the event loop.
//
// The journal gets a reference to such an entry once it is durable. Until then, the journal records
// of that log's later appends are deferred, so that each log's records stay in order.
class LargeEntryWriter {
 public:
  // Receives the result of each job, after which records may have entered the journal.
  using JobCallback = std::function<void(Status)>;

  // Represents an entry that the log's contents already include.
  struct DeferredAppend {
    Lsn commit_hint = 0;
    Lsn first_lsn = 0;
    std::string_view bytes;
    std::shared_ptr<Chunk> chunk;  // Owns `bytes`.
  };

  LargeEntryWriter(FileSystem& file_system, JournalWriter& journal, DiskExecutor& executor,
                   JobCallback callback)
      : file_system_(file_system),
        journal_(journal),
        executor_(executor),
        callback_(std::move(callback)) {}

  // Precondition: append.chunk is sealed and holds only this entry.
  void write_entry(ShardId shard, DeferredAppend append);

  // Precondition: the log has deferred appends.
  void defer_append(ShardId shard, DeferredAppend append);

  // Copies the log's deferred entries to the journal, so that another mutation can follow them.
  void journal_deferred_appends(ShardId shard);

  std::optional<Lsn> find_first_deferred_lsn(ShardId shard) const;

  // Returns true if no write is in progress and no append is deferred, which a checkpoint requires.
  bool is_idle() const { return queues_.empty(); }

  // Returns the total disk space of the entries that were passed to write_entry().
  std::uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  // A log has a queue exactly while one of its jobs runs.
  struct Queue {
    std::deque<DeferredAppend> appends;
    std::vector<SegmentWrite> waiting_writes;
  };

  void start_job(ShardId shard, Queue& queue);
  void complete_job(ShardId shard, const std::vector<SegmentWrite>& writes, Status status);
  void journal_first_append(ShardId shard, Queue& queue);

  FileSystem& file_system_;
  JournalWriter& journal_;
  DiskExecutor& executor_;
  JobCallback callback_;
  std::map<ShardId, Queue> queues_;
  // For each log, the last segment whose directory entry a job has synced.
  std::map<ShardId, std::uint64_t> durable_file_ids_;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace keelkv::log
