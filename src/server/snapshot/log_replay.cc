#include "server/snapshot/log_replay.h"

#include <algorithm>
#include <atomic>

#include "base/work_monitor.h"
#include "log/snapshot/bulk_client.h"
#include "shard/divergence_monitor.h"
#include "shard/group_replayer.h"
#include "shard/record.h"
#include "shard/snapshot_format.h"
#include "store/heap.h"

namespace keelkv::server {
namespace {

struct OutOfMemory {};

// Replays the log of one member. It gives its memory up when clients need it, also within a record
// and while it waits for the member.
class LogReplay final : private WorkMonitor {
 public:
  LogReplay(TransferOptions options, const io::PeerAddress& member, std::uint64_t expected_bytes,
            MemoryBudget* budget, std::stop_token stop_token)
      : options_(std::move(options)),
        member_(member),
        expected_bytes_(expected_bytes),
        budget_(budget),
        stop_token_(std::move(stop_token)) {
    options_.peer_context.should_cancel = [this] { return should_stop(); };
  }

  Result<std::uint64_t> compute_digest(log::Position position) {
    const Scope scope(this);
    try {
      Result<std::uint64_t> digest = replay_log(position);
      if (digest || !should_stop()) return digest;
    } catch (const OutOfMemory&) {
      lacks_memory_ = true;
    }
    if (stop_token_.stop_requested()) return make_error(ErrorCode::kCancelled, "cancelled");
    return make_error(ErrorCode::kNoSpace, "a second copy of {} bytes does not fit into max_memory",
                      needed_bytes_);
  }

 private:
  Result<std::uint64_t> replay_log(log::Position position) {
    KEELKV_RETURN_IF_ERROR(reserve_memory(*database_));
    KEELKV_RETURN_IF_ERROR(load_snapshot());
    log::BulkClient client(options_.peer_context, member_);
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
    if (end_.lsn > position.lsn)
      return make_error(ErrorCode::kCancelled, "the log has a snapshot at LSN {}", end_.lsn);
    if (end_ == position) return database_->get_ordered_digest();
    return make_error(ErrorCode::kNotFound, "node {} has epoch {} at LSN {}", member_.node,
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
    if (!memory_.try_resize(needed_bytes_)) lacks_memory_ = true;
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
    const auto download =
        log::SnapshotDownload::open(options_.peer_context, {member_}, options_.shard_id, 0);
    if (!download && download.error().code == ErrorCode::kNotFound) return {};
    if (!download) return std::unexpected(download.error());
    std::atomic<std::uint32_t> percent = 0;
    KEELKV_ASSIGN_OR_RETURN(
        database_, shard::load_database(**download, /*thread_count=*/1, percent, stop_token_, {},
                                        std::bind_front(&LogReplay::record_loaded_section, this)));
    const log::SnapshotDescription& description = (*download)->get_index().description;
    end_ = {description.epoch, description.lsn};
    return {};
  }

  Status apply_entry(const log::EntryView& entry) {
    Status status;
    entry.for_each_record([&](Lsn, std::string_view record) {
      const shard::DecodedRecord decoded = shard::decode_record(record);
      if (!status || !decoded.is_write()) return;
      const auto* const group = decoded.find_body<shard::GroupRecord>();
      status = group != nullptr ? group_replayer_.apply_record(*database_, group->bytes)
                                : database_->apply_record(decoded.get_data());
      if (status) status = reserve_memory(*database_);
    });
    while (database_->has_background_work()) database_->run_background_step();
    end_ = entry.get_end();
    return status;
  }

  TransferOptions options_;
  const io::PeerAddress& member_;
  const std::uint64_t expected_bytes_;
  MemoryBudget* const budget_;
  const std::stop_token stop_token_;
  std::int64_t allocation_offset_ = store::measure_thread_allocations();
  std::uint64_t needed_bytes_ = 0;
  std::atomic<bool> lacks_memory_ = false;
  MemoryReservation memory_{budget_, MemoryUse::kRead};
  std::unique_ptr<store::Database> database_ = std::make_unique<store::Database>();
  shard::GroupReplayer group_replayer_;
  log::Position end_;
};

}  // namespace

Result<std::uint64_t> compute_log_digest(const TransferOptions& options, log::Position position,
                                         std::uint64_t expected_bytes, MemoryBudget* budget,
                                         const std::stop_token& stop_token) {
  Result<std::uint64_t> digest = make_error(ErrorCode::kUnavailable, "the log has no member");
  for (const io::PeerAddress& member : options.members) {
    digest =
        LogReplay(options, member, expected_bytes, budget, stop_token).compute_digest(position);
    if (digest || digest.error().code == ErrorCode::kNoSpace ||
        digest.error().code == ErrorCode::kCancelled) {
      break;
    }
  }
  return digest;
}

}  // namespace keelkv::server
