#include "log/storage/writeback_worker.h"

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr const char* kReserveName = "reserve";

// Up to this backlog, one chunk at a time is in the disk's queue, and a journal write waits for no
// more than that. Above it, throughput comes first. See journal/log-storage.md.
constexpr std::uint64_t kMaxPacedBacklogBytes = 16 * kMiB;

bool is_disk_full(const Status& status) {
  return !status && status.error().code == ErrorCode::kNoSpace;
}

// Extending the file later from an unaligned size could rewrite its last block.
Status pad_to_block(File& file) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  if (size % kBlockBytes == 0) return {};
  return file.write(size, std::string(round_up_to_block(size) - size, '\0'));
}

}  // namespace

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
  for (const SegmentWrite& write : writes) {
    auto file = unsynced_files_.find(write.file_name);
    if (file == unsynced_files_.end()) {
      KEELKV_ASSIGN_OR_RETURN(auto opened,
                              file_system_.open_file(write.file_name, {.create = true}));
      file = unsynced_files_.emplace(write.file_name, std::move(opened)).first;
    }
    KEELKV_RETURN_IF_ERROR(file->second->write(write.file_offset, write.bytes));
    const bool should_wait = remaining_bytes <= kMaxPacedBacklogBytes;
    KEELKV_RETURN_IF_ERROR(make_fatal(file->second->write_back(should_wait)));
    remaining_bytes -= write.bytes.size();
  }
  return {};
}

Status WritebackWorker::write_checkpoint(const Manifest& manifest) {
  for (const auto& [name, file] : unsynced_files_) KEELKV_RETURN_IF_ERROR(pad_to_block(*file));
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
