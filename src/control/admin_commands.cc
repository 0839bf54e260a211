#include "control/admin_commands.h"

#include <absl/strings/match.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/random.h"
#include "base/slot_parsing.h"
#include "control/control_node.h"
#include "control/data_node_sets.h"
#include "control/load_report.h"
#include "control/planning/map_requests.h"
#include "control/planning/planner.h"
#include "control/planning/slot_repair.h"
#include "control/planning/trimming.h"
#include "control/planning/upgrading.h"
#include "control/status_report.h"

namespace keelkv::control {
namespace {

// A handler either returns an error, or arranges for `call.reply` to be called.
using Handler = Status (*)(ControlNode& node, const AdminCall& call);

constexpr std::size_t kClusterIdLength = 32;
constexpr std::size_t kMaxQuotedLength = 64;
constexpr const char* kEmptyReply = "{}";

Result<std::uint32_t> parse_number(std::string_view text) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc{} && end == text.end()) return number;
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not an unsigned 32-bit integer",
                    text.substr(0, kMaxQuotedLength));
}

Result<const ShardRecord*> find_shard(const ClusterMap& map, std::string_view text) {
  KEELKV_ASSIGN_OR_RETURN(const ShardId id, parse_number(text));
  const auto shard = map.shards.find(id);
  if (shard == map.shards.end())
    return make_error(ErrorCode::kNotFound, "there is no shard {}", id);
  return &shard->second;
}

Status submit_request(ControlNode& node, const MapRequest& request, const AdminCall& call,
                      const std::string& json = kEmptyReply) {
  node.submit_request({call.requester, request}, [call, json](const Result<RequestResult>& result) {
    result ? call.reply(json) : call.reply(std::unexpected(result.error()));
  });
  return {};
}

// A controller of an older release could not decode `request`, and so not refuse it.
Status submit_version_4_request(ControlNode& node, const MapRequest& request,
                                const AdminCall& call) {
  if (node.get_map().is_initialized() && node.get_map().get_version() < ClusterVersion::k4) {
    MapEditor editor(node.get_map());
    return apply_map_request(editor, node.get_view(), request);
  }
  return submit_request(node, request, call);
}

Status report_status(ControlNode& node, const AdminCall& call) {
  node.refresh_view([&node, call] {
    call.reply(make_status_report({node.get_configuration(), node.get_name(), node.list_nodes(),
                                   node.get_map(), node.get_view(), MonotonicClock::now(),
                                   get_unix_milliseconds(), node.is_map_confirmed()}));
  });
  return {};
}

Status initialize_cluster(ControlNode& node, const AdminCall& call) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint32_t shard_count, parse_number(call.arguments[0]));
  KEELKV_RETURN_IF_ERROR(check_shard_count(shard_count));
  const auto write_map = [&node, shard_count, call](const Status& status) {
    if (!status) return call.reply(std::unexpected(status.error()));
    const InitializeCluster request{generate_random_hex(kClusterIdLength), node.list_nodes(),
                                    shard_count};
    std::ignore = submit_request(node, request, call);
  };
  node.refresh_view([&node, write_map] { node.create_system_log(write_map); });
  return {};
}

Status reshard(ControlNode& node, const AdminCall& call) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint32_t shard_count, parse_number(call.arguments[0]));
  const bool has_option = call.arguments.size() > 1;
  if (has_option &&
      (call.arguments.size() > 2 || !boost::iequals(call.arguments[1], "close-site-addresses"))) {
    return make_error(ErrorCode::kInvalidArgument, "the only option is CLOSE-SITE-ADDRESSES");
  }
  return submit_request(node, SetShardCount{shard_count, has_option}, call);
}

template <bool kIsDrained>
Status set_drained(ControlNode& node, const AdminCall& call) {
  const SetDrained request{call.arguments[1], boost::iequals(call.arguments[0], "site"),
                           kIsDrained};
  if (!request.is_site && !boost::iequals(call.arguments[0], "node")) {
    return make_error(ErrorCode::kInvalidArgument, "expected NODE or SITE, not {:?}",
                      call.arguments[0].substr(0, kMaxQuotedLength));
  }
  return submit_version_4_request(node, request, call);
}

