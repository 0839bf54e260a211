#include "migration/live_import.h"

#include <algorithm>
#include <list>
#include <thread>

#include "migration/operations.h"
#include "migration/shard_follower.h"
#include "migration/slot_writer.h"
#include "transfer/cluster_contents.h"

namespace keelkv::migration {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kProgressInterval = 1s;
// The loop that polls the source must also notice the end of the migration.
constexpr Duration kSourceTimeout = 3s;
constexpr std::size_t kTotalLoadThreadCount = 24;

// Runs one follower for each shard of the source's current topology.
class LiveImport {
 public:
  explicit LiveImport(const Options& options)
      : options_(options),
        source_(limit_timeout(options.source, kSourceTimeout)),
        target_(options.target) {}
  ~LiveImport() { stop_followers(); }

  Status run_until_cutover() {
    KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
    KEELKV_RETURN_IF_ERROR(target_.refresh_topology());
    shards_ = list_shards(source_);
    // A missing permission must show before the load.
    if (const auto libraries = read_source_libraries(source_);
        !libraries && libraries.error().code != ErrorCode::kUnavailable) {
      return std::unexpected(libraries.error());
    }
    KEELKV_ASSIGN_OR_RETURN(const Control control, take_ownership());
    const Status status = follow_source(control);
    stop_followers();
    if (status) return report_end(control);
    const bool is_unused = control.phase == Phase::kStarting && !counters_.has_loaded_shard;
    return make_error(status.error().code, "{}{}", status.error().message,
                      abort_if_unused(is_unused));
  }

 private:
  void stop_followers() {
    for (ShardFollower& follower : followers_) follower.request_stop();
    followers_.clear();
  }

