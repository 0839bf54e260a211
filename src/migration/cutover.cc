#include "migration/cutover.h"

#include <thread>

#include "base/random.h"
#include "migration/deadlines.h"
#include "migration/progress.h"
#include "migration/source.h"

namespace keelkv::migration {
namespace {

constexpr Duration kPollInterval = 2ms;
// Deadlines that are at most this far beyond the expected end are restored during the pause.
constexpr Duration kHorizonMargin = 30s;
// A pass over the deadlines is assumed to take at most this long for each key of the largest shard.
constexpr Duration kMaxTimePerKey = 20us;

class Cutover {
 public:
  Cutover(const Options& options, Duration timeout)
      : options_(options), timeout_(timeout), source_(options.source), target_(options.target) {}

  Result<Duration> run_steps() {
    KEELKV_RETURN_IF_ERROR(prepare_target());
    const MonotonicTime pause_time = MonotonicClock::now();
    if (const Status status = finish_target(pause_time + timeout_); !status) {
      const Status resumed = send_to_primaries({"CLIENT", "UNPAUSE"});
      // If this fails, a restart of the import resets the state.
      std::ignore = target_.execute_on_key(
          {"SET", make_state_key(), kFollowingState, "IFEQ", finishing_state_});
      return make_error(status.error().code, "{}; {}", status.error().message,
                        resumed ? "the source accepts writes again"
                                : "CLIENT UNPAUSE failed: " + resumed.error().message);
    }
    return MonotonicClock::now() - pause_time;
  }

 private:
  // Does all the work that needs no pause.
  Status prepare_target() {
    KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
    KEELKV_RETURN_IF_ERROR(target_.refresh_topology());
    KEELKV_ASSIGN_OR_RETURN(const std::string state, read_state(target_));
    if (state != kFollowingState) {
      return make_error(
          ErrorCode::kInvalidArgument, "{}",
          state.empty()
              ? "no migration is in progress"
              : "another cutover has not finished; if it was interrupted, restart the import");
    }
    shards_ = list_shards(source_);
    KEELKV_RETURN_IF_ERROR(check_topology());
    KEELKV_RETURN_IF_ERROR(wait_for_import(MonotonicClock::now() + timeout_));
    KEELKV_RETURN_IF_ERROR(copy_libraries(source_, target_));
    KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds horizon, choose_horizon());
    // Each pass handles the keys that were written during the one before.
    for (std::uint64_t previous_count = UINT64_MAX;;) {
      KEELKV_ASSIGN_OR_RETURN(const std::uint64_t count,
                              restore_distant_deadlines(target_, horizon));
      KEELKV_RETURN_IF_ERROR(wait_for_import(MonotonicClock::now() + timeout_));
      if (count < kSlotCount || count > previous_count / 2) return {};
      previous_count = count;
    }
  }

  Result<UnixMilliseconds> choose_horizon() {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> sizes,
                            target_.execute_on_all_shards({"DBSIZE"}));
    const std::int64_t key_count = std::ranges::max(sizes, {}, &resp::Reply::integer).integer;
    return get_unix_milliseconds() + (key_count * kMaxTimePerKey + timeout_ + kHorizonMargin) / 1ms;
  }

