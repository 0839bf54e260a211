#include "log/node/scrubber.h"

#include <thread>

#include "log/node/paced_file_system.h"
#include "log/storage/segment_reader.h"
#include "log/storage/snapshot_file.h"

namespace keelkv::log {
namespace {

// At the mean rate, 2 TB take a week. A node without load reads faster, and pauses afterwards.
constexpr std::uint64_t kMeanBytesPerSecond = 3300 * kKiB;
constexpr std::uint64_t kIdleBytesPerSecond = 32 * kMiB;
constexpr std::size_t kRequestBytes = 64 * kKiB;
constexpr Duration kMinPause = 5s;

}  // namespace

Scrubber::Scrubber(NodeResources& resources, SegmentRepairer& repairer)
    : resources_(resources),
      repairer_(repairer),
      file_system_(apply_pacing(resources.file_system, {[&resources] {
                                                          return resources.is_under_load
                                                                     ? kMeanBytesPerSecond
                                                                     : kIdleBytesPerSecond;
                                                        },
                                                        kRequestBytes})) {}

void Scrubber::run() {
  while (true) {
    const MonotonicTime start_time = MonotonicClock::now();
    const std::uint64_t start_bytes = resources_.counters.scrubbed_bytes;
    for (const LogOverview& log : resources_.catalog.list_logs()) {
      scrub_segments(log.extent.shard);
      if (log.extent.is_snapshot_intact) scrub_snapshot(log.extent.shard);
    }
    const Duration pass_duration = MonotonicClock::now() - start_time;
    const Duration period = std::chrono::seconds(
        (resources_.counters.scrubbed_bytes - start_bytes) / kMeanBytesPerSecond);
    std::this_thread::sleep_for(std::max(kMinPause, period - pass_duration));
  }
}

void Scrubber::scrub_segments(ShardId shard) {
  const Result<LogDescription> log = resources_.catalog.describe_log(shard);
  if (!log) return;
  for (const SegmentDescriptor& segment : log->manifest.segments) {
    const Lsn last_lsn = std::min(segment.last_lsn, log->last_written_lsn);
    if (last_lsn < segment.first_lsn) return;
    const Status status = verify_segment(shard, segment, last_lsn);
    if (status) continue;
    // A segment that was trimmed meanwhile is missing, not damaged.
    const Result<LogDescription> current = resources_.catalog.describe_log(shard);
    if (!current) return;
    if (std::ranges::count(current->manifest.segments, segment.file_id,
                           &SegmentDescriptor::file_id) != 0) {
      repairer_.report_damage(shard, segment.file_id, status.error());
    }
  }
}

Status Scrubber::verify_segment(ShardId shard, const SegmentDescriptor& segment, Lsn last_lsn) {
  KEELKV_ASSIGN_OR_RETURN(
      SegmentReader reader,
      SegmentReader::open(*file_system_, get_segment_file_name(shard, segment.file_id),
                          {segment.first_lsn, 0}));
  while (reader.get_cursor().lsn <= last_lsn) {
    KEELKV_ASSIGN_OR_RETURN(const EntryView entry, reader.read_entry());
    resources_.counters.scrubbed_bytes += entry.bytes.size();
  }
  return {};
}

void Scrubber::scrub_snapshot(ShardId shard) {
  const Result<LogDescription> log = resources_.catalog.describe_log(shard);
  if (!log || !log->manifest.snapshot) return;
  // No handle is held, so a slow scrub does not delay the deletion of a superseded snapshot. The
  // catalog ignores a report about one.
  const SnapshotDescriptor& snapshot = *log->manifest.snapshot;
  if (const Status status = verify_snapshot(shard, snapshot); !status) {
    resources_.catalog.report_corrupt_snapshot(shard, snapshot.file_id, status.error());
  }
}

Status Scrubber::verify_snapshot(ShardId shard, const SnapshotDescriptor& snapshot) {
  KEELKV_ASSIGN_OR_RETURN(SnapshotFileReader reader,
                          SnapshotFileReader::open(*file_system_, shard, snapshot));
  for (std::size_t index = 0; index < reader.get_index().sections.size(); ++index) {
    KEELKV_ASSIGN_OR_RETURN(const std::string_view bytes, reader.read_section(index));
    resources_.counters.scrubbed_bytes += bytes.size();
  }
  return {};
}

}  // namespace keelkv::log
