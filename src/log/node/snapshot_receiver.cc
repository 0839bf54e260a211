#include "log/node/snapshot_receiver.h"

#include "base/injection.h"
#include "base/logging.h"
#include "base/random.h"

namespace keelkv::log {

SnapshotReceiver::SnapshotReceiver(NodeResources& resources, ShardId shard, SnapshotOrigin origin)
    : resources_(resources),
      shard_(shard),
      origin_(origin),
      file_system_(origin == SnapshotOrigin::kInstall ? *resources.rebuild_files
                                                      : *resources.snapshot_files),
      file_id_(generate_random_integer() | 1) {
  resources_.incoming_snapshots.add_snapshot(file_id_, shard_, MonotonicClock::now());
}

SnapshotReceiver::~SnapshotReceiver() {
  if (!is_adopted_) resources_.catalog.discard_file(get_snapshot_file_name(shard_, file_id_));
  resources_.incoming_snapshots.remove_snapshot(file_id_);
}

Status SnapshotReceiver::add_section(std::uint64_t tag, std::uint64_t checksum,
                                     std::string_view bytes) {
  // Only a finished snapshot frees space, so the one that is nearest to its end continues.
  if (resources_.incoming_snapshots.is_outpaced(file_id_, MonotonicClock::now()) &&
      resources_.catalog.is_space_low()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the disk has no room for two new snapshots of shard {}", shard_);
  }
  KEELKV_RETURN_IF_ERROR(create_writer());
  KEELKV_RETURN_IF_ERROR(writer_->add_section(tag, checksum, bytes));
  resources_.incoming_snapshots.record_progress(file_id_, bytes.size(), MonotonicClock::now());
  resources_.counters.snapshot_written_bytes += bytes.size();
  reach_injection_point("snapshot_section_written");
  return {};
}

Status SnapshotReceiver::store(const SnapshotDescription& description) {
  resources_.incoming_snapshots.mark_complete(file_id_);
  KEELKV_RETURN_IF_ERROR(create_writer());
  KEELKV_ASSIGN_OR_RETURN(const SnapshotDescriptor descriptor, writer_->finish(description));
  // The peer has verified the snapshot, and an install deletes no entry that was of use.
  if (origin_ != SnapshotOrigin::kInstall) KEELKV_RETURN_IF_ERROR(verify_file(descriptor));
  reach_injection_point("snapshot_file_synced");

  Status status = resources_.catalog.store_snapshot(
      shard_, descriptor, /*must_be_in_log=*/origin_ == SnapshotOrigin::kCopy);
  if (!status && status.error().code != ErrorCode::kAlreadyExists) return status;
  is_adopted_ = status.has_value();
  KEELKV_RETURN_IF_ERROR(resources_.catalog.wait_until_synced());
  if (is_adopted_) {
    ++resources_.counters.stored_snapshot_count;
    log_info("shard {}: stored a snapshot of {} bytes at lsn {}", shard_, descriptor.section_bytes,
             description.lsn);
  }
  reach_injection_point("snapshot_stored");
  return {};
}

Status SnapshotReceiver::create_writer() {
  if (writer_) return {};
  KEELKV_ASSIGN_OR_RETURN(writer_, SnapshotFileWriter::create(file_system_, shard_, file_id_));
  return {};
}

Status SnapshotReceiver::verify_file(const SnapshotDescriptor& descriptor) {
  KEELKV_ASSIGN_OR_RETURN(SnapshotFileReader reader,
                          SnapshotFileReader::open(file_system_, shard_, descriptor));
  // On a busy disk, one request for each section would be slower than the log grows.
  constexpr std::uint64_t kMaxBatchBytes = 4 * kMiB;
  const auto& sections = reader.get_index().sections;
  for (std::size_t end_index = 0; end_index < sections.size();) {
    const std::size_t first_index = end_index++;
    std::uint64_t batch_bytes = sections[first_index].size_bytes;
    for (; end_index < sections.size(); ++end_index) {
      batch_bytes += sections[end_index].size_bytes;
      if (batch_bytes > kMaxBatchBytes) break;
    }
    KEELKV_RETURN_IF_ERROR(reader.read_sections(first_index, end_index - first_index));
  }
  return {};
}

}  // namespace keelkv::log
