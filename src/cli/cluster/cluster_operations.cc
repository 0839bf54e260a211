#include "cli/cluster/cluster_operations.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <map>
#include <thread>

#include "base/cluster_version.h"
#include "base/release.h"
#include "base/slot_parsing.h"
#include "cli/cluster/load_tables.h"
#include "cli/cluster/status_table.h"
#include "config/configuration.h"
#include "control/planning/upgrading.h"

namespace keelkv::cli {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr int kIdleTimePerRequestTime = 4;
constexpr Duration kProgressInterval = 1s;
constexpr Duration kCancellationDelay = 2s;
constexpr Duration kUnreachableTimeout = 60s;
// A handover or a forced recovery takes well under a second, or does not happen.
constexpr Duration kElectionTimeout = 30s;
// The controller records a forced recovery within this time.
constexpr Duration kRecoveryRecordTimeout = 3s;
// Every node has noticed a silent log node, and reported that, within this time.
constexpr Duration kFailureDetectionTimeout = 3s;
constexpr Duration kSnapshotRetryInterval = 3s;
constexpr std::size_t kMaxConcurrentSnapshots = 16;
constexpr const char* kSystemShardName = "system";
constexpr const char* kDataLossWarning =
    "Each of these shards continues from its most recent reachable log or replica.\n"
    "Later acknowledged writes would be lost. A missing member that returns with them only "
    "quarantines them.\n";
constexpr const char* kOutdatedMapProgress = "waiting for the current cluster map";
constexpr const char* kClearScreen = "\x1b[H\x1b[2J";

void print_text(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fflush(stdout);
}

const Json* find_element(const Json& array, const char* key, const Json& value) {
  const auto element = std::ranges::find_if(
      array, [&](const Json& candidate) { return candidate.at(key) == value; });
  return element == array.end() ? nullptr : &*element;
}

bool has_primary(const Json& shard) { return !shard.at("primary").is_null(); }

bool is_log_deleted(const Json& shard) { return shard.value("is_log_deleted", false); }

bool is_unreadable(const Json& member) { return member.value("is_unreadable", false); }

// Returns whether `log` may have a primary that the reporting node cannot reach.
bool has_following_member(const Json& log) {
  return std::ranges::any_of(log.at("log_members"), [](const Json& member) {
    return member.value("is_following_primary", false);
  });
}

// Returns the object that describes the log of the shard `name`, or nullptr.
const Json* find_log_status(const Json& status, const std::string& name) {
  return name == kSystemShardName ? &status.at("cluster")
                                  : find_shard_status(status, std::stoul(name));
}

bool lacks_primary(const Json& status, const std::string& name) {
  const Json* log = find_log_status(status, name);
  return log != nullptr && log->at(name == kSystemShardName ? "controller" : "primary").is_null();
}

// Returns whether no copy of the shard `name` can load. Two corrupt snapshots may add up to one.
bool has_only_corrupt_snapshot(const Json& status, const std::string& name) {
  if (name == kSystemShardName || !lacks_primary(status, name)) return false;
  const Json& shard = *find_log_status(status, name);
  const auto has_snapshot = [](const Json& member) { return member.at("snapshot_lsn") != 0; };
  const auto is_corrupt = [](const Json& member) {
    return member.value("is_snapshot_corrupt", false);
  };
  return shard.at("replicas").empty() && std::ranges::any_of(shard.at("log_members"), is_corrupt) &&
         std::ranges::count_if(shard.at("log_members"), has_snapshot) == 1;
}

std::string describe_pending(std::size_t count, std::string_view what) {
  return count == 0 ? std::string() : fmt::format("{} {}", count, what);
}

// A node that is starting or cut off may show no change, or the state before it.
bool has_current_map(const Json& status) {
  const Json& cluster = status.at("cluster");
  return cluster.at("is_initialized") && !cluster.at("controller").is_null() &&
         cluster.value("is_map_confirmed", true);
}

std::string describe_missing_primaries(const Json& status) {
  if (!status.at("cluster").at("is_initialized")) return "waiting for the cluster map";
  const Json& shards = status.at("shards");
  return describe_pending(shards.size() - std::ranges::count_if(shards, has_primary),
                          "shards have no primary");
}

std::string describe_undiagnosed_shards(const Json& status) {
  if (!status.at("cluster").at("is_initialized")) return describe_missing_primaries(status);
  const auto is_undiagnosed = [](const Json& shard) {
    return !has_primary(shard) && !shard.at("needs_forced_recovery") && !is_log_deleted(shard);
  };
  return describe_pending(std::ranges::count_if(status.at("shards"), is_undiagnosed),
                          "shards are starting");
}

// Returns whether the answer to which shards need a forced recovery may be about to change: a shard
// has no primary and needs none, and either no shard does, or the nodes disagree on whether its
// primary or one of its members is reachable.
bool is_diagnosis_pending(const Json& status) {
  bool needs_recovery = false;
  bool is_undiagnosed = false;
  bool is_disputed = false;
  const auto check_log = [&](const Json& log, const char* primary_key) {
    needs_recovery |= log.at("needs_forced_recovery").get<bool>();
    if (!log.at(primary_key).is_null() || log.at("needs_forced_recovery") || is_log_deleted(log))
      return;
    is_undiagnosed = true;
    is_disputed |= has_following_member(log);
    for (const Json& member : log.at("log_members")) {
      const Json* node = find_element(status.at("nodes"), "name", member.at("node"));
      is_disputed |=
          member.at("health") == "unreachable" && node != nullptr && node->at("is_reachable");
    }
  };
  check_log(status.at("cluster"), "controller");
  for (const Json& shard : status.at("shards")) check_log(shard, "primary");
  return is_disputed || (is_undiagnosed && !needs_recovery);
}

std::string describe_rebalancing(const Json& status) {
  if (!has_current_map(status)) return kOutdatedMapProgress;
  if (!status.at("cluster").at("is_rebalancing")) return {};
  std::vector<std::string> counts;
  for (const Json& node : status.at("nodes")) {
    const std::string name = node.at("name");
    if (!node.at("is_reachable")) return fmt::format("rebalancing waits for node {}", name);
    counts.push_back(fmt::format("{} {}", name, node.at("shard_count").dump()));
  }
  return fmt::format("rebalancing; shards per node: {}", fmt::join(counts, ", "));
}

// A node of an older release takes its own newest version for the final one.
Result<std::string> describe_finalization(const Json& status) {
  const Json& cluster = status.at("cluster");
  if (!cluster.contains("newest_version") ||
      cluster.at("newest_version") < get_version_number(kNewestClusterVersion)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "upgrade these processes to release {} before finalizing: {}, and any other "
                      "for which `keelkv cluster status` shows an older release",
                      get_release(), cluster.at("reported_by").get<std::string>());
  }
  if (cluster.at("version") == cluster.at("newest_version")) return "";
  return "waiting for every log node to store the cluster version";
}