Status move_slots(ControlNode& node, const AdminCall& call) {
  KEELKV_ASSIGN_OR_RETURN(const SlotRange slots, parse_slot_range(call.arguments[0]));
  KEELKV_ASSIGN_OR_RETURN(const ShardId target, parse_number(call.arguments[1]));
  return submit_version_4_request(node, SlotAssignment{target, {slots}}, call);
}

Status report_load(ControlNode& node, const AdminCall& call) {
  call.reply(make_load_report(node.get_map(), node.get_view()));
  return {};
}

Status rebalance(ControlNode& node, const AdminCall& call) {
  return submit_request(node, StartRebalancing{}, call);
}

Status finalize_upgrade(ControlNode& node, const AdminCall& call) {
  if (call.arguments.size() > 1 ||
      (!call.arguments.empty() && !absl::EqualsIgnoreCase(call.arguments[0], "nobackup"))) {
    return make_error(ErrorCode::kInvalidArgument, "expected NOBACKUP or no argument");
  }
  node.refresh_view([&node, call] {
    // A controller of an older release takes its own newest version for the final one.
    MapEditor editor(node.get_map());
    Status status = begin_finalization(editor, node.get_view());
    if (status && !editor.get_changes().empty() && call.arguments.empty())
      status = check_backups_are_known(node.get_map(), node.get_view(), MonotonicClock::now());
    if (!status) return call.reply(std::unexpected(status.error()));
    std::ignore = submit_request(node, FinalizeUpgrade{}, call);
  });
  return {};
}

Status add_node(ControlNode& node, const AdminCall& call) {
  KEELKV_ASSIGN_OR_RETURN(const config::Configuration configuration,
                          config::parse_configuration(call.arguments[1], "configuration"));
  if (configuration.cluster.name != node.get_configuration().cluster.name) {
    return make_error(ErrorCode::kInvalidArgument, "the configuration is for cluster {}, not {}",
                      configuration.cluster.name, node.get_configuration().cluster.name);
  }
  const auto added =
      std::ranges::find(configuration.nodes, call.arguments[0], &config::NodeConfiguration::name);
  if (added == configuration.nodes.end()) {
    return make_error(ErrorCode::kNotFound, "the configuration has no node {:?}",
                      call.arguments[0].substr(0, kMaxQuotedLength));
  }
  return submit_request(node, AddNode{make_node_record(*added)}, call);
}

Status confirm_stopped_nodes(ControlNode& node, const AdminCall& call) {
  const std::set<std::string> nodes = list_unconfirmed_removals(node.get_map());
  const std::string json = nlohmann::json{{"nodes", nodes}}.dump();
  if (nodes.empty()) {
    call.reply(json);
    return {};
  }
  return submit_request(node, ConfirmRemovals{}, call, json);
}

Status remove_node(ControlNode& node, const AdminCall& call) {
  return submit_request(node, RemoveNode{call.arguments[0]}, call);
}

// Makes each successor its shard's preferred node, and starts the handovers.
Status hand_over_shards(ControlNode& node, const SetPreferredNodes& request,
                        const AdminCall& call) {
  const auto start_handovers = [&node, request, call](const Result<RequestResult>& result) {
    if (!result) return call.reply(std::unexpected(result.error()));
    nlohmann::json handovers = nlohmann::json::array();
    for (const auto& [id, successor] : request.node_by_shard) {
      handovers.push_back({{"shard", id}, {"node", successor}});
      const std::optional<LocatedCopy> primary = node.get_view().find_primary(id);
      if (!primary || primary->node == successor) continue;
      node.send_command({primary->node, id, HandOver{primary->status->epoch, successor}});
    }
    call.reply(nlohmann::json{{"handovers", handovers}}.dump());
  };
  node.submit_request({call.requester, request}, start_handovers);
  return {};
}

std::map<std::string, std::size_t> count_primaries(const ClusterMap& map, const ClusterView& view) {
  std::map<std::string, std::size_t> counts;
  for (const auto& [id, shard] : map.shards) {
    if (const std::optional<LocatedCopy> primary = view.find_primary(id)) ++counts[primary->node];
  }
  return counts;
}

std::unexpected<Error> make_no_successor_error(ShardId shard_id) {
  return make_error(ErrorCode::kUnavailable, "shard {} has no replica that is ready to take over",
                    shard_id);
}

