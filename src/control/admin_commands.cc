#include "control/admin_commands.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <nlohmann/json.hpp>
#include <span>

#include "base/random.h"
#include "control/control_node.h"
#include "control/planning/planner.h"
#include "control/planning/trimming.h"
#include "control/status_report.h"

namespace keelkv::control {
namespace {

using Arguments = std::span<const std::string>;
using ReplyCallback = ControlPlane::ReplyCallback;

// A handler either returns an error, or arranges for `callback` to be called.
using Handler = Status (*)(ControlNode& node, Arguments arguments, const ReplyCallback& callback);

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

Status submit_request(ControlNode& node, const MapRequest& request, const ReplyCallback& callback) {
  node.submit_request(request, [callback](const Status& status) {
    status ? callback(kEmptyReply) : callback(std::unexpected(status.error()));
  });
  return {};
}

Status report_status(ControlNode& node, Arguments, const ReplyCallback& callback) {
  node.refresh_view([&node, callback] {
    callback(make_status_report({node.get_configuration(), node.get_name(), node.list_nodes(),
                                 node.get_map(), node.get_view(), MonotonicClock::now(),
                                 get_unix_milliseconds()}));
  });
  return {};
}

Status initialize_cluster(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint32_t shard_count, parse_number(arguments[0]));
  KEELKV_RETURN_IF_ERROR(check_shard_count(shard_count));
  const auto write_map = [&node, shard_count, callback](const Status& status) {
    if (!status) return callback(std::unexpected(status.error()));
    const InitializeCluster request{generate_random_hex(kClusterIdLength), node.list_nodes(),
                                    shard_count};
    std::ignore = submit_request(node, request, callback);
  };
  node.refresh_view([&node, write_map] { node.create_system_log(write_map); });
  return {};
}

Status reshard(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint32_t shard_count, parse_number(arguments[0]));
  return submit_request(node, SetShardCount{shard_count}, callback);
}

Status rebalance(ControlNode& node, Arguments, const ReplyCallback& callback) {
  return submit_request(node, StartRebalancing{}, callback);
}

Status add_node(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  KEELKV_ASSIGN_OR_RETURN(const config::Configuration configuration,
                          config::parse_configuration(arguments[1], "configuration"));
  if (configuration.cluster.name != node.get_configuration().cluster.name) {
    return make_error(ErrorCode::kInvalidArgument, "the configuration is for cluster {}, not {}",
                      configuration.cluster.name, node.get_configuration().cluster.name);
  }
  const auto added =
      std::ranges::find(configuration.nodes, arguments[0], &config::NodeConfiguration::name);
  if (added == configuration.nodes.end()) {
    return make_error(ErrorCode::kNotFound, "the configuration has no node {:?}",
                      arguments[0].substr(0, kMaxQuotedLength));
  }
  return submit_request(node, AddNode{make_node_record(*added)}, callback);
}

Status remove_node(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  return submit_request(node, RemoveNode{arguments[0]}, callback);
}

// Makes each successor its shard's preferred node, and starts the handovers.
Status hand_over_shards(ControlNode& node, const SetPreferredNodes& request,
                        const ReplyCallback& callback) {
  node.submit_request(request, [&node, request, callback](const Status& status) {
    if (!status) return callback(std::unexpected(status.error()));
    nlohmann::json handovers = nlohmann::json::array();
    for (const auto& [id, successor] : request.node_by_shard) {
      handovers.push_back({{"shard", id}, {"node", successor}});
      const std::optional<LocatedCopy> primary = node.get_view().find_primary(id);
      if (!primary || primary->node == successor) continue;
      node.send_command({primary->node, id, HandOver{primary->status->epoch, successor}});
    }
    callback(nlohmann::json{{"handovers", handovers}}.dump());
  });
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

Status fail_over_shard(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  const ClusterView& view = node.get_view();
  KEELKV_ASSIGN_OR_RETURN(const ShardRecord* shard, find_shard(node.get_map(), arguments[0]));
  const std::optional<LocatedCopy> primary = view.find_primary(shard->id);
  if (!primary) return make_error(ErrorCode::kUnavailable, "shard {} has no primary", shard->id);
  if (arguments.size() == 1) {
    const CopyRecord* successor =
        choose_successor(*shard, *primary->status, view, count_primaries(node.get_map(), view));
    if (successor == nullptr) return make_no_successor_error(shard->id);
    return hand_over_shards(node, {{{shard->id, successor->node}}}, callback);
  }
  const std::string& successor = arguments[1];
  if (successor != primary->node && !view.can_take_over(successor, *primary->status)) {
    return make_error(ErrorCode::kUnavailable,
                      "node {:?} has no replica of shard {} that is ready to take over",
                      successor.substr(0, kMaxQuotedLength), shard->id);
  }
  return hand_over_shards(node, {{{shard->id, successor}}}, callback);
}

Status fail_over_node(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  const ClusterView& view = node.get_view();
  const std::string& name = arguments[0];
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
      const CopyRecord* successor = choose_successor(shard, *primary->status, view, primary_counts);
      if (successor == nullptr) return make_no_successor_error(id);
      request.node_by_shard[id] = successor->node;
      ++primary_counts[successor->node];
    } else if (shard.preferred_node == name) {
      request.node_by_shard[id] = primary->node;
    }
  }
  return hand_over_shards(node, request, callback);
}