Result<std::vector<Json>> select_shards(const Json& status, std::optional<ShardId> shard_id) {
  if (!shard_id) return status.at("shards").get<std::vector<Json>>();
  const Json* shard = find_shard_status(status, *shard_id);
  if (shard == nullptr) return make_error(ErrorCode::kNotFound, "there is no shard {}", *shard_id);
  return std::vector<Json>(1, *shard);
}

// Requests snapshots, a few shards at a time, until each log is trimmed up to its target.
class SnapshotRun {
 public:
  SnapshotRun(AdminClient& client, const std::vector<Json>& shards) : client_(client) {
    for (const Json& shard : shards) targets_[shard.at("id")] = {};
  }

  Result<std::string> advance(const Json& status) {
    for (const Json& shard : status.at("shards")) {
      const auto target = targets_.find(shard.at("id"));
      if (target != targets_.end() && target->second.lsn == kUnknownLsn && has_primary(shard)) {
        target->second.lsn = shard.at("commit_lsn");
      }
    }
    const bool has_stopped_backup =
        std::ranges::any_of(status.value("archive_holds", Json::array()),
                            [](const Json& hold) { return !hold.at("is_backup_running"); });
    std::erase_if(targets_, [&](const auto& entry) {
      const Json* shard = find_shard_status(status, entry.first);
      if (shard == nullptr) return status.at("cluster").at("is_initialized").get<bool>();
      if (shard->at("trim_lsn") >= entry.second.lsn) return true;
      const bool is_held = has_stopped_backup && shard->at("is_trim_held") &&
                           shard->at("snapshot_lsn") >= entry.second.lsn;
      held_count_ += is_held ? 1 : 0;
      return is_held;
    });
    std::size_t running_count = 0;
    for (auto& [id, target] : targets_) {
      const Json* shard = find_shard_status(status, id);
      if (shard == nullptr || target.lsn == kUnknownLsn ||
          shard->at("snapshot_lsn") >= target.lsn) {
        continue;
      }
      if (++running_count > kMaxConcurrentSnapshots) break;
      if (shard->at("is_taking_snapshot") || MonotonicClock::now() < target.retry_time) continue;
      if (target.retry_time != MonotonicTime()) KEELKV_RETURN_IF_ERROR(check_memory(status));
      target.retry_time = MonotonicClock::now() + kSnapshotRetryInterval;
      // Any other failure is retried, and its cause is among the problems in the status.
      const Result<Json> reply = client_.execute_command({"SNAPSHOT", std::to_string(id)});
      if (!reply && reply.error().code == ErrorCode::kPermissionDenied) {
        return std::unexpected(reply.error());
      }
    }
    return describe_pending(targets_.size(), "logs are not trimmed yet");
  }

  // Returns how many logs have their snapshot, but wait for a backup that is not running.
  std::size_t get_held_count() const { return held_count_; }

