#include "control/diagnosis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <span>

#include "config/quantity.h"
#include "control/archive_holds.h"
#include "control/data_node_sets.h"
#include "control/planning/draining.h"
#include "control/planning/repair.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_repair.h"
#include "control/planning/upgrading.h"
#include "control/site_views.h"

namespace keelkv::control {
namespace {

using config::NodeRole;
using log::MemberHealth;
using enum Severity;

constexpr std::size_t kMaxListedNames = 8;
constexpr std::chrono::days kCertificateWarningPeriod(14);

// The nodes or shards that have one problem.
using ProblemGroups = std::map<Problem, std::vector<std::string>>;

// Returns, for example, "shards 1, 2".
std::string describe_group(std::string_view noun, std::span<const std::string> names) {
  const std::span listed = names.first(std::min(names.size(), kMaxListedNames));
  const std::size_t omitted_count = names.size() - listed.size();
  return fmt::format("{}{} {}{}", noun, names.size() > 1 ? "s" : "", fmt::join(listed, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

// A lagging member votes, but a commit that needs it waits until it has caught up.
bool is_member_lagging(const ClusterView& view, ShardId shard_id, const log::MemberStatus& member) {
  constexpr Lsn kMaxLagRecords = 200'000;
  // The members' positions are sampled up to a second apart.
  constexpr Lsn kToleratedSeconds = 2;
  if (view.get_node(member.node.name).lagging_logs.contains(shard_id)) return true;
  const std::optional<LocatedCopy> copy = view.find_newest_copy(shard_id);
  return copy && get_member_lag(*copy->status, member) >
                     kMaxLagRecords + kToleratedSeconds * copy->status->commands_per_second;
}

// An election that depends on a damaged member needs answers from every log node of two sites.
bool lacks_non_members(const ClusterState& state) {
  std::set<std::string> incomplete_sites;
  for (const log::NodeAddress& node : list_known_log_nodes(state.map, state.configuration)) {
    if (!state.view.is_available(node.name)) incomplete_sites.insert(node.site);
  }
  return incomplete_sites.size() > log::kMemberCount - log::kQuorumSize;
}

// Returns the committed position that blocks the shard's election, or {0, 0}.
log::Position find_missing_commit(const ClusterView& view, ShardId shard_id) {
  log::Position commit;
  for (const LocatedCopy& copy : view.list_copies(shard_id)) {
    commit = std::max(commit, copy.status->commit_loss.missing);
  }
  return commit;
}

// Returns true if a copy can be elected by the members that it reaches. That can be so without two
// voting members, as through an exclusion or a predecessor.
bool has_electable_copy(const ClusterView& view, ShardId id) {
  return std::ranges::any_of(view.list_copies(id), [&view](const LocatedCopy& copy) {
    const auto count_quorum = [&](bool is_available) {
      return std::ranges::count_if(copy.status->log_members, [&](const log::MemberStatus& member) {
        return member.is_in_quorum && view.is_available(member.node.name) == is_available;
      });
    };
    return !copy.status->is_stalled && count_quorum(true) > 0 && count_quorum(false) == 0;
  });
}

class Diagnosis {
 public:
  explicit Diagnosis(const ClusterState& state) : state_(state), view_(state.view) {}

  std::vector<Problem> run() {
    for (const NodeRecord& node : state_.nodes) check_node(node);
    check_clocks();
    check_disks();
    if (state_.map.is_initialized() && state_.map.get_version() < kOldestClusterVersion) {
      const std::vector<std::string> names = list_unreachable_log_nodes(state_.map, view_);
      add_problem("the data is of an earlier release, and its upgrade needs every log node",
                  names.empty() ? "wait"
                                : fmt::format("start {}, on an empty directory if its disk is lost",
                                              fmt::join(names, ", ")),
                  kCritical);
    } else if (state_.map.is_initialized()) {
      check_reporting_node();
      for (const auto& [id, shard] : state_.map.shards) check_shard(shard);
      check_log(kSystemShardId);
      check_slot_owners();
      check_archive_holds();
      check_removed_nodes();
      check_site_ports();
      for (const std::string& node : list_nodes_blocking_moves(state_.map, view_)) {
        add_node_problem(node, "resharding waits for memory",
                         "add a data node to its site, or run `keelkv cluster rebalance`");
      }
    } else {
      explain_missing_map();
    }
    add_groups("node", node_problems_);
    add_groups("shard", shard_problems_);
    return std::move(problems_);
  }

 private:
  void add_problem(std::string message, std::string advice, Severity severity = kWarning) {
    problems_.push_back({std::move(message), std::move(advice), severity});
  }

  void add_node_problem(const std::string& node, std::string message, std::string advice,
                        Severity severity = kWarning) {
    node_problems_[{std::move(message), std::move(advice), severity}].push_back(node);
  }

  void add_shard_problem(ShardId id, std::string message, std::string advice,
                         Severity severity = kWarning) {
    shard_problems_[{std::move(message), std::move(advice), severity}].push_back(
        id == kSystemShardId ? "system" : std::to_string(id));
  }

  void add_groups(std::string_view noun, const ProblemGroups& groups) {
    for (const auto& [problem, names] : groups) {
      add_problem(describe_group(noun, names) + ": " + problem.message, problem.advice,
                  problem.severity);
    }
  }

  void check_archive_holds() {
    // A restart or an upgrade of the backup takes less.
    constexpr Duration kMaxIdleTime = 60s;
    for (const log::ArchiveHold& hold : list_archive_holds(view_)) {
      if (1ms * hold.idle_ms < kMaxIdleTime) continue;
      add_problem(
          fmt::format("archive {:?} has no running backup, and its hold makes the logs grow",
                      hold.location),
          fmt::format("start its backup, or run `keelkv backup retire --id {:016x}`",
                      hold.archive_id));
    }
    constexpr const char* kRemedy =
        "start or repair the archive's backup, or run `keelkv backup retire`";
    for (const auto& [name, node] : state_.map.nodes) {
      if (!node.is_leaving) continue;
      if (const auto id = find_needed_removed_log(state_.map, view_, name)) {
        add_problem(fmt::format("the removal of {} waits, because it has unarchived entries of the "
                                "removed shard {}",
                                name, *id),
                    kRemedy);
      }
    }
    for (const auto& [id, log] : state_.map.logs) {
      for (const std::string& node : log.nodes) {
        if (!state_.map.nodes.at(node).is_leaving || !is_last_holder(view_, log, node)) continue;
        add_shard_problem(
            id,
            fmt::format("the removal of {} waits, because only it has unarchived entries", node),
            kRemedy);
      }
    }
  }

  void check_slot_owners() {
    if (list_unverified_slots(state_.map, view_).all() && state_.map.shards.size() > 1) {
      add_problem("the shards that were recovered by force serve no keys yet",
                  "recover the other shards or wait for them, because slots may have moved there",
                  kCritical);
    }
    // During a resharding, the map and the primaries' reports are not from the same moment.
    if (is_resharding(state_.map)) return;
    for (const ShardId id : list_unknown_logs(state_.map, view_)) {
      add_shard_problem(id, "a log node stores its log, but the cluster map does not know it",
                        "if a forced recovery has lost the shard, restore a backup, or quarantine "
                        "its log with `keelkv cluster force-recover --shard`");
    }
    for (const ShardId id : list_shards_with_wrong_slots(state_.map, view_)) {
      add_shard_problem(id, "its slots differ from those in the cluster map",
                        "the controller corrects that once every shard has a primary and the data "
                        "nodes are upgraded");
    }
  }

  void check_removed_nodes() {
    for (const std::string& node : list_unconfirmed_removals(state_.map)) {
      add_node_problem(node,
                       "replaced while most data nodes were unreachable, and may still accept old "
                       "users, so changes of users and settings get UNCERTAIN, and new shards wait",
                       "stop the former processes, and run `keelkv cluster confirm-stopped`");
    }
  }

  // A cluster in which no copy has site ports is meant for direct clients.
  void check_site_ports() {
    const std::set<std::string> full_nodes = list_nodes_without_site_ports(state_.map);
    const auto has_site_port = [&full_nodes](const auto& entry) {
      return std::ranges::any_of(entry.second.copies, [&full_nodes](const CopyRecord& copy) {
        return !full_nodes.contains(copy.node);
      });
    };
    if (std::ranges::none_of(state_.map.shards, has_site_port)) return;
    for (const std::string& node : full_nodes) {
      add_node_problem(node, "its site addresses are closed, because its copies need those ports",
                       "add a data node to its site, or raise its client_port_count to four times "
                       "its copies");
    }
  }

  void check_disks() {
    std::set<std::string> slow_nodes;
    for (const auto& [id, primary] : view_.find_primaries()) {
      for (const log::MemberStatus& member : primary->log_members) {
        if (view_.is_disk_slow(member.node.name, *primary)) slow_nodes.insert(member.node.name);
      }
    }
    for (const std::string& node : slow_nodes) {
      add_node_problem(node,
                       fmt::format("its disk takes {:.0f} ms for a write, much longer than those "
                                   "of the other log members",
                                   to_milliseconds(view_.get_node(node).sync_latency)),
                       "repair or replace it, because two such members slow every write; its "
                       "members move if its site has a healthy log node");
    }
  }

  void check_clocks() {
    std::map<std::string, std::int64_t> offsets_ms;
    for (const auto& [id, shard] : state_.map.shards) {
      for (const auto& [reporter, copy] : view_.list_copies(id)) {
        for (const auto& [node, offset_ms] : copy->wrong_clocks) offsets_ms[node] = offset_ms;
      }
    }
    for (const auto& [node, offset_ms] : offsets_ms) {
      add_node_problem(
          node,
          fmt::format("its clock is {:.1f} s {}", to_seconds(std::abs(offset_ms) * 1ms),
                      offset_ms > 0 ? "ahead" : "behind"),
          "repair its time synchronization; a second wrong clock could expire keys early");
    }
  }

  void check_reporting_node() {
    const std::string& name = state_.reporting_node;
    if (!state_.is_map_confirmed) {
      add_node_problem(name, "it cannot confirm that its users are current, and serves no data",
                       "reconnect it to the log nodes of the system shard", kCritical);
    }
    const NodeRecord* recorded = state_.map.find_node(name);
    if (recorded == nullptr) {
      return add_problem(fmt::format("node {} is not in the cluster map", name),
                         "run `keelkv cluster add-node`, or stop it if it was removed");
    }
    const auto configured = config::find_node(state_.configuration, name, NodeRole::kData);
    if (configured && !recorded->is_leaving && make_node_record(*configured) != *recorded) {
      add_problem(
          fmt::format("the addresses of node {} differ from those in the cluster map", name),
          "run `keelkv cluster add-node` with its configuration file to update the map, or stop "
          "it if another machine has replaced it");
    }
  }

  void explain_missing_map() {
    const auto stores_logs = [](const auto& entry) { return !entry.second.stored_logs.empty(); };
    if (std::ranges::none_of(view_.nodes, stores_logs)) {
      return add_problem("no reachable log node stores the cluster map",
                         "for a new cluster, start every node and run `keelkv cluster init`; "
                         "otherwise start the log nodes with their directories",
                         kCritical);
    }
    add_problem("this node has not read the cluster map",
                "wait for the system shard, or repeat an interrupted `keelkv cluster init`",
                kCritical);
    check_log(kSystemShardId);
  }

  bool has_spare_node(const NodeRecord& node) const {
    return std::ranges::any_of(state_.nodes, [&](const NodeRecord& other) {
      return other.role == node.role && other.site == node.site && !other.is_leaving &&
             view_.is_available(other.name);
    });
  }

  void report_unreachable_node(const NodeRecord& node) {
    if (is_drained(state_.map, node.name)) {
      return add_node_problem(node.name, fmt::format("unreachable in site {}", node.site),
                              "start it; it keeps its shards until `keelkv cluster undrain`");
    }
    const Duration replace_after = state_.configuration.controller.replace_node_after;
    add_node_problem(
        node.name, fmt::format("unreachable in site {}", node.site),
        has_spare_node(node)
            ? fmt::format("start it, or run `keelkv cluster remove-node`; after {:.0f} s "
                          "its shards move to the site's other nodes, if they have room",
                          to_seconds(replace_after))
            : "start it, or add another node to its site with `keelkv cluster add-node`");
  }

  void check_certificate(const std::string& node, UnixMilliseconds expiry_time) {
    const std::chrono::milliseconds remaining(expiry_time - state_.unix_time);
    if (remaining >= kCertificateWarningPeriod) return;
    add_node_problem(node,
                     remaining <= 0ms
                         ? "a TLS certificate has expired"
                         : fmt::format("a TLS certificate expires in {} hours", remaining / 1h),
                     "replace it and send SIGHUP", remaining <= 0ms ? kCritical : kWarning);
  }

  void check_node(const NodeRecord& node) {
    if (is_removal_blocked(state_.map, view_, node)) {
      add_node_problem(
          node.name,
          fmt::format(
              "its removal waits, because no reachable node of site {} has room for its shards",
              node.site),
          "add a node to that site or enlarge one, or cancel the removal with `keelkv cluster "
          "add-node`");
    }
    const NodeView& view = view_.get_node(node.name);
    if (!view.is_reachable) return report_unreachable_node(node);
    if (view.quarantined_log_count > 0) {
      add_node_problem(node.name,
                       "keeps quarantined writes that their shards have lost, and that may have "
                       "been acknowledged",
                       "run `keelkv quarantine export --discard`, and reapply what is needed",
                       kCritical);
    }
    if (view.responds_slowly) {
      add_node_problem(node.name,
                       "it responds much more slowly than other data nodes, or recently did",
                       "check its CPU, memory and network; other copies serve its site's clients "
                       "until it has stayed fast");
    }
    check_certificate(node.name, view.certificate_expiry_time);
    const std::string advice =
        fmt::format("give it more {}, or add a node to site {}",
                    node.role == NodeRole::kLog ? "disk" : "memory", node.site);
    if (!view.problem.empty()) {
      return add_node_problem(
          node.name, view.problem,
          "see its log. If its disk is full, run `keelkv cluster snapshot`, " + advice);
    }
    if (std::max(view.get_used_bytes(), view.resident_bytes) >
        kMaxFillRatio * view.capacity_bytes) {
      add_node_problem(
          node.name,
          fmt::format("more than {:.0f}% of {} is used; at the limit writes are refused",
                      100 * kMaxFillRatio, config::format_byte_count(view.capacity_bytes)),
          advice);
    }
  }

  void check_shard(const ShardRecord& shard) {
    if (shard.state == ShardState::kCreating) {
      return add_shard_problem(shard.id, "the log is not created yet",
                               "creation needs the log node of every site; start them");
    }
    if (is_log_deleted(state_.map, view_, shard.id)) {
      return add_shard_problem(shard.id, "no primary, and none of its log nodes has its log",
                               "if a resharding has removed it, erase it with `keelkv cluster "
                               "force-recover --shard`; otherwise restore a backup",
                               kCritical);
    }
    for (const CopyRecord& copy : shard.copies) {
      if (view_.get_node(copy.node).is_reachable &&
          view_.find_copy(copy.node, shard.id) == nullptr) {
        add_shard_problem(shard.id, fmt::format("the copy on {} does not run", copy.node),
                          "wait if that node has just started; otherwise see `keelkv cluster "
                          "status` on it, and check its configuration file");
      }
    }
    for (const auto& [node, copy] : view_.list_copies(shard.id)) {
      if (copy->is_stalled) {
        add_shard_problem(
            shard.id, fmt::format("the worker on {} does not respond", node),
            "look for a long command in SLOWLOG, or restart the node if that is safe");
      } else if (!copy->problem.empty()) {
        add_shard_problem(shard.id, fmt::format("on {}: {}", node, copy->problem),
                          "see that node's log");
      } else if (copy->role == CopyRole::kLoading) {
        add_shard_problem(shard.id, fmt::format("the copy on {} is loading", node), "wait");
      }
    }
    check_log(shard.id);
  }

  void check_log(ShardId id) {
    for (const auto& [node, copy] : view_.list_copies(id)) {
      if (copy->commit_loss.discarded.lsn == 0) continue;
      add_shard_problem(id,
                        fmt::format("the log has lost committed writes up to LSN {}, which {} had "
                                    "applied",
                                    copy->commit_loss.discarded.lsn, node),
                        "look for them with `keelkv quarantine list` and in the backup; restarting "
                        "that data node clears this report",
                        kCritical);
    }
    const std::vector<log::MemberStatus> members = list_log_members(view_, id);
    const auto conflicting = std::ranges::find_if(members, &log::MemberStatus::has_conflicting_log);
    if (conflicting != members.end() && !view_.find_primary(id)) {
      return add_shard_problem(
          id,
          fmt::format("no primary; {} has the log of another forced recovery than another member",
                      conflicting->node.name),
          "start every member. If that does not help, stop the log nodes of the earlier recovery, "
          "restart the data nodes, and see `keelkv cluster force-recover`",
          kCritical);
    }
    if (!view_.find_primary(id)) return explain_missing_primary(id, members);
    const auto missing_member =
        std::ranges::find(members, MemberHealth::kUnreachable, &log::MemberStatus::health);
    for (const log::MemberStatus& member : members) {
      if (missing_member != members.end() && view_.get_node(member.node.name).is_behind &&
          get_member_lag(*view_.find_newest_copy(id)->status, member) > 0) {
        add_shard_problem(
            id,
            fmt::format("writes wait until the log member on {} has caught up", member.node.name),
            fmt::format("start or reconnect {}, or wait; neither loses a write",
                        missing_member->node.name),
            kCritical);
      }
      if (is_member_lagging(view_, id, member)) {
        add_shard_problem(id, fmt::format("the log member on {} is far behind", member.node.name),
                          "check that node's disk and network; the member moves if another log "
                          "node of its site keeps up, and until then a failure of another "
                          "member stops writes");
      }
      // An unreachable node is reported once, as a node.
      if (member.health == MemberHealth::kVoting || !view_.is_available(member.node.name)) continue;
      add_shard_problem(id,
                        fmt::format("the log member on {} is {}", member.node.name,
                                    get_health_name(member.health)),
                        "restart no other log node until it has caught up");
    }
  }

  void explain_missing_primary(ShardId id, const std::vector<log::MemberStatus>& members) {
    if (view_.list_copies(id).empty()) {
      return add_shard_problem(id, "no primary, and no reachable copy", "start a data node",
                               kCritical);
    }
    if (const auto follower =
            std::ranges::find_if(members, &log::MemberStatus::is_following_leader);
        follower != members.end()) {
      return add_shard_problem(
          id,
          fmt::format(
              "no primary is reachable from this node, but the log member on {} follows one",
              follower->node.name),
          "if this persists, repair the route to the unreachable data nodes, or ask another node",
          kCritical);
    }
    std::vector<std::string> descriptions;
    std::map<MemberHealth, std::vector<std::string>> nodes;
    std::vector<std::string> required_nodes;
    for (const log::MemberStatus& member : members) {
      nodes[member.health].push_back(member.node.name);
      if (member.is_promise_required) required_nodes.push_back(member.node.name);
      descriptions.push_back(member.node.name + " " + std::string(get_health_name(member.health)));
    }
    const std::vector<std::string>& missing_nodes = nodes[MemberHealth::kUnreachable];
    std::string advice = "wait for the election";
    if (members.empty()) {
      descriptions = {"none found"};
      advice = "start the log nodes; if all three have lost the log, restore a backup";
    } else if (const Lsn lsn = find_missing_commit(view_, id).lsn; lsn > 0) {
      descriptions.back() +=
          fmt::format("; LSN {} has committed, and no reachable member has it", lsn);
      advice = missing_nodes.empty()
                   ? "restore the log nodes' current disks"
                   : fmt::format("start or reconnect {}", fmt::join(missing_nodes, " and "));
      advice +=
          ", and keep the data nodes running; only if that is impossible, see `keelkv cluster "
          "force-recover`";
    } else if (!missing_nodes.empty() && has_electable_copy(view_, id)) {
      advice += fmt::format(", and start or reconnect {}", fmt::join(missing_nodes, " and "));
    } else if (nodes[MemberHealth::kVoting].size() < log::kQuorumSize && !missing_nodes.empty()) {
      advice = fmt::format(
          "start or reconnect {}; only if that is impossible, see `keelkv cluster "
          "force-recover`",
          fmt::join(missing_nodes, " and "));
      if (missing_nodes.size() == 1 && nodes[MemberHealth::kDamaged].empty()) {
        descriptions.back() += fmt::format(
            "; nothing proves that the log on {} is current, as after a reboot, a hang or a "
            "suspension",
            fmt::join(nodes[MemberHealth::kRecovering], " and "));
        // Only a silent non-member could know later members.
        if (!lacks_non_members(state_))
          advice += ", which loses nothing unless a disk or machine was restored from an old copy";
      }
    } else if (nodes[MemberHealth::kDamaged].size() > 1) {
      advice = "more than one member has lost data; see `keelkv cluster force-recover`";
    } else if (nodes[MemberHealth::kVoting].size() < log::kQuorumSize &&
               !nodes[MemberHealth::kDamaged].empty() && lacks_non_members(state_)) {
      advice =
          "start every log node of two sites; only if that is impossible, see `keelkv cluster "
          "force-recover`";
    } else if (required_nodes.size() == 1 &&
               nodes[MemberHealth::kVoting].size() == log::kMemberCount) {
      descriptions.back() += fmt::format(
          "; the election waits for {}, which alone has the last record", required_nodes.front());
      advice = fmt::format(
          "wait; if the disk of {} stays stalled, kill that log node and keep the other nodes "
          "running",
          required_nodes.front());
    }
    add_shard_problem(id, fmt::format("no primary; log members: {}", fmt::join(descriptions, ", ")),
                      advice, kCritical);
  }

  const ClusterState& state_;
  const ClusterView& view_;
  std::vector<Problem> problems_;
  ProblemGroups node_problems_;
  ProblemGroups shard_problems_;
};

bool can_spare_log_node(const ClusterView& view, const LogRecord& log, const std::string& node) {
  if (std::ranges::count(log.nodes, node) == 0 && log.incoming_node != node) return true;
  const auto is_other_voter = [&](const log::MemberStatus& member) {
    return member.node.name != node && member.health == MemberHealth::kVoting &&
           !is_member_lagging(view, log.id, member);
  };
  return std::cmp_greater_equal(
      std::ranges::count_if(list_log_members(view, log.id), is_other_voter), log::kQuorumSize);
}

// Returns whether a copy could be rebuilt from the members with every write that it has applied.
// Only a primary shows that they have all commits: their reported ends are up to a second old.
bool is_stored_intact(const ClusterView& view, ShardId id) {
  const auto is_intact = [&view](const log::MemberStatus& member) {
    return member.health == MemberHealth::kVoting && !member.is_snapshot_corrupt &&
           !view.get_node(member.node.name).has_damaged_files;
  };
  return view.find_primary(id) && find_missing_commit(view, id).lsn == 0 &&
         std::cmp_greater_equal(std::ranges::count_if(list_log_members(view, id), is_intact),
                                log::kQuorumSize);
}

bool can_spare_data_node(const ClusterView& view, const ShardRecord& shard,
                         const std::string& node) {
  if (shard.find_copy(node) == nullptr) return true;
  return is_stored_intact(view, shard.id) &&
         std::ranges::any_of(view.list_copies(shard.id), [&](const LocatedCopy& copy) {
           return copy.node != node && view.is_available(copy.node) &&
                  copy.status->role != CopyRole::kLoading && !copy.status->is_stalled;
         });
}

}  // namespace

std::vector<Problem> find_problems(const ClusterState& state) { return Diagnosis(state).run(); }

bool is_safe_to_restart(const ClusterState& state, const NodeRecord& node) {
  if (!state.map.is_initialized()) return false;
  if (node.role == NodeRole::kLog) {
    return std::ranges::all_of(state.map.logs, [&](const auto& entry) {
      return can_spare_log_node(state.view, entry.second, node.name);
    });
  }
  if (!is_stored_intact(state.view, kSystemShardId)) return false;
  return std::ranges::all_of(state.map.shards, [&](const auto& entry) {
    return can_spare_data_node(state.view, entry.second, node.name);
  });
}

bool needs_forced_recovery(const ClusterState& state, ShardId shard_id) {
  const ClusterView& view = state.view;
  const std::vector<log::MemberStatus> members = list_log_members(view, shard_id);
  if (members.empty() || view.find_primary(shard_id) ||
      std::ranges::any_of(members, &log::MemberStatus::is_following_leader)) {
    return false;
  }
  if (find_missing_commit(view, shard_id).lsn > 0) return true;
  std::map<MemberHealth, std::size_t> counts;
  for (const log::MemberStatus& member : members) {
    // A copy that has just started has yet to hear from this member.
    if (member.health == MemberHealth::kUnreachable && view.is_available(member.node.name)) {
      return false;
    }
    ++counts[member.health];
  }
  if (counts[MemberHealth::kUnreachable] > 0 && has_electable_copy(view, shard_id)) return false;
  const std::size_t max_damaged_count = lacks_non_members(state) ? 0 : 1;
  return counts[MemberHealth::kVoting] < log::kQuorumSize &&
         (counts[MemberHealth::kUnreachable] > 0 ||
          counts[MemberHealth::kDamaged] > max_damaged_count);
}

std::vector<log::MemberStatus> list_log_members(const ClusterView& view, ShardId shard_id) {
  const std::optional<LocatedCopy> copy = view.find_newest_copy(shard_id);
  if (!copy) return {};
  std::vector<log::MemberStatus> members = copy->status->log_members;
  for (log::MemberStatus& member : members) {
    if (view.is_available(member.node.name)) continue;
    member.health = MemberHealth::kUnreachable;
    member.is_following_leader = false;
  }
  return members;
}

std::string_view get_severity_name(Severity severity) {
  return severity == kCritical ? "critical" : "warning";
}

std::string_view get_health_name(MemberHealth health) {
  switch (health) {
    case MemberHealth::kVoting:
      return "voting";
    case MemberHealth::kRecovering:
      return "recovering";
    case MemberHealth::kDamaged:
      return "damaged";
    case MemberHealth::kUnreachable:
      break;
  }
  return "unreachable";
}

}  // namespace keelkv::control
