#include "migration/cutover.h"

#include <thread>

#include "base/injection.h"
#include "migration/cluster_nodes.h"
#include "migration/operations.h"
#include "migration/source_clock.h"
#include "migration/source_fence.h"
#include "migration/source_writes.h"

namespace keelkv::migration {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr Duration kReplyMargin = 200ms;
// The lock outlasts the pause by this much, so that a failed cutover can still resume the source.
constexpr Duration kLockMargin = 3s;
constexpr Duration kResumeTimeout = 10s;

class Cutover {
 public:
  Cutover(const Options& options, const CutoverOptions& cutover_options,
          const std::atomic<bool>& is_interrupted)
      : migration_options_(options),
        options_(cutover_options),
        is_interrupted_(is_interrupted),
        source_(limit_timeout(options.source, options_.timeout)),
        target_(limit_timeout(options.target, options_.timeout)) {}

  Result<CutoverResult> run_steps() {
    KEELKV_RETURN_IF_ERROR(target_.refresh_topology());
    KEELKV_ASSIGN_OR_RETURN(Control control, read_control(target_));
    if (control.phase == Phase::kNone || is_aborted(control.phase)) {
      return make_error(ErrorCode::kInvalidArgument, "{}", describe_phase(control.phase));
    }
    KEELKV_RETURN_IF_ERROR(find_source_nodes());
    // An earlier cutover may have been interrupted after its commit.
    const bool is_committed = control.phase == Phase::kFinishing;
    if (!is_committed && !options_.allows_clock_difference)
      KEELKV_RETURN_IF_ERROR(check_clock_difference(source_, shards_, target_));
    KEELKV_RETURN_IF_ERROR(is_committed ? check_final_copy() : wait_for_short_lag());
    KEELKV_RETURN_IF_ERROR(fence_.open_connections(MonotonicClock::now() + options_.timeout));

    const MonotonicTime start_time = MonotonicClock::now();
    const MonotonicTime deadline = start_time + options_.timeout;
    if (options_.is_dry_run) {
      if (!is_committed) KEELKV_RETURN_IF_ERROR(simulate_pause());
    } else {
      if (is_committed) {
        KEELKV_RETURN_IF_ERROR(fence_.close_other_connections(deadline));
        KEELKV_RETURN_IF_ERROR(fence_.pause_primaries(kFinalPause, deadline));
        KEELKV_RETURN_IF_ERROR(fence_.pause_replicas(kFinalPause, deadline));
        KEELKV_RETURN_IF_ERROR(add_pause_advice(check_final_copy()));
      } else {
        KEELKV_RETURN_IF_ERROR(lock_.acquire());
        if (const Status status = pause_and_commit(deadline); !status) {
          return roll_back(status.error(), deadline);
        }
        control = lock_.get_control();
      }
      reach_injection_point("cutover_committed");
      fence_.disable_writes();
      if (!fence_.is_exclusive()) KEELKV_RETURN_IF_ERROR(check_final_copy());
      KEELKV_RETURN_IF_ERROR(
          add_pause_advice(end_migration(target_, control, list_checkpoint_slots())));
    }
    return CutoverResult{MonotonicClock::now() - start_time, fence_.get_warnings()};
  }

 private:
  static constexpr std::string_view kRepeatAdvice =
      "the source stays paused; check `keelkv migration status`, and run the cutover again";

  static Status add_pause_advice(const Status& status) {
    if (status) return {};
    return make_error(status.error().code, "{}; {}", status.error().message, kRepeatAdvice);
  }

  std::vector<Slot> list_checkpoint_slots() const {
    std::vector<Slot> slots;
    slots.reserve(shards_.size());
    for (const SourceShard& shard : shards_) slots.push_back(shard.slots.front());
    return slots;
  }

  // The pause of an earlier cutover may have ended, and `detach` never pauses the source.
  Status check_final_copy() {
    KEELKV_RETURN_IF_ERROR(check_topology());
    KEELKV_ASSIGN_OR_RETURN(const auto infos, read_replication_info(source_, shards_));
    KEELKV_RETURN_IF_ERROR(fence_.check_no_other_primary(infos));
    KEELKV_ASSIGN_OR_RETURN(const auto slots, read_slots(target_, list_checkpoint_slots()));
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      const SourceShard& shard = shards_[index];
      const auto checkpoint = find_shard_checkpoint(shard, {&slots[index], 1});
      const Status status =
          checkpoint
              ? check_no_later_write(migration_options_, shard.primary, *checkpoint)
              : make_error(ErrorCode::kAlreadyExists, "KeelKV has no final offset of source {}",
                           io::format_endpoint(shard.primary));
      if (status) continue;
      return make_error(status.error().code,
                        "{}; compare both sides with `keelkv migration verify`, and keep the copy "
                        "as it is with `keelkv migration detach`",
                        status.error().message);
    }
    return {};
  }

