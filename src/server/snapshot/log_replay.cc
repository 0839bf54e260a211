#include "server/snapshot/log_replay.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/work_monitor.h"
#include "log/protocol/membership.h"
#include "log/snapshot/bulk_client.h"
#include "server/snapshot/key_partitioner.h"
#include "shard/divergence_monitor.h"
#include "shard/group_replayer.h"
#include "shard/record.h"
#include "shard/snapshot_format.h"
#include "store/heap.h"

namespace keelkv::server {
namespace {

// A burst of requests can take the free memory for a moment.
constexpr Duration kLastAttemptDelay = 2s;

// Like those of the upload, the buffers of a pass are outside the budget. They would otherwise take
// the whole margin of a small node that is full.
constexpr std::uint64_t kUnreservedBytes = 4 * kMiB;

struct OutOfMemory {};

using Range = KeyPartitioner::Range;

// Replays the keys of one range of partitions. It gives its memory up when clients need it, also
// within a record and while it waits for a member.
class LogReplay final : private WorkMonitor {
 public:
  LogReplay(TransferOptions options, KeyPartitioner& partitioner, Range range,
            std::uint64_t expected_bytes, MemoryBudget* budget, std::stop_token stop_token)
      : options_(std::move(options)),
        partitioner_(partitioner),
        range_(range),
        expected_bytes_(expected_bytes),
        budget_(budget),
        stop_token_(std::move(stop_token)) {
    options_.peer_context.should_cancel = [this] { return should_stop(); };
  }

  // Pages that stay resident after the reservation has ended would count against the next pass.
  ~LogReplay() {
    group_replayer_.discard_group();
    database_.reset();
    store::flush_thread_cache();
    store::release_thread_pages();
  }

  Result<std::uint64_t> compute_digest(log::Position position) {
    const Scope scope(this);
    try {
      const Status status = replay_log(position);
      if (status) return database_->get_ordered_digest();
      if (!should_stop()) return std::unexpected(status.error());
    } catch (const OutOfMemory&) {
      lacks_memory_ = true;
    }
    if (stop_token_.stop_requested()) return make_error(ErrorCode::kCancelled, "cancelled");
    return make_error(ErrorCode::kNoSpace,
                      "a second copy of its largest keys, or of keys that renames, copies or large "
                      "commands have linked, needs {} bytes, which do not fit into max_memory",
                      needed_bytes_);
  }

 private:
  Status replay_log(log::Position position) {
    KEELKV_RETURN_IF_ERROR(reserve_memory(*database_));
    KEELKV_RETURN_IF_ERROR(load_snapshot());
    if (end_.lsn > position.lsn)
      return make_error(ErrorCode::kCancelled, "the log has a snapshot at LSN {}", end_.lsn);
    // The members may be damaged at different entries, so each continues where another has failed.
    const std::vector<io::PeerAddress>& members = options_.members;
    std::vector<Error> errors;  // These are the members' failures at `end_`.
    for (std::size_t index = 0; end_ != position; ++index) {
      if (errors.size() == members.size()) return std::unexpected(select_log_error(errors));
      const Lsn start_lsn = end_.lsn;
      const Status status = replay_entries(members[index % members.size()], position);
      if (status) break;
      if (has_failed_record_ || should_stop()) return status;
      if (end_.lsn != start_lsn) errors.clear();
      errors.push_back(status.error());
    }
    return {};
  }

  Status replay_entries(const io::PeerAddress& member, log::Position position) {
    log::BulkClient client(options_.peer_context, member);
    while (end_.lsn < position.lsn) {
      KEELKV_ASSIGN_OR_RETURN(const std::string entries,
                              client.call(log::ReadEntries{options_.shard_id, end_, position.lsn},
                                          log::BulkClient::kTransferTimeout));
      for (std::string_view remaining = entries; !remaining.empty();) {
        const std::optional<log::EntryView> entry = log::take_verified_entry(remaining);
        if (!entry || entry->header.first_lsn != end_.lsn + 1)
          return make_error(ErrorCode::kCorruption, "the entry after LSN {} is damaged", end_.lsn);
        KEELKV_RETURN_IF_ERROR(apply_entry(*entry));
      }
    }
    if (end_ == position) return {};
    return make_error(ErrorCode::kNotFound, "node {} has epoch {} at LSN {}", member.node,
                      end_.epoch, end_.lsn);
  }

