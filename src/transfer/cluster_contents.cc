#include "transfer/cluster_contents.h"

#include <map>

namespace keelkv::transfer {
namespace {

constexpr std::string_view kScanCount = "256";

// Returns the value of `name` in a reply that alternates names and values.
std::string_view find_text(const resp::Reply& pairs, std::string_view name) {
  for (std::size_t index = 0; index + 1 < pairs.elements.size(); index += 2) {
    if (pairs.elements[index].text == name) return pairs.elements[index + 1].text;
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> read_libraries(client::ClusterClient& client) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> lists,
                          client.execute_on_all_shards({"FUNCTION", "LIST", "WITHCODE"}));
  std::map<std::string_view, std::string_view> sources_by_name;
  std::vector<std::string> sources;
  for (const resp::Reply& list : lists) {
    for (const resp::Reply& library : list.elements) {
      const std::string_view source = find_text(library, "library_code");
      const auto [found, is_new] =
          sources_by_name.emplace(find_text(library, "library_name"), source);
      if (is_new) sources.emplace_back(source);
      if (found->second != source) {
        return make_error(ErrorCode::kInvalidArgument,
                          "function library {:?} differs between shards", found->first);
      }
    }
  }
  return sources;
}

Result<std::vector<std::vector<std::string>>> read_libraries_by_shard(
    client::ClusterClient& client) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> lists,
                          client.execute_on_all_shards({"FUNCTION", "LIST", "WITHCODE"}));
  std::vector<std::vector<std::string>> shard_libraries;
  for (const resp::Reply& list : lists) {
    std::vector<std::string>& sources = shard_libraries.emplace_back();
    for (const resp::Reply& library : list.elements)
      sources.emplace_back(find_text(library, "library_code"));
  }
  return shard_libraries;
}

Status scan_primary(client::ClusterClient& client, Slot slot,
                    const std::function<Status(std::span<const resp::Reply>)>& visit_names,
                    std::string_view pattern) {
  client::Request scan{slot, {"SCAN", "0", "COUNT", std::string(kScanCount)}};
  if (pattern != "*") scan.command.insert(scan.command.end(), {"MATCH", std::string(pattern)});
  do {
    KEELKV_ASSIGN_OR_RETURN(const resp::Reply page, client.execute_once({&scan, 1}).front());
    if (page.elements.size() != 2) {
      return make_error(ErrorCode::kCorruption, "SCAN returned {}", resp::format_reply(page));
    }
    KEELKV_RETURN_IF_ERROR(visit_names(page.elements[1].elements));
    scan.command[1] = page.elements[0].text;
  } while (scan.command[1] != "0");
  return {};
}

Status scan_shard(client::ClusterClient& client, Slot slot,
                  const std::function<Status(std::span<const resp::Reply>)>& visit_names,
                  std::string_view pattern) {
  const SlotSet slots = client.get_shard_slots(slot);
  KEELKV_RETURN_IF_ERROR(client.confirm_primaries(slots));
  KEELKV_RETURN_IF_ERROR(scan_primary(client, slot, visit_names, pattern));
  return client.confirm_primaries(slots);
}

}  // namespace keelkv::transfer