  Status find_source_nodes() {
    if (const Status status = source_.refresh_topology(); !status) {
      return make_error(status.error().code,
                        "{}; if the source is lost, `keelkv migration detach` keeps the copy",
                        status.error().message);
    }
    shards_ = list_shards(source_);
    return fence_.find_nodes(shards_, options_.may_skip_replicas);
  }

  // The writes that arrive during one wait are the backlog of the next.
  Status wait_for_short_lag() {
    constexpr Duration kShortLag = 50ms;
    KEELKV_RETURN_IF_ERROR(check_topology());
    for (Duration previous_lag = Duration::max();;) {
      const MonotonicTime start_time = MonotonicClock::now();
      KEELKV_RETURN_IF_ERROR(wait_for_import(start_time + options_.timeout));
      const Duration lag = MonotonicClock::now() - start_time;
      if (lag < kShortLag || lag >= std::exchange(previous_lag, lag)) return {};
    }
  }

  // Sends reads in place of the requests of a pause, which visits every slot three times.
  Status simulate_pause() {
    KEELKV_ASSIGN_OR_RETURN(const auto infos,
                            wait_for_import(MonotonicClock::now() + options_.timeout));
    KEELKV_RETURN_IF_ERROR(fence_.check_no_other_primary(infos));
    KEELKV_RETURN_IF_ERROR(check_topology());
    for (int count = 0; count < 3; ++count)
      KEELKV_RETURN_IF_ERROR(read_slots(target_, list_all_slots()));
    return {};
  }

  // Without the deadline, a silent node would delay the rollback until the lock has expired.
  Status pause_and_commit(MonotonicTime deadline) {
    source_.set_deadline(deadline);
    target_.set_deadline(deadline);
    const Status status = pause_and_check(deadline);
    source_.set_deadline(MonotonicTime::max());
    target_.set_deadline(MonotonicTime::max());
    KEELKV_RETURN_IF_ERROR(status);
    has_requested_commit_ = true;
    return lock_.commit();
  }