  Status check_target_is_empty() {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> sizes,
                            target_.execute_on_all_shards({"DBSIZE"}));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> libraries,
                            transfer::read_libraries(target_));
    std::int64_t key_count = 0;
    for (const resp::Reply& size : sizes) key_count += size.integer;
    if (key_count == 0 && libraries.empty()) return {};
    return make_error(
        ErrorCode::kAlreadyExists,
        "--follow needs an empty cluster, but this one has {} keys and {} function libraries",
        key_count, libraries.size());
  }

  Status check_source_of_copy() {
    KEELKV_ASSIGN_OR_RETURN(const auto infos, read_replication_info(source_, shards_));
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      KEELKV_ASSIGN_OR_RETURN(const auto slots, read_slots(target_, shards_[index].slots));
      KEELKV_RETURN_IF_ERROR(check_history(source_, shards_[index], infos[index], slots));
    }
    return {};
  }

  // An import of another source must fail before it displaces the owner. Each follower repeats the
  // check, so a source shard that is unavailable does not prevent the start.
  Result<Control> take_ownership() {
    if (const Status status = check_source_of_copy();
        !status && status.error().code != ErrorCode::kUnavailable) {
      if (status.error().code != ErrorCode::kAlreadyExists || !options_.may_replace_copy) {
        return std::unexpected(status.error());
      }
      KEELKV_RETURN_IF_ERROR(abort_migration(target_));
    }
    return update_control(target_, [&](Control& control) -> Status {
      if (control.phase == Phase::kFinishing || is_aborted(control.phase) ||
          is_restore(control.phase)) {
        return make_error(ErrorCode::kAlreadyExists, "{}", describe_phase(control.phase));
      }
      if (control.phase == Phase::kNone) {
        KEELKV_RETURN_IF_ERROR(check_target_is_empty());
        control = {.phase = Phase::kStarting, .migration_id = generate_id()};
      }
      control.owner_id = owner_id_;
      return {};
    });
  }

  Status check_owner(const Control& control) const {
    if (control.owner_id == owner_id_) return {};
    return make_error(ErrorCode::kAlreadyExists, "another import has taken over the migration");
  }

  // A source can take minutes to begin its snapshot, and its slots must not read as empty
  // meanwhile. This follows BEGIN on all slots for the reason that allow_reads() gives.
  Status mark_slots_as_incomplete() {
    KEELKV_ASSIGN_OR_RETURN(const Control control, update_control(target_, [&](Control& current) {
                              if (current.phase == Phase::kStarting) ++current.epoch;
                              return check_owner(current);
                            }));
    if (control.phase != Phase::kStarting) return {};
    SlotWriter writer(target_, control, std::stop_token());
    KEELKV_RETURN_IF_ERROR(writer.acquire(list_all_slots()));
    for (const Slot slot : list_all_slots()) writer.add_origin(slot, {});
    return writer.flush();
  }

  Status start_migration(const Control& control) {
    KEELKV_RETURN_IF_ERROR(begin_slots(target_, control));
    // A client may have loaded a library since the first check.
    KEELKV_RETURN_IF_ERROR(check_target_is_empty());
    // An abort or another import has fenced the writer, which the next steps report.
    if (const Status status = mark_slots_as_incomplete(); !status && !is_fenced(status.error()))
      return status;
    KEELKV_RETURN_IF_ERROR(update_control(target_, [&](Control& current) {
      if (current.phase == Phase::kStarting) current.phase = Phase::kFollowing;
      return check_owner(current);
    }));
    return {};
  }

  Status follow_source(const Control& initial_control) {
    if (initial_control.phase == Phase::kStarting) {
      KEELKV_RETURN_IF_ERROR(start_migration(initial_control));
    }
    update_followers();
    for (MonotonicTime progress_time = MonotonicClock::now();;) {
      std::this_thread::sleep_for(kPollInterval);
      const Result<Control> control = read_control(target_);
      if (control && control->phase == Phase::kNone) break;
      if (control) KEELKV_RETURN_IF_ERROR(check_owner(*control));
      if (!control) fmt::print(stderr, "KeelKV is unavailable: {}\n", control.error().message);
      for (ShardFollower& follower : followers_) KEELKV_RETURN_IF_ERROR(follower.poll_status());
      if (source_.refresh_topology()) {
        follow_topology();
        if (control) update_libraries(*control);
      }
      if (MonotonicClock::now() < progress_time) continue;
      print_progress();
      progress_time = MonotonicClock::now() + kProgressInterval;
    }
    return {};
  }

  Status report_end(const Control& control) {
    KEELKV_ASSIGN_OR_RETURN(const bool is_aborted, was_aborted(target_, control.migration_id));
    if (is_aborted) {
      return make_error(ErrorCode::kCancelled, "the migration was aborted, and its copy deleted");
    }
    fmt::print("The migration has ended.\n");
    return {};
  }

  // A migration that never had a complete slot must not keep the cluster from other uses. Returns
  // the text that follows the import's error.
  std::string_view abort_if_unused(bool is_unused) {
    const Result<Control> control = read_control(target_);
    if (!control || control->owner_id != owner_id_) return "";
    if (is_unused && abort_migration(target_, owner_id_)) return "";
    return "\nKeelKV refuses writes until the migration ends. Run the import again to continue it, "
           "or `keelkv migration abort` to delete the copy";
  }

  // The shards differ while a client loads a library into one after another, so a failure is not
  // final. The cutover makes the last copy.
  void update_libraries(const Control& control) {
    const std::uint64_t change_count = counters_.library_change_count;
    if (control.phase != Phase::kFollowing || change_count == copied_library_change_count_) return;
    const Status status = explain_denial(copy_libraries(source_, target_, control));
    if (status) {
      copied_library_change_count_ = change_count;
    } else if (!is_fenced(status.error()) &&
               std::exchange(library_error_, status.error().message) != status.error().message) {
      fmt::print(stderr, "Cannot copy the function libraries yet: {}\n", library_error_);
    }
  }

  // Nodes disagree during a change, so a topology counts once two successive nodes have reported
  // it.
  void follow_topology() {
    const std::vector<SourceShard> previous = std::exchange(shards_, list_shards(source_));
    if (previous == shards_) update_followers();
  }

  // Obsolete followers end first, so that no slot has two writers.
  void update_followers() {
    followers_.remove_if([&](const ShardFollower& follower) {
      return std::ranges::count(shards_, follower.get_shard()) == 0;
    });
    const std::size_t thread_count =
        std::max<std::size_t>(kTotalLoadThreadCount / shards_.size(), 1);
    for (const SourceShard& shard : shards_) {
      if (std::ranges::count(followers_, shard, &ShardFollower::get_shard) > 0) continue;
      options_.source.fallback_endpoints = source_.get_known_addresses();
      options_.target.fallback_endpoints = target_.get_known_addresses();
      followers_.emplace_back(options_, owner_id_, shard, thread_count, counters_);
    }
  }

  void print_progress() {
    std::vector<SourceShard> followed_shards;
    std::int64_t lag_bytes = 0;
    for (const ShardFollower& follower : followers_) {
      if (const std::optional<std::int64_t> offset = follower.get_applied_offset()) {
        followed_shards.push_back(follower.get_shard());
        lag_bytes -= *offset;
      }
    }
    std::string lag = "unknown";
    if (followed_shards.size() == followers_.size()) {
      if (const auto infos = read_replication_info(source_, followed_shards)) {
        for (const ReplicationInfo& info : *infos) lag_bytes += info.offset;
        lag = fmt::format("{} bytes", lag_bytes);
      }
    }
    fmt::print(stderr, "Following {} of {} shards: {} keys loaded, {} writes applied, lag {}\n",
               followed_shards.size(), followers_.size(), counters_.loaded_key_count.load(),
               counters_.write_count.load(), lag);
  }

  Options options_;
  const std::uint64_t owner_id_ = generate_id();
  client::ClusterClient source_;
  client::ClusterClient target_;
  std::vector<SourceShard> shards_;
  Counters counters_;
  std::uint64_t copied_library_change_count_ = 0;
  std::string library_error_;
  std::list<ShardFollower> followers_;
};

}  // namespace

Status run_live_import(const Options& options) { return LiveImport(options).run_until_cutover(); }

}  // namespace keelkv::migration