  // The threads that read ahead call this too.
  bool should_stop() {
    if (budget_ != nullptr && budget_->is_exhausted(MemoryUse::kRead)) lacks_memory_ = true;
    return lacks_memory_ || stop_token_.stop_requested();
  }

  // The thread's allocations include those of an open record group, which is in no database yet.
  bool try_reserve(std::uint64_t database_bytes, std::size_t announced_bytes) {
    const std::int64_t allocated_bytes = store::measure_thread_allocations() - allocation_offset_;
    needed_bytes_ =
        std::max<std::uint64_t>({expected_bytes_, database_bytes,
                                 std::max<std::int64_t>(allocated_bytes, 0) + announced_bytes});
    if (!memory_.try_resize(needed_bytes_ - std::min(needed_bytes_, kUnreservedBytes)))
      lacks_memory_ = true;
    return !should_stop();
  }

  Status reserve_memory(const store::Database& database) {
    if (try_reserve(database.get_memory_bytes(), /*announced_bytes=*/0)) return {};
    return make_error(ErrorCode::kCancelled, "cancelled");
  }

  // This thread frees the sections that other threads have allocated, which skews its counter.
  Status record_loaded_section(const store::Database& database) {
    allocation_offset_ = store::measure_thread_allocations() -
                         static_cast<std::int64_t>(database.get_memory_bytes());
    return reserve_memory(database);
  }

  void check_work(std::size_t byte_count) override {
    if (!try_reserve(/*database_bytes=*/0, byte_count)) throw OutOfMemory();
  }

  void record_remote_free(std::size_t /*byte_count*/) override {}

  Status load_snapshot() {
    if (load_snapshot(options_.members)) return {};
    std::vector<Error> errors;
    for (const io::PeerAddress& member : options_.members) {
      const Status status = load_snapshot({member});
      if (status || should_stop()) return status;
      errors.push_back(status.error());
    }
    // If the log has been trimmed nevertheless, the read of its first entry fails.
    Error error = select_log_error(errors);
    return error.code == ErrorCode::kNotFound ? Status() : std::unexpected(std::move(error));
  }

  Status load_snapshot(const std::vector<io::PeerAddress>& members) {
    KEELKV_ASSIGN_OR_RETURN(
        const auto download,
        log::SnapshotDownload::open(options_.peer_context, members, options_.shard_id, 0));
    shard::SectionFilter filter;
    if (!range_.is_whole())
      filter = [this](std::string_view data) { return partitioner_.filter_effects(data, range_); };
    std::atomic<std::uint32_t> percent = 0;
    if (range_.count > 0) {
      KEELKV_ASSIGN_OR_RETURN(
          database_,
          shard::load_database(*download, /*thread_count=*/1, percent, stop_token_, filter,
                               std::bind_front(&LogReplay::record_loaded_section, this)));
    }
    const log::SnapshotDescription& description = download->get_index().description;
    end_ = {description.epoch, description.lsn};
    return {};
  }

  Status apply_effects(std::string_view effects) {
    if (range_.is_whole()) return database_->apply_record(effects);
    KEELKV_ASSIGN_OR_RETURN(const std::string kept, partitioner_.filter_effects(effects, range_));
    return database_->apply_record(kept);
  }

  Status apply_group_record(std::string_view record) {
    const shard::RecordType type = shard::get_record_type(record);
    if (type == shard::RecordType::kGroupBegin && !range_.is_whole()) {
      KEELKV_ASSIGN_OR_RETURN(shard::ForkKeys keys, shard::decode_begin_record(record));
      std::ranges::move(keys.locked, std::back_inserter(keys.shared));
      is_skipping_group_ = !partitioner_.contains_group(keys.shared, range_);
    }
    // The effects of a commit record may concern any key.
    const std::string_view effects =
        type == shard::RecordType::kGroupCommit ? record.substr(1) : "";
    record.remove_suffix(effects.size());
    if (!is_skipping_group_)
      KEELKV_RETURN_IF_ERROR(group_replayer_.apply_record(*database_, record));
    return apply_effects(effects);
  }