Status take_snapshot(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  KEELKV_ASSIGN_OR_RETURN(const ShardRecord* shard, find_shard(node.get_map(), arguments[0]));
  const std::optional<CopyCommand> command = plan_snapshot(node.get_view(), shard->id);
  if (!command) return make_error(ErrorCode::kUnavailable, "no copy of shard {} serves", shard->id);
  node.send_command(*command);
  callback(nlohmann::json{{"node", command->node}}.dump());
  return {};
}

Status force_recover(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  ShardId id = kSystemShardId;
  if (!boost::iequals(arguments[0], "system")) {
    KEELKV_ASSIGN_OR_RETURN(const ShardRecord* shard, find_shard(node.get_map(), arguments[0]));
    id = shard->id;
  }
  const std::optional<LocatedCopy> copy = node.get_view().find_newest_copy(id);
  if (!copy || copy->status->role == CopyRole::kPrimary) {
    return make_error(ErrorCode::kInvalidArgument, "shard {} has {}", arguments[0],
                      copy ? "a primary, and needs no recovery" : "no reachable copy");
  }
  node.send_command({copy->node, id, ForceRecover{}});
  callback(nlohmann::json{{"node", copy->node}}.dump());
  return {};
}

struct Subcommand {
  std::string_view syntax;  // Begins with the name.
  std::size_t min_argument_count;
  std::size_t max_argument_count;
  Handler handler;

  std::string_view get_name() const { return syntax.substr(0, syntax.find(' ')); }
};

constexpr std::array kSubcommands = {
    Subcommand{"STATUS", 0, 0, report_status},
    Subcommand{"INIT shard-count", 1, 1, initialize_cluster},
    Subcommand{"RESHARD shard-count", 1, 1, reshard},
    Subcommand{"REBALANCE", 0, 0, rebalance},
    Subcommand{"ADD-NODE name configuration-text", 2, 2, add_node},
    Subcommand{"REMOVE-NODE name", 1, 1, remove_node},
    Subcommand{"FAILOVER-SHARD shard [successor-node]", 1, 2, fail_over_shard},
    Subcommand{"FAILOVER-NODE name", 1, 1, fail_over_node},
    Subcommand{"SNAPSHOT shard", 1, 1, take_snapshot},
    Subcommand{"FORCE-RECOVER shard|SYSTEM", 1, 1, force_recover},
};

Status dispatch_command(ControlNode& node, Arguments arguments, const ReplyCallback& callback) {
  std::vector<std::string_view> syntaxes;
  for (const Subcommand& subcommand : kSubcommands) {
    syntaxes.push_back(subcommand.syntax);
    if (arguments.empty() || !boost::iequals(arguments[0], subcommand.get_name())) continue;
    const Arguments rest = arguments.subspan(1);
    if (rest.size() < subcommand.min_argument_count ||
        rest.size() > subcommand.max_argument_count) {
      return make_error(ErrorCode::kInvalidArgument, "expected KEELKV {}", subcommand.syntax);
    }
    return subcommand.handler(node, rest, callback);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown KEELKV subcommand; expected one of: {}",
                    fmt::join(syntaxes, "; "));
}

}  // namespace

void execute_admin_command(ControlNode& node, const std::vector<std::string>& arguments,
                           const ReplyCallback& callback) {
  if (const Status status = dispatch_command(node, arguments, callback); !status) {
    callback(std::unexpected(status.error()));
  }
}

}  // namespace keelkv::control