  // The first pause ends by itself at `deadline`, in case this process is killed.
  Status finish_target(MonotonicTime deadline) {
    KEELKV_RETURN_IF_ERROR(pause_source(timeout_));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<Checkpoint> checkpoints, wait_for_import(deadline));
    KEELKV_RETURN_IF_ERROR(check_topology());
    KEELKV_RETURN_IF_ERROR(copy_libraries(source_, target_));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> generations, check_markers(checkpoints));

    KEELKV_RETURN_IF_ERROR(
        target_.execute_on_key({"SET", make_state_key(), finishing_state_, "XX"}));
    KEELKV_RETURN_IF_ERROR(finish_slots(target_, generations));
    KEELKV_RETURN_IF_ERROR(pause_source(kFinalPause));
    if (MonotonicClock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "the cutover took more than {} s",
                        to_seconds(timeout_));
    }
    KEELKV_RETURN_IF_ERROR(check_topology());
    KEELKV_RETURN_IF_ERROR(target_.execute_on_key({"DELIFEQ", make_state_key(), finishing_state_}));
    KEELKV_ASSIGN_OR_RETURN(const std::string state, read_state(target_));
    if (state.empty()) return {};
    return make_error(ErrorCode::kCancelled, "an import or another cutover started meanwhile");
  }

  Status send_to_primaries(const client::Command& command) {
    std::vector<client::Request> requests;
    for (const Slot slot : source_.list_first_slots()) requests.push_back({slot, command});
    KEELKV_RETURN_IF_ERROR(source_.execute_all(requests));
    return {};
  }

  Status pause_source(Duration duration) {
    return send_to_primaries({"CLIENT", "PAUSE", std::to_string(duration / 1ms), "WRITE"});
  }

  // The keys that an unfinished slot move has transferred are missing on the target.
  Status check_topology() {
    KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
    if (list_shards(source_) != shards_) {
      return make_error(ErrorCode::kUnavailable, "a primary or a slot of the source has moved");
    }
    std::vector<client::Request> requests;
    for (const Slot slot : source_.list_first_slots())
      requests.push_back({slot, {"CLUSTER", "NODES"}});
    for (const Result<resp::Reply>& nodes : source_.execute_once(requests)) {
      if (!nodes && client::is_standalone_error(nodes.error())) continue;
      if (!nodes) return std::unexpected(nodes.error());
      if (nodes->text.contains("->-") || nodes->text.contains("-<-")) {
        return make_error(ErrorCode::kUnavailable, "the source is moving a slot");
      }
    }
    return {};
  }

  // Returns each shard's checkpoint, once it includes all writes that the source has executed now.
  Result<std::vector<Checkpoint>> wait_for_import(MonotonicTime deadline) {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<ReplicationInfo> infos,
                            read_replication_info(source_, shards_));
    std::vector<Checkpoint> checkpoints;
    while (checkpoints.size() < shards_.size()) {
      const SourceShard& shard = shards_[checkpoints.size()];
      const ReplicationInfo& info = infos[checkpoints.size()];
      KEELKV_ASSIGN_OR_RETURN(
          const std::optional<Checkpoint> checkpoint,
          CheckpointKey(shard.slots, options_.source.database).read_checkpoint(target_));
      const bool is_following = checkpoint && checkpoint->replication_id == info.id;
      if (is_following && checkpoint->offset >= info.offset) {
        checkpoints.push_back(*checkpoint);
      } else if (MonotonicClock::now() < deadline) {
        std::this_thread::sleep_for(kPollInterval);
      } else {
        return make_error(ErrorCode::kTimeout, "`keelkv import --follow` {} source {}",
                          is_following
                              ? fmt::format("is {} bytes behind", info.offset - checkpoint->offset)
                              : "has not loaded",
                          io::format_endpoint(shard.primary));
      }
    }
    return checkpoints;
  }

  // Returns the generation of each slot.
  Result<std::vector<std::string>> check_markers(std::span<const Checkpoint> checkpoints) {
    std::vector<Slot> slots;
    for (const SourceShard& shard : shards_)
      slots.insert(slots.end(), shard.slots.begin(), shard.slots.end());
    KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> markers, read_markers(target_, slots));
    std::span<const resp::Reply> remaining = markers;
    std::vector<std::string> generations(kSlotCount);
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      const SourceShard& shard = shards_[index];
      if (!find_highest_offset(checkpoints[index], remaining.first(shard.slots.size()))) {
        return make_error(ErrorCode::kUnavailable,
                          "the copy of source {} must be reloaded; restart the import",
                          io::format_endpoint(shard.primary));
      }
      remaining = remaining.subspan(shard.slots.size());
      for (const Slot slot : shard.slots) generations[slot] = checkpoints[index].generation;
    }
    return generations;
  }

  const Options& options_;
  const Duration timeout_;
  const std::string finishing_state_ = "finishing " + generate_random_hex(16);
  client::ClusterClient source_;
  client::ClusterClient target_;
  std::vector<SourceShard> shards_;
};

}  // namespace

Result<Duration> run_cutover(const Options& options, Duration timeout) {
  return Cutover(options, timeout).run_steps();
}

}  // namespace keelkv::migration