 private:
  // Fails if a snapshot could not be checked within the memory limit.
  static Status check_memory(const Json& status) {
    for (const Json& problem : status.at("problems")) {
      const std::string message = problem.at("message");
      if (message.contains("a second copy of"))
        return make_error(ErrorCode::kNoSpace, "{}; start a replica, or raise the limit", message);
    }
    return {};
  }

  // Only a primary knows that no later write is committed.
  static constexpr Lsn kUnknownLsn = std::numeric_limits<std::int64_t>::max();

  struct Target {
    Lsn lsn = kUnknownLsn;
    MonotonicTime retry_time;
  };

  AdminClient& client_;
  std::map<ShardId, Target> targets_;
  std::size_t held_count_ = 0;
};

// Forces the election of shards. A node first has a replica saved that is newer than every log,
// and has to be asked again after that.
class RecoveryRun {
 public:
  RecoveryRun(AdminClient& client, const RequiredNodes& required_nodes) : client_(client) {
    for (const auto& [name, nodes] : required_nodes) targets_[name].required_nodes = nodes;
  }

  Result<std::string> advance(const Json& status) {
    std::vector<std::string> saving_names;
    for (auto& [name, target] : targets_) {
      if (target.is_started || !lacks_primary(status, name)) {
        target.is_started = true;
      } else if (target.save_count <= kMaxSaveCount &&
                 saving_names.size() < kMaxConcurrentSnapshots) {
        KEELKV_RETURN_IF_ERROR(advance_target(status, name, target));
        if (!target.is_started && target.save_count <= kMaxSaveCount) saving_names.push_back(name);
      }
    }
    if (saving_names.empty()) return "";
    return fmt::format("saving a replica of shard {}", fmt::join(saving_names, ", "));
  }

  std::vector<std::string> list_shards(bool is_started) const {
    std::vector<std::string> names;
    for (const auto& [name, target] : targets_) {
      if (target.is_started == is_started) names.push_back(name);
    }
    return names;
  }

  // Names the shards that depend on records that the recovered logs lack.
  std::string describe_lost_causes(const Json& status) const {
    std::string text;
    for (const Json& shard : status.at("shards")) {
      for (const Json& cause :
           shard.value("transactions", Json::object()).value("causes", Json::array())) {
        const auto target = targets_.find(cause.at("shard").dump());
        if (target == targets_.end() || !target->second.kept_lsn ||
            cause.at("lsn").get<Lsn>() <= *target->second.kept_lsn)
          continue;
        text += fmt::format(
            "Shard {} may have half of a transaction or slot move: it depends on LSN {} of shard "
            "{}, which continues after LSN {}.\n",
            shard.at("id").dump(), cause.at("lsn").dump(), target->first, *target->second.kept_lsn);
      }
    }
    return text;
  }

 private:
  static constexpr int kMaxSaveCount = 3;

  struct Target {
    std::vector<std::string> required_nodes;
    bool is_started = false;
    int save_count = 0;
    MonotonicTime retry_time;
    std::optional<Lsn> kept_lsn;  // The forced election adopts the log up to here.
  };

  static Lsn find_kept_lsn(const Json& log, const std::vector<std::string>& required_nodes) {
    Lsn lsn = 0;
    for (const Json& member : log.at("log_members")) {
      if (std::ranges::count(required_nodes, member.at("node").get<std::string>()) > 0)
        lsn = std::max({lsn, member.value("last_lsn", Lsn()), member.value("snapshot_lsn", Lsn())});
    }
    return std::max(lsn, log.value("commit_lsn", Lsn()));
  }

  Status advance_target(const Json& status, const std::string& name, Target& target) {
    const bool is_saving =
        target.save_count > 0 && find_log_status(status, name)->value("is_taking_snapshot", false);
    // A copy learns of a stored snapshot up to a second later.
    if (is_saving) target.retry_time = MonotonicClock::now() + kSnapshotRetryInterval / 2;
    if (MonotonicClock::now() < target.retry_time) return {};
    std::vector<std::string> arguments = {"FORCE-RECOVER", name};
    arguments.insert(arguments.end(), target.required_nodes.begin(), target.required_nodes.end());
    const Result<Json> reply = client_.execute_command(arguments);
    if (!reply) {
      // The node refuses a shard that has elected a primary since `status`.
      const Result<Json> later_status = client_.fetch_status();
      target.is_started = later_status && !lacks_primary(*later_status, name);
      return target.is_started ? Status() : std::unexpected(reply.error());
    }
    target.is_started = !reply->value("is_saving_replica", false);
    if (target.is_started)
      target.kept_lsn = find_kept_lsn(*find_log_status(status, name), target.required_nodes);
    ++target.save_count;
    target.retry_time = MonotonicClock::now() + kSnapshotRetryInterval;
    return {};
  }

