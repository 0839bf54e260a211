#include "migration/source.h"

#include <set>

#include "migration/cluster_nodes.h"
#include "resp/numbers.h"
#include "transfer/cluster_contents.h"

namespace keelkv::migration {
namespace {

// A failover may lose the last writes. A restart from an old snapshot also branches the history,
// but may lose any number of them, so it counts only if it has everything that `slot` has.
bool continues_history(const ReplicationInfo& info, const SlotProgress& slot) {
  const Origin& origin = *slot.origin;
  return origin.run_id == info.run_id || has_offset(info, origin.replication_id, slot.offset) ||
         (origin.replication_id == info.previous_id && info.was_replica);
}

// Returns whether `primary` has imported slots, and the process `run_id` is still in its cluster. A
// primary that has given all its slots away is no shard, and may have become a replica. So has one
// whose successor has restarted empty, but that successor has imported nothing.
Result<bool> has_former_owner(client::ClusterClient& source, const io::Endpoint& primary,
                              std::string_view run_id) {
  if (source.is_standalone()) return false;
  KEELKV_ASSIGN_OR_RETURN(
      const resp::Reply statistics,
      std::move(source.execute_on_nodes({&primary, 1}, {"INFO", "commandstats"}).front()));
  const auto was_called = [&](std::string_view name) {
    return !find_info_field(statistics.text, fmt::format("cmdstat_cluster|{}", name)).empty();
  };
  if (std::ranges::none_of(std::array{"setslot", "syncslots", "migration"}, was_called))
    return false;
  KEELKV_ASSIGN_OR_RETURN(const auto nodes, read_cluster_nodes(source, primary));
  std::vector<io::Endpoint> endpoints;
  for (const ClusterNode& node : nodes) {
    if (node.is_connected && !node.is_myself) endpoints.push_back(node.endpoint);
  }
  return std::ranges::any_of(source.execute_on_nodes(endpoints, {"INFO", "server"}),
                             [&](const Result<resp::Reply>& info) {
                               return info && find_info_field(info->text, "run_id") == run_id;
                             });
}

}  // namespace

bool has_offset(const ReplicationInfo& info, std::string_view replication_id, std::int64_t offset) {
  return replication_id == info.id ||
         (replication_id == info.previous_id && offset < info.branch_offset);
}

std::vector<SourceShard> list_shards(const client::ClusterClient& source) {
  std::vector<SourceShard> shards;
  std::map<io::Endpoint, std::size_t> indexes;
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    const io::Endpoint& primary = source.get_primaries()[slot];
    const auto [found, is_new] = indexes.try_emplace(primary, shards.size());
    if (is_new) shards.push_back({.primary = primary});
    shards[found->second].slots.push_back(slot);
  }
  return shards;
}

std::string_view find_info_field(std::string_view info, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:", name);
  const std::size_t index = info.find(prefix);
  if (index == std::string_view::npos) return {};
  info.remove_prefix(index + prefix.size());
  return info.substr(0, info.find('\r'));
}

Result<ReplicationInfo> parse_replication_info(std::string_view info,
                                               const io::Endpoint& endpoint) {
  const auto offset = resp::parse_int64(find_info_field(info, "master_repl_offset"));
  if (find_info_field(info, "role") != "master" || !offset) {
    return make_error(ErrorCode::kUnavailable, "{} is not a primary",
                      io::format_endpoint(endpoint));
  }
  // The replication IDs of a snapshot appear only after its load.
  if (find_info_field(info, "loading") == "1") {
    return make_error(ErrorCode::kUnavailable, "{} is loading its data",
                      io::format_endpoint(endpoint));
  }
  const std::string_view valkey_version = find_info_field(info, "valkey_version");
  return ReplicationInfo{
      .id = std::string(find_info_field(info, "master_replid")),
      .offset = *offset,
      .previous_id = std::string(find_info_field(info, "master_replid2")),
      .branch_offset = resp::parse_int64(find_info_field(info, "second_repl_offset")).value_or(0),
      .run_id = std::string(find_info_field(info, "run_id")),
      .was_replica = resp::parse_int64(find_info_field(info, "total_net_repl_input_bytes")) > 0,
      .is_cluster = find_info_field(info, "cluster_enabled") == "1",
      .time = resp::parse_int64(find_info_field(info, "server_time_usec")).value_or(0) / 1000,
      .keeps_expired_fields =
          resp::parse_int64(valkey_version.substr(0, valkey_version.find('.'))) >= 9};
}

