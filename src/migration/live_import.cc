#include "migration/live_import.h"

#include <algorithm>
#include <list>
#include <thread>

#include "migration/shard_follower.h"
#include "transfer/cluster_contents.h"

namespace keelkv::migration {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kProgressInterval = 1s;
constexpr std::size_t kTotalLoadThreadCount = 12;

// Runs one follower for each shard of the source's current topology.
class LiveImport {
 public:
  explicit LiveImport(const Options& options)
      : options_(options), source_(options.source), target_(options.target) {}
  ~LiveImport() {
    for (ShardFollower& follower : followers_) follower.request_stop();
  }

  Status run_until_cutover() {
    KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
    KEELKV_RETURN_IF_ERROR(target_.refresh_topology());
    KEELKV_RETURN_IF_ERROR(begin_migration());
    KEELKV_RETURN_IF_ERROR(copy_libraries(source_, target_));
    shards_ = list_shards(source_);
    update_followers();
    for (MonotonicTime progress_time = MonotonicClock::now();;) {
      std::this_thread::sleep_for(kPollInterval);
      const Result<std::string> state = read_state(target_);
      if (state && state->empty()) break;
      if (!state) fmt::print(stderr, "KeelKV is unavailable: {}\n", state.error().message);
      for (ShardFollower& follower : followers_) KEELKV_RETURN_IF_ERROR(follower.poll_status());
      poll_topology();
      if (MonotonicClock::now() < progress_time) continue;
      print_progress();
      progress_time = MonotonicClock::now() + kProgressInterval;
    }
    fmt::print("The migration has ended.\n");
    return {};
  }

 private:
  // Resetting the state also makes an unfinished cutover fail.
  Status begin_migration() {
    KEELKV_ASSIGN_OR_RETURN(
        const resp::Reply reset,
        target_.execute_on_key({"SET", make_state_key(), kFollowingState, "XX"}));
    if (!reset.is_null()) return {};
    KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> sizes,
                            target_.execute_on_all_shards({"DBSIZE"}));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> libraries,
                            transfer::read_libraries(target_));
    std::int64_t key_count = 0;
    for (const resp::Reply& size : sizes) key_count += size.integer;
    if (key_count > 0 || !libraries.empty()) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "--follow needs an empty cluster, but this one has {} keys and {} function libraries",
          key_count, libraries.size());
    }
    KEELKV_RETURN_IF_ERROR(target_.execute_on_key({"SET", make_state_key(), kFollowingState}));
    return {};
  }

  // Nodes disagree during a change, so a topology counts once two successive nodes have reported
  // it.
  void poll_topology() {
    if (!source_.refresh_topology()) return;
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
      followers_.emplace_back(options_, shard, thread_count, counters_);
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

  const Options& options_;
  client::ClusterClient source_;
  client::ClusterClient target_;
  std::vector<SourceShard> shards_;
  Counters counters_;
  std::list<ShardFollower> followers_;
};

}  // namespace

Status run_live_import(const Options& options) { return LiveImport(options).run_until_cutover(); }

}  // namespace keelkv::migration