  AdminClient& client_;
  std::map<std::string, Target> targets_;
};

// An unreachable member of a shard that is not recovered may hold a move of slots from `shard_id`.
Status check_unselected_shards(const Json& status, ShardId shard_id) {
  const Json& cluster = status.at("cluster");
  if (!cluster.value("has_unverified_slots", false) && !cluster.value("is_resharding", false))
    return {};
  for (const Json& shard : status.at("shards")) {
    if (shard.at("id") == shard_id || has_primary(shard)) continue;
    if (const Json* member = find_element(shard.at("log_members"), "health", "unreachable")) {
      return make_error(
          ErrorCode::kUnavailable,
          "shard {} was not recovered: shard {} may have taken some of its slots. Start "
          "log node {}, or recover both by omitting --shard",
          shard_id, shard.at("id").dump(), member->at("node").get<std::string>());
    }
  }
  return {};
}

Status check_deleted_logs(const Json& status) {
  for (const Json& shard : status.at("shards")) {
    if (!is_log_deleted(shard)) continue;
    return make_error(ErrorCode::kUnavailable,
                      "shard {0} was not recovered: none of its log nodes has its log. If a "
                      "resharding has removed it, erase it with `keelkv cluster force-recover "
                      "--shard {0}`; otherwise restore a backup",
                      shard.at("id").dump());
  }
  return {};
}

// A recovered shard serves at once, unless the map records its own forced recovery by then.
bool is_recovery_unrecorded(const Json& status) {
  return !status.at("cluster").value("has_unverified_slots", true) &&
         !describe_missing_primaries(status).empty();
}

std::unexpected<Error> make_unaccepted_loss_error() {
  return make_error(ErrorCode::kCancelled,
                    "nothing was changed; repeat with --accept-data-loss to proceed");
}

std::string describe_possible_loss(const std::string& shard_name, const Json& members) {
  std::vector<std::string> parts;
  for (const Json& member : members) {
    const std::string health = member.at("health");
    const std::string extent =
        health == "unreachable" ? "" : fmt::format(" up to LSN {}", member.at("last_lsn").dump());
    parts.push_back(
        fmt::format("{} {}{}{}", member.at("node").get<std::string>(), health, extent,
                    is_unreadable(member) ? " (lost from its first unreadable entry)" : ""));
  }
  return fmt::format("shard {}: {}\n", shard_name, fmt::join(parts, ", "));
}

}  // namespace

ClusterOperations::ClusterOperations(AdminClient client, std::optional<Duration> timeout)
    : client_(std::move(client)),
      deadline_(timeout ? MonotonicClock::now() + *timeout : MonotonicTime::max()) {}

Status ClusterOperations::print_status(bool as_json, std::optional<Duration> watch_interval) {
  const auto format_status = [&](const Json& status) {
    return as_json ? status.dump(watch_interval ? -1 : 2) + "\n" : format_cluster_status(status);
  };
  KEELKV_ASSIGN_OR_RETURN(const Json first_status, client_.fetch_status());
  std::string text = format_status(first_status);
  while (true) {
    if (watch_interval && !as_json && isatty(STDOUT_FILENO) != 0) text.insert(0, kClearScreen);
    print_text(text);
    if (!watch_interval || MonotonicClock::now() >= deadline_ || std::ferror(stdout) != 0)
      return {};
    std::this_thread::sleep_for(*watch_interval);
    const Result<Json> status = client_.fetch_status();
    if (!status) fmt::print(stderr, "keelkv: {}\n", status.error().message);
    text = status ? format_status(*status) : "";
  }
}

Status ClusterOperations::print_load(bool as_json) {
  KEELKV_ASSIGN_OR_RETURN(const Json report, start_change({"TOP"}));
  print_text(as_json ? report.dump(2) + "\n" : format_load_tables(report));
  return {};
}

Status ClusterOperations::check_status(bool as_json) {
  KEELKV_ASSIGN_OR_RETURN(const Json status, client_.fetch_status());
  print_text(as_json ? status.dump(2) + "\n" : format_cluster_status(status));
  const std::size_t problem_count = status.at("problems").size();
  if (problem_count == 0) return {};
  return make_error(ErrorCode::kUnavailable, "the cluster has {} problem{}", problem_count,
                    problem_count == 1 ? "" : "s");
}

Status ClusterOperations::initialize(std::uint32_t shard_count) {
  KEELKV_RETURN_IF_ERROR(start_change({"INIT", std::to_string(shard_count)}));
  KEELKV_RETURN_IF_ERROR(wait_until_done(describe_missing_primaries));
  print_text(fmt::format("The cluster serves with {} shards.\n", shard_count));
  return {};
}