Status fail_over_shard(ControlNode& node, const AdminCall& call) {
  if (call.arguments.size() > 2) {
    return make_error(ErrorCode::kInvalidArgument, "expected a shard and at most one successor");
  }
  const ClusterView& view = node.get_view();
  KEELKV_ASSIGN_OR_RETURN(const ShardRecord* shard, find_shard(node.get_map(), call.arguments[0]));
  const std::optional<LocatedCopy> primary = view.find_primary(shard->id);
  if (!primary) return make_error(ErrorCode::kUnavailable, "shard {} has no primary", shard->id);
  if (call.arguments.size() == 1) {
    const CopyRecord* successor = choose_successor(node.get_map(), *shard, *primary->status, view,
                                                   count_primaries(node.get_map(), view));
    if (successor == nullptr) return make_no_successor_error(shard->id);
    return hand_over_shards(node, {{{shard->id, successor->node}}}, call);
  }
  const std::string& successor = call.arguments[1];
  if (successor != primary->node && !view.can_take_over(successor, *primary->status)) {
    return make_error(ErrorCode::kUnavailable,
                      "node {:?} has no replica of shard {} that is ready to take over",
                      successor.substr(0, kMaxQuotedLength), shard->id);
  }
  return hand_over_shards(node, {{{shard->id, successor}}}, call);
}

Status fail_over_node(ControlNode& node, const AdminCall& call) {
  const ClusterView& view = node.get_view();
  const std::string& name = call.arguments[0];
  const NodeRecord* record = node.get_map().find_node(name);
  if (record == nullptr || record->role != config::NodeRole::kData) {
    return make_error(ErrorCode::kNotFound, "the cluster has no data node {:?}",
                      name.substr(0, kMaxQuotedLength));
  }
  std::map<std::string, std::size_t> primary_counts = count_primaries(node.get_map(), view);
  SetPreferredNodes request;
  for (const auto& [id, shard] : node.get_map().shards) {
    const std::optional<LocatedCopy> primary = view.find_primary(id);
    if (!primary) continue;
    if (primary->node == name) {
      const CopyRecord* successor =
          choose_successor(node.get_map(), shard, *primary->status, view, primary_counts);
      if (successor == nullptr) return make_no_successor_error(id);
      request.node_by_shard[id] = successor->node;
      ++primary_counts[successor->node];
    } else if (shard.preferred_node == name) {
      request.node_by_shard[id] = primary->node;
    }
  }
  return hand_over_shards(node, request, call);
}

Status take_snapshot(ControlNode& node, const AdminCall& call) {
  KEELKV_ASSIGN_OR_RETURN(const ShardRecord* shard, find_shard(node.get_map(), call.arguments[0]));
  const std::optional<CopyCommand> command = plan_snapshot(node.get_view(), shard->id);
  if (!command) return make_error(ErrorCode::kUnavailable, "no copy of shard {} serves", shard->id);
  node.send_command(*command);
  call.reply(nlohmann::json{{"node", command->node}}.dump());
  return {};
}

// Returns whether `copy` is stuck at a corrupt entry, and has yet to count as loaded. Fails unless
// the request leaves out the member with that entry, and so accepts the loss of the later ones.
Result<bool> check_unreadable_members(const CopyStatus& copy, const AdminCall& call) {
  bool is_stuck = false;
  for (const log::MemberStatus& member : copy.log_members) {
    if (!member.is_unreadable) continue;
    is_stuck = copy.role == CopyRole::kLoading;
    if (std::ranges::count(call.arguments, member.node.name) == 0) continue;
    return make_error(ErrorCode::kUnavailable,
                      "shard {} was not recovered: the log on {} is unreadable after LSN {}. "
                      "Restore a backup, or repeat the command to continue from that LSN",
                      call.arguments[0], member.node.name, copy.commit_lsn);
  }
  return is_stuck;
}

