#include "log/storage/large_entry_writer.h"

#include "base/check.h"
#include "base/injection.h"

namespace keelkv::log {
namespace {

// A journal write waits in the disk's queue behind at most one such request of each job.
constexpr std::size_t kMaxRequestBytes = 512 * kKiB;

Status write_durably(FileSystem& file_system, const std::vector<SegmentWrite>& writes,
                     bool should_sync_directory) {
  for (auto write = writes.begin(); write != writes.end();) {
    const std::string& name = write->file_name;
    KEELKV_ASSIGN_OR_RETURN(const auto file,
                            file_system.open_file(name, {.create = true, .direct = true}));
    for (; write != writes.end() && write->file_name == name; ++write) {
      for (std::size_t offset = 0; offset < write->bytes.size(); offset += kMaxRequestBytes) {
        KEELKV_RETURN_IF_ERROR(file->write(write->file_offset + offset,
                                           write->bytes.substr(offset, kMaxRequestBytes)));
      }
    }
    if (reach_injection_point("bug_skip_large_entry_sync")) continue;
    KEELKV_RETURN_IF_ERROR(make_fatal(file->sync()));
  }
  if (!should_sync_directory || reach_injection_point("bug_skip_large_entry_directory_sync")) {
    return {};
  }
  return make_fatal(file_system.sync_directory());
}

}  // namespace

void LargeEntryWriter::write_entry(ShardId shard, DeferredAppend append) {
  Chunk& chunk = *append.chunk;
  KEELKV_CHECK(chunk.state == ChunkState::kSealed && chunk.size == append.bytes.size(),
               "the entry at lsn {} of shard {} has no chunk of its own", append.first_lsn, shard);
  chunk.state = ChunkState::kClaimed;
  // The additional block stands for the padding before the entry.
  written_bytes_ += round_up_to_block(chunk.size) + kBlockBytes;
  const auto [queue, is_new] = queues_.try_emplace(shard);
  queue->second.waiting_writes.push_back(make_segment_write(shard, append.chunk));
  queue->second.appends.push_back(std::move(append));
  if (is_new) start_job(shard, queue->second);
}

void LargeEntryWriter::defer_append(ShardId shard, DeferredAppend append) {
  queues_.at(shard).appends.push_back(std::move(append));
}

void LargeEntryWriter::journal_deferred_appends(ShardId shard) {
  const auto queue = queues_.find(shard);
  if (queue == queues_.end()) return;
  while (!queue->second.appends.empty()) journal_first_append(shard, queue->second);
}

std::optional<Lsn> LargeEntryWriter::find_first_deferred_lsn(ShardId shard) const {
  const auto queue = queues_.find(shard);
  if (queue == queues_.end() || queue->second.appends.empty()) return std::nullopt;
  return queue->second.appends.front().first_lsn;
}

void LargeEntryWriter::start_job(ShardId shard, Queue& queue) {
  const bool should_sync_directory =
      queue.waiting_writes.back().chunk->file_id != durable_file_ids_[shard];
  executor_.submit(
      DiskQueue::kLargeEntry, [this, &file_system = file_system_, shard, should_sync_directory,
                               writes = std::exchange(queue.waiting_writes, {})]() mutable {
        Status status = write_durably(file_system, writes, should_sync_directory);
        return [this, shard, writes = std::move(writes), status = std::move(status)]() mutable {
          complete_job(shard, writes, std::move(status));
        };
      });
}

void LargeEntryWriter::complete_job(ShardId shard, const std::vector<SegmentWrite>& writes,
                                    Status status) {
  if (!status && status.error().code != ErrorCode::kNoSpace) return callback_(std::move(status));
  // On a full disk, the entries pass through the journal and writeback instead.
  for (const SegmentWrite& write : writes) {
    write.chunk->state = status ? ChunkState::kSynced : ChunkState::kSealed;
  }
  if (status) durable_file_ids_[shard] = writes.back().chunk->file_id;

  Queue& queue = queues_.at(shard);
  while (!queue.appends.empty() && queue.appends.front().chunk->state != ChunkState::kClaimed) {
    journal_first_append(shard, queue);
  }
  if (queue.waiting_writes.empty()) {
    KEELKV_CHECK(queue.appends.empty(), "shard {} has deferred appends but no write", shard);
    queues_.erase(shard);
  } else {
    start_job(shard, queue);
  }
  callback_({});
}

void LargeEntryWriter::journal_first_append(ShardId shard, Queue& queue) {
  const DeferredAppend& append = queue.appends.front();
  const Chunk& chunk = *append.chunk;
  if (chunk.state == ChunkState::kSynced) {
    reach_injection_point("large_entry_bypassed_journal");
    journal_.append_mutation(
        {shard, AppendStoredEntry{append.commit_hint, chunk.file_id, chunk.file_offset}}, {});
  } else {
    journal_.append_mutation({shard, AppendEntry{append.commit_hint}}, append.bytes);
  }
  queue.appends.pop_front();
}

}  // namespace keelkv::log