Status ClusterOperations::take_snapshots(std::optional<ShardId> shard_id) {
  KEELKV_ASSIGN_OR_RETURN(const Json status, client_.fetch_status());
  KEELKV_ASSIGN_OR_RETURN(const std::vector<Json> shards, select_shards(status, shard_id));
  if (shards.empty()) return make_error(ErrorCode::kUnavailable, "the cluster has no shard");
  SnapshotRun run(client_, shards);
  KEELKV_RETURN_IF_ERROR(wait_until_done(std::bind_front(&SnapshotRun::advance, &run)));
  print_text(
      fmt::format("The logs of {} shards are trimmed.\n", shards.size() - run.get_held_count()));
  if (run.get_held_count() > 0) {
    print_text(fmt::format(
        "{} shards have a snapshot, but keep their logs for an archive without a running backup. "
        "Start that backup, or run `keelkv backup retire`.\n",
        run.get_held_count()));
  }
  return {};
}

Status ClusterOperations::force_recover(std::optional<ShardId> shard_id, bool accepts_data_loss) {
  // Another node may have an outdated map.
  client_.keep_node();
  KEELKV_ASSIGN_OR_RETURN(Json status, fetch_status_with_newest_map());
  const MonotonicTime deadline =
      std::min(deadline_, MonotonicClock::now() + kFailureDetectionTimeout);
  const auto is_pending = [&] {
    if (!shard_id) return is_diagnosis_pending(status);
    const Json* shard = find_shard_status(status, *shard_id);
    return shard != nullptr && !has_primary(*shard) && has_following_member(*shard);
  };
  while (is_pending() && MonotonicClock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    KEELKV_ASSIGN_OR_RETURN(status, fetch_status_with_newest_map());
  }
  if (shard_id) {
    const Json unknown_logs = status.at("cluster").value("unknown_logs", Json::array());
    const bool has_log = std::ranges::count(unknown_logs, Json(*shard_id)) > 0;
    const Json* shard = find_shard_status(status, *shard_id);
    if (has_log || (shard != nullptr && is_log_deleted(*shard)))
      return abandon_shard(*shard_id, has_log, accepts_data_loss);
  }
  KEELKV_ASSIGN_OR_RETURN(const bool has_recovered,
                          recover_selection(status, status, shard_id, accepts_data_loss));
  if (!shard_id) {
    KEELKV_ASSIGN_OR_RETURN(const Json last_status, client_.fetch_status());
    KEELKV_RETURN_IF_ERROR(check_deleted_logs(last_status));
  }
  if (!has_recovered) print_text("No selected shard needs a forced recovery.\n");
  return {};
}

Status ClusterOperations::abandon_shard(ShardId shard_id, bool has_log, bool accepts_data_loss) {
  print_text(fmt::format(
      "shard {}: {}\nOther shards take its slots, and any keys that it has read as missing.\n",
      shard_id,
      has_log ? "the cluster map does not know it, and its log would be quarantined"
              : "none of its log nodes has its log"));
  if (!accepts_data_loss) return make_unaccepted_loss_error();
  KEELKV_RETURN_IF_ERROR(client_.execute_command({"FORCE-RECOVER", std::to_string(shard_id)}));
  print_text(fmt::format("Abandoned shard {}.\n", shard_id));
  return {};
}

// Only a node with the newest cluster map recovers the system shard.
Result<Json> ClusterOperations::fetch_status_with_newest_map() {
  KEELKV_ASSIGN_OR_RETURN(Json status, client_.fetch_status());
  const Json& cluster = status.at("cluster");
  const Json* node = find_element(status.at("nodes"), "name", cluster.value("newest_map_node", ""));
  if (!cluster.at("needs_forced_recovery") || node == nullptr ||
      node->at("name") == cluster.at("reported_by")) {
    return status;
  }
  KEELKV_RETURN_IF_ERROR(client_.prefer_node(*node));
  return client_.fetch_status();
}