  // The first pause ends by itself after `deadline`, in case this process is killed.
  Status pause_and_check(MonotonicTime deadline) {
    KEELKV_RETURN_IF_ERROR(fence_.close_other_connections(deadline));
    KEELKV_RETURN_IF_ERROR(fence_.pause_primaries(options_.timeout, deadline));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<ReplicationInfo> infos, wait_for_import(deadline));
    KEELKV_RETURN_IF_ERROR(fence_.pause_primaries(kFinalPause, deadline));
    KEELKV_RETURN_IF_ERROR(fence_.pause_replicas(kFinalPause, deadline));
    KEELKV_RETURN_IF_ERROR(fence_.check_no_other_primary(infos));
    // These offsets are final even if the first pause has ended early.
    KEELKV_ASSIGN_OR_RETURN(const auto final_infos, wait_for_import(deadline));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<SlotProgress> slots, lock_.seal_slots());
    reach_injection_point("cutover_sealed");
    while (reach_injection_point("cutover_waits_for_signal") && !is_interrupted_) {
      std::this_thread::sleep_for(kPollInterval);
    }
    KEELKV_RETURN_IF_ERROR(check_slots(slots, final_infos));
    KEELKV_RETURN_IF_ERROR(copy_libraries(source_, target_, lock_.get_control()));
    KEELKV_RETURN_IF_ERROR(check_topology());
    return check_interruption();
  }

  // Only the holder of the lock may resume the source, because another cutover relies on its pause.
  // If the lock expires after the check, its next holder closes the connections that preceded it.
  std::unexpected<Error> roll_back(const Error& error, MonotonicTime deadline) {
    const bool has_lock =
        !has_requested_commit_ && MonotonicClock::now() < deadline + kLockMargin / 2;
    if (!has_lock && !lock_.acquire()) {
      return make_error(error.code, "{}; {}", error.message, kRepeatAdvice);
    }
    Status resumed = fence_.resume_writes(MonotonicClock::now() + kResumeTimeout);
    if (!resumed && !fence_.has_all_connections()) {
      // The other nodes must resume even if one is down.
      std::ignore = fence_.open_connections(MonotonicClock::now() + kResumeTimeout);
      if (!lock_.acquire()) return make_error(error.code, "{}; {}", error.message, kRepeatAdvice);
      resumed = fence_.resume_writes(MonotonicClock::now() + kResumeTimeout);
    }
    // If this fails, the lock expires.
    std::ignore = lock_.release();
    return make_error(error.code, "{}; {}", error.message,
                      resumed ? "the source accepts writes again"
                              : "CLIENT UNPAUSE failed: " + resumed.error().message);
  }

  Status check_interruption() const {
    if (is_interrupted_) return make_error(ErrorCode::kCancelled, "the cutover was interrupted");
    return {};
  }

  // The keys that an unfinished slot move has transferred are missing on the target.
  Status check_topology() {
    KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
    if (list_shards(source_) != shards_) {
      return make_error(ErrorCode::kUnavailable, "a primary or a slot of the source has moved");
    }
    if (source_.is_standalone()) return {};
    // Only a primary itself knows at once that it has received a slot.
    for (const SourceShard& shard : shards_) {
      KEELKV_ASSIGN_OR_RETURN(const auto nodes, read_cluster_nodes(source_, shard.primary));
      const ClusterNode& primary = nodes.front();
      if (primary.is_importing || primary.exported_slots.any() ||
          primary.slots.count() != shard.slots.size() ||
          !std::ranges::all_of(shard.slots, [&](Slot slot) { return primary.slots[slot]; })) {
        return make_error(ErrorCode::kUnavailable, "the source is moving a slot");
      }
    }
    return {};
  }

  std::optional<Origin> find_shard_checkpoint(const SourceShard& shard,
                                              std::span<const SlotProgress> slots) const {
    return find_checkpoint(slots, compute_scope(shard.slots, migration_options_.source.database));
  }

  // Returns the offset that all of `slots` have reached in the history of `info`.
  std::optional<std::int64_t> find_applied_offset(const SourceShard& shard,
                                                  const ReplicationInfo& info,
                                                  std::span<const SlotProgress> slots) const {
    const auto checkpoint = find_shard_checkpoint(shard, slots);
    if (!checkpoint || checkpoint->replication_id != info.id) return std::nullopt;
    return checkpoint->offset;
  }

  // Returns the present position of each shard, once the import has reached it.
  Result<std::vector<ReplicationInfo>> wait_for_import(MonotonicTime deadline) {
    KEELKV_ASSIGN_OR_RETURN(auto infos, read_replication_info(source_, shards_));
    const std::vector<Slot> first_slots = list_checkpoint_slots();
    for (std::size_t index = 0;; std::this_thread::sleep_for(kPollInterval)) {
      KEELKV_RETURN_IF_ERROR(check_interruption());
      KEELKV_ASSIGN_OR_RETURN(const auto slots, read_slots(target_, first_slots));
      std::optional<std::int64_t> offset;
      for (; index < shards_.size(); ++index) {
        offset = find_applied_offset(shards_[index], infos[index], {&slots[index], 1});
        if (offset < infos[index].offset) break;
      }
      if (index == shards_.size()) return infos;
      // The next request needs time for its reply, or its timeout would hide the cause.
      if (MonotonicClock::now() + kReplyMargin < deadline) continue;
      return make_error(ErrorCode::kTimeout, "`keelkv import --follow` {} source {}",
                        offset ? fmt::format("is {} bytes behind", infos[index].offset - *offset)
                               : "has not loaded",
                        io::format_endpoint(shards_[index].primary));
    }
  }

  Status check_slots(std::span<const SlotProgress> all_slots,
                     std::span<const ReplicationInfo> infos) const {
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      std::vector<SlotProgress> slots;
      for (const Slot slot : shards_[index].slots) slots.push_back(all_slots[slot]);
      if (find_applied_offset(shards_[index], infos[index], slots) >= infos[index].offset) continue;
      return make_error(ErrorCode::kUnavailable, "the import has begun to reload source {}",
                        io::format_endpoint(shards_[index].primary));
    }
    return {};
  }

  const Options& migration_options_;
  const CutoverOptions options_;
  const std::atomic<bool>& is_interrupted_;
  client::ClusterClient source_;
  client::ClusterClient target_;
  SourceFence fence_{source_, migration_options_.source.credentials};
  CutoverLock lock_{target_, options_.timeout + kLockMargin};
  std::vector<SourceShard> shards_;
  bool has_requested_commit_ = false;
};

}  // namespace

Result<CutoverResult> run_cutover(const Options& options, const CutoverOptions& cutover_options,
                                  const std::atomic<bool>& is_interrupted) {
  return Cutover(options, cutover_options, is_interrupted).run_steps();
}

}  // namespace keelkv::migration