  Status apply_entry(const log::EntryView& entry) {
    Status status;
    entry.for_each_record([&](Lsn, std::string_view record) {
      const shard::DecodedRecord decoded = shard::decode_record(record);
      if (!status || !decoded.is_write()) return;
      const auto* const group = decoded.find_body<shard::GroupRecord>();
      status =
          group != nullptr ? apply_group_record(group->bytes) : apply_effects(decoded.get_data());
      if (status) status = reserve_memory(*database_);
    });
    while (database_->has_background_work()) database_->run_background_step();
    end_ = entry.get_end();
    has_failed_record_ = !status;
    return status;
  }

  TransferOptions options_;
  KeyPartitioner& partitioner_;
  const Range range_;
  const std::uint64_t expected_bytes_;
  MemoryBudget* const budget_;
  const std::stop_token stop_token_;
  std::int64_t allocation_offset_ = store::measure_thread_allocations();
  std::uint64_t needed_bytes_ = 0;
  std::atomic<bool> lacks_memory_ = false;
  MemoryReservation memory_{budget_, MemoryUse::kRead};
  std::unique_ptr<store::Database> database_ = std::make_unique<store::Database>();
  shard::GroupReplayer group_replayer_;
  bool is_skipping_group_ = false;
  bool has_failed_record_ = false;
  log::Position end_;
};

}  // namespace

Error select_log_error(std::span<const Error> errors) {
  const auto is_silent = [](const Error& error) {
    return error.code != ErrorCode::kCorruption && error.code != ErrorCode::kNotFound;
  };
  if (errors.empty()) return make_error(ErrorCode::kUnavailable, "the log has no member").error();
  const auto silent_count = static_cast<std::size_t>(std::ranges::count_if(errors, is_silent));
  if (silent_count > 0 && errors.size() - silent_count < log::kQuorumSize)
    return *std::ranges::find_if(errors, is_silent);
  const auto damage = std::ranges::find(errors, ErrorCode::kCorruption, &Error::code);
  return damage != errors.end() ? *damage : *std::ranges::find_if_not(errors, is_silent);
}

// The digest is a sum over the keys, so it is also the sum over the passes.
Result<std::uint64_t> compute_log_digest(const TransferOptions& options, log::Position position,
                                         std::uint64_t expected_bytes, MemoryBudget* budget,
                                         const std::stop_token& stop_token) {
  KeyPartitioner partitioner;
  const auto run_pass = [&](Range range) {
    const std::uint64_t pass_bytes = expected_bytes / KeyPartitioner::kPartitionCount * range.count;
    return LogReplay(options, partitioner, range, pass_bytes, budget, stop_token)
        .compute_digest(position);
  };
  const auto lacks_memory = [](const Result<std::uint64_t>& result) {
    return !result && result.error().code == ErrorCode::kNoSpace;
  };
  if (Result<std::uint64_t> digest = run_pass({}); !lacks_memory(digest)) return digest;

  KEELKV_RETURN_IF_ERROR(run_pass({.count = 0}));
  const std::size_t link_count = partitioner.get_link_count();
  std::uint64_t sum = 0;
  for (Range range{.count = KeyPartitioner::kPartitionCount / 2};
       range.first < KeyPartitioner::kPartitionCount;) {
    Result<std::uint64_t> digest = run_pass(range);
    if (lacks_memory(digest) && range.count == 1) {
      std::this_thread::sleep_for(kLastAttemptDelay);
      digest = run_pass(range);
    }
    // Only a pass that starts from an older snapshot can find another link.
    if (partitioner.get_link_count() != link_count)
      return make_error(ErrorCode::kUnavailable, "the log's members have different snapshots");
    if (lacks_memory(digest) && range.count > 1) {
      range.count /= 2;
      continue;
    }
    if (!digest) return digest;
    sum += *digest;
    range.first += range.count;
    // One large key must not leave all later passes narrow.
    if (range.first % (2 * range.count) == 0) range.count *= 2;
  }
  return sum;
}

}  // namespace keelkv::server