Result<bool> ClusterOperations::recover_selection(const Json& status, const Json& first_status,
                                                  std::optional<ShardId> shard_id,
                                                  bool accepts_data_loss) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<Json> shards, select_shards(status, shard_id));
  const Json& cluster = status.at("cluster");
  RequiredNodes required_nodes;
  const auto add_shard = [&](const std::string& name, const Json& members) {
    std::vector<std::string>& nodes = required_nodes[name];
    for (const Json& member : members) {
      // The operator has accepted only the loss of the nodes that were unreachable at first.
      const Json* node = find_element(first_status.at("nodes"), "name", member.at("node"));
      const bool was_reachable =
          &status != &first_status && node != nullptr && node->at("is_reachable");
      if (was_reachable || (member.at("health") != "unreachable" && !is_unreadable(member)))
        nodes.push_back(member.at("node"));
    }
    print_text(describe_possible_loss(name, members));
  };
  const bool recovers_system = !shard_id && cluster.at("needs_forced_recovery");
  if (recovers_system) add_shard(kSystemShardName, cluster.at("log_members"));
  for (const Json& shard : shards) {
    if (shard_id ? !has_primary(shard) && !has_following_member(shard)
                 : shard.at("needs_forced_recovery").get<bool>()) {
      add_shard(shard.at("id").dump(), shard.at("log_members"));
    }
  }
  if (required_nodes.empty()) return false;
  if (shard_id) KEELKV_RETURN_IF_ERROR(check_unselected_shards(status, *shard_id));
  print_text(kDataLossWarning);
  for (const Json& node : status.at("nodes")) {
    if (node.at("role") != "data" || node.at("is_reachable")) continue;
    print_text(
        fmt::format("Data node {} is unreachable. Writes that only it holds would be lost.\n",
                    node.at("name").get<std::string>()));
  }
  if (!accepts_data_loss) {
    if (shards.empty())
      print_text("The other shards are known only once the system shard serves.\n");
    return make_unaccepted_loss_error();
  }
  // The other shards follow once the nodes can confirm their users again.
  if (recovers_system) required_nodes = {{kSystemShardName, required_nodes.at(kSystemShardName)}};
  KEELKV_RETURN_IF_ERROR(recover_shards(required_nodes));
  if (!recovers_system) return true;
  // The map may only now be readable, and the copies of its shards are then just starting.
  KEELKV_RETURN_IF_ERROR(wait_until_done(
      [deadline = MonotonicClock::now() + kRecoveryRecordTimeout](const Json& current) {
        return MonotonicClock::now() < deadline && is_recovery_unrecorded(current)
                   ? "waiting for the controller"
                   : describe_undiagnosed_shards(current);
      },
      kElectionTimeout));
  KEELKV_ASSIGN_OR_RETURN(const Json later_status, client_.fetch_status());
  KEELKV_RETURN_IF_ERROR(
      recover_selection(later_status, first_status, std::nullopt, accepts_data_loss));
  return true;
}

Status ClusterOperations::fail_over_shard(ShardId shard_id, const std::string& successor) {
  std::vector<std::string> arguments = {"FAILOVER-SHARD", std::to_string(shard_id)};
  if (!successor.empty()) arguments.push_back(successor);
  KEELKV_ASSIGN_OR_RETURN(const Json reply, start_change(arguments));
  return wait_for_handovers(reply);
}

Status ClusterOperations::fail_over_node(const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const Json reply, start_change({"FAILOVER-NODE", name}));
  return wait_for_handovers(reply);
}

Status ClusterOperations::add_node(const std::filesystem::path& configuration_file,
                                   const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const std::string text, config::read_small_file(configuration_file));
  KEELKV_RETURN_IF_ERROR(config::parse_configuration(text, configuration_file));
  KEELKV_RETURN_IF_ERROR(start_change({"ADD-NODE", name, text}));
  print_text(
      fmt::format("Node {} is in the cluster, and receives its share of the shards once it "
                  "runs. `keelkv cluster rebalance` waits for that.\n",
                  name));
  return {};
}

Status ClusterOperations::remove_node(const std::string& name) {
  KEELKV_RETURN_IF_ERROR(start_change({"REMOVE-NODE", name}));
  KEELKV_RETURN_IF_ERROR(wait_until_done([&name](const Json& status) -> Result<std::string> {
    if (!has_current_map(status)) return kOutdatedMapProgress;
    const Json* node = find_element(status.at("nodes"), "name", name);
    if (node == nullptr) return "";
    if (!node->at("is_leaving")) {
      return make_error(ErrorCode::kCancelled, "another command has cancelled the removal of {}",
                        name);
    }
    return fmt::format("{} still holds {} shards", name, node->at("shard_count").dump());
  }));
  print_text(fmt::format("Node {} has left the cluster, and can be stopped.\n", name));
  return {};
}

Status ClusterOperations::confirm_stopped_nodes() {
  KEELKV_ASSIGN_OR_RETURN(const Json reply, start_change({"CONFIRM-STOPPED"}));
  const auto nodes = reply.at("nodes").get<std::vector<std::string>>();
  print_text(nodes.empty()
                 ? "No removed node needs a confirmation.\n"
                 : fmt::format("These nodes count as stopped: {}.\n", fmt::join(nodes, ", ")));
  return {};
}

Status ClusterOperations::drain(const std::string& name, bool is_site) {
  KEELKV_RETURN_IF_ERROR(start_change({"DRAIN", is_site ? "SITE" : "NODE", name}));
  KEELKV_RETURN_IF_ERROR(wait_until_done([&](const Json& status) -> Result<std::string> {
    if (!has_current_map(status)) return kOutdatedMapProgress;
    std::size_t role_count = 0;
    for (const Json& node : status.at("nodes")) {
      if (node.at(is_site ? "site" : "name") != name) continue;
      if (!node.value("is_drained", false)) {
        return make_error(ErrorCode::kCancelled, "another command has undrained or added node {}",
                          node.at("name").get<std::string>());
      }
      role_count += node.value("primary_count", 0U) + node.value("active_gateway_count", 0U);
    }
    return role_count > 0 ? describe_pending(role_count, "primaries and gateways are left")
                          : describe_missing_primaries(status);
  }));
  print_text(fmt::format("{} {} is drained, and keeps its shards until `keelkv cluster undrain`.\n",
                         is_site ? "Site" : "Node", name));
  return {};
}