Status force_recover(ControlNode& node, const AdminCall& call) {
  ShardId id = kSystemShardId;
  if (!boost::iequals(call.arguments[0], "system")) {
    const ClusterMap& map = node.get_map();
    KEELKV_ASSIGN_OR_RETURN(id, parse_number(call.arguments[0]));
    const bool is_unknown = list_unknown_logs(map, node.get_view()).contains(id);
    if (!is_unknown) KEELKV_RETURN_IF_ERROR(find_shard(map, call.arguments[0]));
    if (!node.is_map_confirmed()) {
      return make_error(ErrorCode::kUnavailable,
                        "this node cannot confirm its users; recover the system shard first");
    }
    if (is_unknown || is_log_deleted(map, node.get_view(), id)) {
      return submit_request(node, AbandonShard{id}, call);
    }
  }
  const ClusterView& view = node.get_view();
  const std::optional<LocatedCopy> copy = view.find_newest_copy(id);
  if (!copy || copy->status->role == CopyRole::kPrimary) {
    return make_error(ErrorCode::kInvalidArgument, "shard {} has {}", call.arguments[0],
                      copy ? "a primary, and needs no recovery" : "no reachable copy");
  }
  // The requester was authorized by this node's users, which the newer map may have replaced.
  if (id == kSystemShardId && view.is_copy_outdated(node.get_name(), id)) {
    return make_error(ErrorCode::kUnavailable,
                      "node {} has a newer cluster map and newer users; address that node",
                      copy->node);
  }
  if (id != kSystemShardId) KEELKV_RETURN_IF_ERROR(check_slot_recipients(node.get_map(), view, id));
  if (std::ranges::any_of(copy->status->log_members, &log::MemberStatus::has_conflicting_log)) {
    return make_error(ErrorCode::kUnavailable,
                      "shard {} was not recovered: its members follow separate forced recoveries; "
                      "see `keelkv cluster status`",
                      call.arguments[0]);
  }
  KEELKV_ASSIGN_OR_RETURN(const bool is_stuck, check_unreadable_members(*copy->status, call));
  // A forced election adopts the most recent log or snapshot, and every copy beyond it rebuilds.
  const std::optional<LocatedCopy> replica = view.find_unsaved_replica(id);
  const CopyCommand command =
      replica ? CopyCommand{replica->node, id, TakeSnapshot{.is_for_forced_recovery = true}}
              : CopyCommand{copy->node, id,
                            ForceRecover{{call.arguments.begin() + 1, call.arguments.end()}}};
  node.send_command(command);
  call.reply(
      nlohmann::json{{"node", command.node}, {"is_saving_replica", replica.has_value() || is_stuck}}
          .dump());
  return {};
}

template <Handler handler>
Status run_with_refreshed_view(ControlNode& node, const AdminCall& call) {
  node.refresh_view([&node, call] {
    if (const Status status = handler(node, call); !status) {
      call.reply(std::unexpected(status.error()));
    }
  });
  return {};
}

template <Handler handler>
Status run_with_current_view(ControlNode& node, const AdminCall& call) {
  return node.get_view().has_current_details ? handler(node, call)
                                             : run_with_refreshed_view<handler>(node, call);
}

constexpr std::pair<std::string_view, Handler> kHandlers[] = {
    {"keelkv|status", report_status},
    {"keelkv|init", initialize_cluster},
    {"keelkv|reshard", reshard},
    {"keelkv|move-slots", move_slots},
    {"keelkv|top", run_with_refreshed_view<report_load>},
    {"keelkv|rebalance", rebalance},
    {"keelkv|finalize-upgrade", finalize_upgrade},
    {"keelkv|add-node", add_node},
    {"keelkv|remove-node", remove_node},
    {"keelkv|confirm-stopped", confirm_stopped_nodes},
    {"keelkv|drain", set_drained<true>},
    {"keelkv|undrain", set_drained<false>},
    {"keelkv|failover-shard", run_with_current_view<fail_over_shard>},
    {"keelkv|failover-node", run_with_current_view<fail_over_node>},
    {"keelkv|snapshot", run_with_current_view<take_snapshot>},
    {"keelkv|force-recover", run_with_refreshed_view<force_recover>},
};

}  // namespace

void execute_admin_command(ControlNode& node, const AdminCall& call) {
  const auto* const entry = std::ranges::find_if(
      kHandlers, [&call](const auto& other) { return other.first == call.requester.command; });
  KEELKV_CHECK(entry != std::end(kHandlers), "command {} has no handler", call.requester.command);
  if (const Status status = entry->second(node, call); !status) {
    call.reply(std::unexpected(status.error()));
  }
}

}  // namespace keelkv::control
