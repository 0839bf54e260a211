#include "migration/source.h"

#include "rdb/dump_payload.h"
#include "resp/numbers.h"
#include "transfer/cluster_contents.h"

namespace keelkv::migration {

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
  return ReplicationInfo{
      .id = std::string(find_info_field(info, "master_replid")),
      .offset = *offset,
      .previous_id = std::string(find_info_field(info, "master_replid2")),
      .branch_offset = resp::parse_int64(find_info_field(info, "second_repl_offset")).value_or(0)};
}

Result<std::vector<ReplicationInfo>> read_replication_info(client::ClusterClient& source,
                                                           std::span<const SourceShard> shards) {
  std::vector<client::Request> requests;
  for (const SourceShard& shard : shards) {
    requests.push_back({shard.slots.front(), {"INFO", "replication"}});
  }
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> replies, source.execute_all(requests));
  std::vector<ReplicationInfo> infos;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    KEELKV_ASSIGN_OR_RETURN(infos.emplace_back(),
                            parse_replication_info(replies[index].text, shards[index].primary));
  }
  return infos;
}

Status copy_libraries(client::ClusterClient& source, client::ClusterClient& target) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> libraries,
                          transfer::read_libraries(source));
  const std::vector<std::string_view> views(libraries.begin(), libraries.end());
  KEELKV_RETURN_IF_ERROR(
      target.execute_on_all_shards({"FUNCTION", "RESTORE", rdb::dump_libraries(views), "FLUSH"}));
  return {};
}

}  // namespace keelkv::migration