Status ClusterOperations::undrain(const std::string& name, bool is_site) {
  KEELKV_RETURN_IF_ERROR(start_change({"UNDRAIN", is_site ? "SITE" : "NODE", name}));
  print_text(fmt::format("{} {} is no longer drained.\n", is_site ? "Site" : "Node", name));
  return {};
}

Status ClusterOperations::reshard(std::uint32_t shard_count, bool may_close_site_addresses) {
  std::vector<std::string> arguments = {"RESHARD", std::to_string(shard_count)};
  if (may_close_site_addresses) arguments.emplace_back("CLOSE-SITE-ADDRESSES");
  KEELKV_RETURN_IF_ERROR(start_change(arguments));
  KEELKV_RETURN_IF_ERROR(wait_until_done([shard_count](const Json& status) -> Result<std::string> {
    const Json& cluster = status.at("cluster");
    if (!has_current_map(status)) return kOutdatedMapProgress;
    if (cluster.at("target_shard_count") != shard_count) {
      return make_error(ErrorCode::kCancelled,
                        "another command has changed the goal from {} to {} shards", shard_count,
                        cluster.at("target_shard_count").dump());
    }
    if (cluster.at("is_resharding")) {
      return fmt::format("resharding to {} shards: {} slots to move", shard_count,
                         cluster.at("slots_to_move").dump());
    }
    return describe_missing_primaries(status);
  }));
  print_text(fmt::format("The cluster has {} shards.\n", shard_count));
  return {};
}

Status ClusterOperations::move_slots(const std::string& slots, ShardId target_id) {
  KEELKV_ASSIGN_OR_RETURN(const SlotRange range, parse_slot_range(slots));
  KEELKV_RETURN_IF_ERROR(start_change({"MOVE-SLOTS", slots, std::to_string(target_id)}));
  KEELKV_RETURN_IF_ERROR(wait_until_done([&](const Json& status) -> Result<std::string> {
    if (!has_current_map(status)) return kOutdatedMapProgress;
    SlotSet missing_slots = make_slot_set({range});
    if (const Json* target = find_shard_status(status, target_id)) {
      for (const Json& owned : target->at("slots"))
        missing_slots &= ~make_slot_set({{owned.at(0), owned.at(1)}});
    }
    if (missing_slots.any() && !status.at("cluster").at("is_resharding")) {
      return make_error(ErrorCode::kCancelled, "another change has taken {} of the slots elsewhere",
                        missing_slots.count());
    }
    return describe_pending(missing_slots.count(), "slots to move");
  }));
  print_text(fmt::format("Shard {} has slots {}-{}.\n", target_id, range.first, range.last));
  return {};
}

Status ClusterOperations::rebalance() {
  KEELKV_RETURN_IF_ERROR(start_change({"REBALANCE"}));
  KEELKV_RETURN_IF_ERROR(wait_until_done(describe_rebalancing));
  print_text("The placement is balanced.\n");
  return {};
}

Status ClusterOperations::finalize_upgrade(bool is_without_backup) {
  KEELKV_ASSIGN_OR_RETURN(const Json status, client_.fetch_status());
  KEELKV_RETURN_IF_ERROR(describe_finalization(status));
  std::vector<std::string> command{"FINALIZE-UPGRADE"};
  if (is_without_backup) command.emplace_back("NOBACKUP");
  KEELKV_RETURN_IF_ERROR(wait_until_done([&](const Json&) -> Result<std::string> {
    const Result<Json> reply = client_.execute_command(command);
    if (reply) return "";
    if (!reply.error().message.starts_with(control::kBackupCheckProgress))
      return std::unexpected(reply.error());
    return reply.error().message;
  }));
  KEELKV_RETURN_IF_ERROR(wait_until_done(describe_finalization));
  // The repetition changes nothing, but returns only when every data node uses the new map.
  KEELKV_RETURN_IF_ERROR(start_change({"FINALIZE-UPGRADE"}));
  print_text("The upgrade is finalized. The cluster now refuses nodes of older releases.\n");
  return {};
}

Result<Json> ClusterOperations::start_change(const std::vector<std::string>& arguments) {
  KEELKV_RETURN_IF_ERROR(client_.fetch_status());
  return client_.execute_command(arguments);
}

