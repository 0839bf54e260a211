#include "log/storage/writeback_worker.h"

#include "base/injection.h"
#include "base/parallel.h"

namespace keelkv::log {
namespace {

constexpr const char* kReserveName = "reserve";

// Up to this backlog, one chunk at a time is in the disk's queue, and a journal write waits for no
// more than that. Above it, adjacent chunks are merged and files are written in parallel. See
// journal/log-storage.md.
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

Status write_chunks(File& file, std::span<const SegmentWrite> writes, bool should_merge) {
  AlignedBuffer buffer;
  while (!writes.empty()) {
    const std::size_t write_count = should_merge ? count_mergeable_writes(writes) : 1;
    std::string_view bytes = writes.front().bytes;
    if (write_count > 1) {
      buffer.resize(0);
      for (const SegmentWrite& write : writes.first(write_count)) buffer.append(write.bytes);
      bytes = buffer.get_view();
    }
    KEELKV_RETURN_IF_ERROR(file.write(writes.front().file_offset, bytes));
    writes = writes.subspan(write_count);
  }
  return {};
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
    has_reserve_ = false;
    KEELKV_RETURN_IF_ERROR(file_system_.remove_file(kReserveName));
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
  std::uint64_t backlog_bytes = 0;
  for (const SegmentWrite& write : job.writes) backlog_bytes += write.bytes.size();
  const bool is_behind = backlog_bytes > kMaxPacedBacklogBytes;
  KEELKV_RETURN_IF_ERROR(write_segments(job.writes, is_behind));
  return job.manifest ? write_checkpoint(*job.manifest, is_behind) : Status();
}

Status WritebackWorker::run_calls(std::size_t count, bool is_behind,
                                  const std::function<Status(std::size_t)>& call) const {
  if (is_behind && max_thread_count_ > 1) return run_in_parallel(count, max_thread_count_, call);
  for (std::size_t index = 0; index < count; ++index) KEELKV_RETURN_IF_ERROR(call(index));
  return {};
}

Status WritebackWorker::write_segments(const std::vector<SegmentWrite>& writes, bool is_behind) {
  std::vector<std::pair<File*, std::span<const SegmentWrite>>> groups;
  for (auto first = writes.begin(); first != writes.end();) {
    const std::string& name = first->file_name;
    auto file = unsynced_files_.find(name);
    if (file == unsynced_files_.end()) {
      KEELKV_ASSIGN_OR_RETURN(auto opened,
                              file_system_.open_file(name, {.create = true, .direct = true}));
      file = unsynced_files_.emplace(name, std::move(opened)).first;
    }
    const auto end = std::find_if(first, writes.end(), [&name](const SegmentWrite& write) {
      return write.file_name != name;
    });
    groups.emplace_back(file->second.get(), std::span(std::exchange(first, end), end));
  }
  return run_calls(groups.size(), is_behind, [&](std::size_t index) {
    return write_chunks(*groups[index].first, groups[index].second, is_behind);
  });
}

Status WritebackWorker::write_checkpoint(const Manifest& manifest, bool is_behind) {
  std::vector<File*> files;
  files.reserve(unsynced_files_.size());
  for (const auto& [name, file] : unsynced_files_) files.push_back(file.get());
  KEELKV_RETURN_IF_ERROR(run_calls(files.size(), is_behind, [&files](std::size_t index) {
    return make_fatal(files[index]->sync());
  }));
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