Result<std::vector<ReplicationInfo>> read_replication_info(client::ClusterClient& source,
                                                           std::span<const SourceShard> shards) {
  std::vector<client::Request> requests;
  for (const SourceShard& shard : shards) {
    requests.push_back({shard.slots.front(),
                        {"INFO", "server", "persistence", "stats", "replication", "cluster"}});
  }
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> replies, source.execute_all(requests));
  std::vector<ReplicationInfo> infos;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    KEELKV_ASSIGN_OR_RETURN(infos.emplace_back(),
                            parse_replication_info(replies[index].text, shards[index].primary));
  }
  return infos;
}

Status check_history(client::ClusterClient& source, const SourceShard& shard,
                     const ReplicationInfo& info, std::span<const SlotProgress> slots) {
  std::vector<SourceShard> shards;
  std::vector<ReplicationInfo> infos;
  std::set<std::string> found_run_ids;
  for (const SlotProgress& slot : slots) {
    if (!slot.is_complete() || continues_history(info, slot)) continue;
    // The slot may have moved here from another shard of the source, which may no longer exist.
    const auto is_own_slot = [&](const SlotProgress& other) {
      return other.origin && other.origin->replication_id != slot.origin->replication_id &&
             continues_history(info, other);
    };
    if (shards.empty()) {
      if (std::ranges::any_of(slots, is_own_slot)) return {};
      KEELKV_RETURN_IF_ERROR(source.refresh_topology());
      shards = list_shards(source);
      KEELKV_ASSIGN_OR_RETURN(infos, read_replication_info(source, shards));
    }
    const auto has_slot = [&](const ReplicationInfo& other) {
      return continues_history(other, slot);
    };
    if (found_run_ids.contains(slot.origin->run_id) || std::ranges::any_of(infos, has_slot))
      continue;
    KEELKV_ASSIGN_OR_RETURN(const bool is_found,
                            has_former_owner(source, shard.primary, slot.origin->run_id));
    if (is_found) {
      found_run_ids.insert(slot.origin->run_id);
      continue;
    }
    return make_error(
        ErrorCode::kAlreadyExists,
        "{} lacks the history that KeelKV has copied from {}: it has restarted, or is another "
        "source. The copy is unchanged. Use it with `keelkv migration detach`, or replace it with "
        "`keelkv import --follow --replace`",
        io::format_endpoint(shard.primary), slot.origin->address);
  }
  return {};
}

Result<std::vector<std::string>> read_source_libraries(client::ClusterClient& source) {
  KEELKV_ASSIGN_OR_RETURN(const auto infos, source.execute_on_all_shards({"INFO", "memory"}));
  const auto has_libraries = [](const resp::Reply& info) {
    return find_info_field(info.text, "number_of_libraries") != "0";
  };
  if (std::ranges::none_of(infos, has_libraries)) return {};
  return transfer::read_libraries(source);
}

Status explain_denial(Status status) {
  if (status || !status.error().message.contains("NOPERM")) return status;
  status.error().message +=
      "\nA migration's user needs these ACL rules on the source: +psync +replconf +info +select "
      "+cluster|slots +cluster|nodes +function|list +client|pause +client|unpause +client|setname "
      "+client|list +client|kill +config|set "
      "+config|rewrite +scan +exists +dump +pexpiretime +hpexpiretime %R~*";
  return status;
}

Status copy_libraries(client::ClusterClient& source, client::ClusterClient& target,
                      const Control& control) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> libraries, read_source_libraries(source));
  return replace_libraries(target, control, libraries);
}

}  // namespace keelkv::migration
