#include "log/storage/writeback_worker.h"

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr const char* kReserveName = "reserve";

// Up to this backlog, one chunk at a time is in the disk's queue, and a journal write waits for no
// more than that. Above it, adjacent chunks are merged for throughput. See journal/log-storage.md.
constexpr std::uint64_t kMaxPacedBacklogBytes = 16 * kMiB;
constexpr std::uint64_t kMaxMergedBytes = 2 * kMiB;

bool is_disk_full(const Status& status) {
  return !status && status.error().code == ErrorCode::kNoSpace;
}

// Returns how many leading `writes` fit into one request, which is at least one.
std::size_t count_mergeable_writes(std::span<const SegmentWrite> writes) {
  std::uint64_t size = writes.front().bytes.size();
  std::size_t count = 1;
  for (const SegmentWrite& write : writes.subspan(1)) {
    if (write.file_offset != writes.front().file_offset + size ||
        write.file_name != writes.front().file_name ||
        size + write.bytes.size() > kMaxMergedBytes) {
      break;
    }
    size += write.bytes.size();
    ++count;
  }
  return count;
}

}  // namespace

SegmentWrite make_segment_write(ShardId shard, const std::shared_ptr<Chunk>& chunk) {
  return {.file_name = get_segment_file_name(shard, chunk->file_id),
          .file_offset = chunk->file_offset,
          .bytes = {chunk->data.get(), round_up_to_block(chunk->size)},
          .chunk = chunk};
}

Result<WritebackOutcome> WritebackWorker::run_job(const WritebackJob& job) {
  Status status = write_job(job);
  if (is_disk_full(status)) {
    reach_injection_point("reserve_file_released");
    KEELKV_RETURN_IF_ERROR(file_system_.remove_file(kReserveName));
    has_reserve_ = false;
    status = write_job(job);
  } else if (status && !has_reserve_) {
    KEELKV_RETURN_IF_ERROR(create_reserve(job.headroom_bytes));
  }
  if (!is_disk_full(status)) KEELKV_RETURN_IF_ERROR(status);
  KEELKV_ASSIGN_OR_RETURN(const DiskSpace space, file_system_.get_space());
  return WritebackOutcome{
      .is_written = status.has_value(), .has_reserve = has_reserve_, .space = space};
}

Status WritebackWorker::write_job(const WritebackJob& job) {
  KEELKV_RETURN_IF_ERROR(write_segments(job.writes));
  return job.manifest ? write_checkpoint(*job.manifest) : Status();
}

Status WritebackWorker::write_segments(const std::vector<SegmentWrite>& writes) {
  std::uint64_t remaining_bytes = 0;
  for (const SegmentWrite& write : writes) remaining_bytes += write.bytes.size();
  for (std::span remaining(writes); !remaining.empty();) {
    const SegmentWrite& first = remaining.front();
    auto file = unsynced_files_.find(first.file_name);
    if (file == unsynced_files_.end()) {
      KEELKV_ASSIGN_OR_RETURN(
          auto opened, file_system_.open_file(first.file_name, {.create = true, .direct = true}));
      file = unsynced_files_.emplace(first.file_name, std::move(opened)).first;
    }
    const std::size_t write_count =
        remaining_bytes > kMaxPacedBacklogBytes ? count_mergeable_writes(remaining) : 1;
    std::string_view bytes = first.bytes;
    if (write_count > 1) {
      merge_buffer_.resize(0);
      for (const SegmentWrite& write : remaining.first(write_count)) {
        merge_buffer_.append(write.bytes);
      }
      bytes = merge_buffer_.get_view();
    }
    KEELKV_RETURN_IF_ERROR(file->second->write(first.file_offset, bytes));
    remaining_bytes -= bytes.size();
    remaining = remaining.subspan(write_count);
  }
  return {};
}

Status WritebackWorker::write_checkpoint(const Manifest& manifest) {
  for (const auto& [name, file] : unsynced_files_) KEELKV_RETURN_IF_ERROR(make_fatal(file->sync()));
  unsynced_files_.clear();
  KEELKV_RETURN_IF_ERROR(make_fatal(file_system_.sync_directory()));
  reach_injection_point("checkpoint_segments_synced");
  return manifest_files_.store(manifest);
}

Status WritebackWorker::create_reserve(std::uint64_t headroom_bytes) {
  const auto allocate = [&]() -> Status {
    KEELKV_ASSIGN_OR_RETURN(const auto file,
                            file_system_.open_file(kReserveName, {.create = true}));
    KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
    KEELKV_ASSIGN_OR_RETURN(const DiskSpace space, file_system_.get_space());
    if (size < reserve_bytes_ && size + space.free_bytes < reserve_bytes_ + headroom_bytes)
      return {};
    KEELKV_RETURN_IF_ERROR(file->allocate(reserve_bytes_));
    has_reserve_ = true;
    return {};
  };
  Status status = allocate();
  return is_disk_full(status) ? Status() : status;
}

}  // namespace keelkv::log