Status ClusterOperations::wait_until_done(const ProgressCheck& check,
                                          std::optional<Duration> default_timeout) {
  MonotonicTime answer_time = MonotonicClock::now();
  const bool uses_default = default_timeout && deadline_ == MonotonicTime::max();
  const MonotonicTime deadline = uses_default ? answer_time + *default_timeout : deadline_;
  MonotonicTime print_time = answer_time;
  MonotonicTime uncancelled_time = answer_time;
  std::string printed_progress;
  for (Duration interval{};; std::this_thread::sleep_for(interval)) {
    const MonotonicTime request_time = MonotonicClock::now();
    const Result<Json> status = client_.fetch_status();
    const MonotonicTime now = MonotonicClock::now();
    // The status of hundreds of shards keeps the node's control thread busy for a while.
    interval = std::clamp(kIdleTimePerRequestTime * (now - request_time), kPollInterval,
                          kProgressInterval);
    if (!status) {
      uncancelled_time = now;
      if (now - answer_time < kUnreachableTimeout && now < deadline) continue;
      return std::unexpected(status.error());
    }
    answer_time = now;
    Result<std::string> outcome = check(*status);
    // Another node's map may be a moment older than the change.
    if (outcome || outcome.error().code != ErrorCode::kCancelled) {
      uncancelled_time = now;
    } else if (now - uncancelled_time < kCancellationDelay) {
      continue;
    }
    KEELKV_ASSIGN_OR_RETURN(std::string progress, std::move(outcome));
    if (progress.empty()) return {};
    if (!status->at("problems").empty()) progress += "\n" + format_problems(*status);
    if (!progress.ends_with('\n')) progress += '\n';
    if (now >= deadline) return make_error(ErrorCode::kTimeout, "timed out: {}", progress);
    if (progress != printed_progress && now - print_time >= kProgressInterval) {
      print_text(printed_progress = progress);
      print_time = now;
    }
    // A node that sees no controller may be cut off, and would never show the change.
    if (status->at("cluster").at("controller").is_null() ||
        progress.starts_with(kOutdatedMapProgress))
      client_.switch_node();
  }
}

Status ClusterOperations::wait_for_handovers(const Json& reply) {
  const Json& handovers = reply.at("handovers");
  KEELKV_RETURN_IF_ERROR(wait_until_done(
      [&handovers](const Json& status) {
        const auto is_pending = [&status](const Json& handover) {
          const Json* shard = find_shard_status(status, handover.at("shard"));
          return shard == nullptr || !has_primary(*shard) ||
                 shard->at("primary").at("node") != handover.at("node");
        };
        return describe_pending(std::ranges::count_if(handovers, is_pending),
                                "handovers are pending");
      },
      kElectionTimeout));
  for (const Json& handover : handovers) {
    print_text(fmt::format("The primary of shard {} is on {}.\n", handover.at("shard").dump(),
                           handover.at("node").get<std::string>()));
  }
  return {};
}

Status ClusterOperations::recover_shards(const RequiredNodes& required_nodes) {
  RecoveryRun run(client_, required_nodes);
  KEELKV_RETURN_IF_ERROR(wait_until_done(std::bind_front(&RecoveryRun::advance, &run)));
  std::vector<std::string> names = run.list_shards(/*is_started=*/true);
  std::vector<std::string> corrupt_names;
  std::string lost_causes;
  KEELKV_RETURN_IF_ERROR(wait_until_done(
      [&](const Json& status) {
        const auto is_corrupt = std::bind_front(has_only_corrupt_snapshot, std::cref(status));
        std::ranges::copy_if(names, std::back_inserter(corrupt_names), is_corrupt);
        std::erase_if(names, is_corrupt);
        lost_causes = run.describe_lost_causes(status);
        return describe_pending(
            std::ranges::count_if(names, std::bind_front(lacks_primary, std::cref(status))),
            "shards have no primary; each needs two log members, and all that "
            "were listed as reachable. If a log node now reports damaged files, repeat the "
            "command");
      },
      kElectionTimeout));
  if (!names.empty()) print_text(fmt::format("Recovered shards: {}.\n", fmt::join(names, ", ")));
  print_text(lost_causes);
  const std::vector<std::string> unsaved_names = run.list_shards(/*is_started=*/false);
  if (unsaved_names.empty()) {
    if (corrupt_names.empty()) return {};
    return make_error(ErrorCode::kUnavailable,
                      "shard {} was not recovered: its only reachable snapshot is corrupt, and no "
                      "reachable log has the earlier records. Start a log node that has another "
                      "copy, or restore a backup",
                      fmt::join(corrupt_names, ", "));
  }
  return make_error(ErrorCode::kUnavailable,
                    "shard {} was not recovered: a replica has writes that no reachable log node "
                    "has or accepts. Keep the data nodes running, start a member that has the "
                    "shard's log and free disk space, and an empty node in place of each destroyed "
                    "one, and repeat the command. Restarting the data "
                    "nodes discards those writes",
                    fmt::join(unsaved_names, ", "));
}

const Json* find_shard_status(const Json& status, ShardId id) {
  return find_element(status.at("shards"), "id", id);
}

}  // namespace keelkv::cli
