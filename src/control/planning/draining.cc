#include "control/planning/draining.h"

#include <algorithm>

namespace keelkv::control {
namespace {

std::string make_key(std::string_view node) { return "drained-node:" + std::string(node); }

}  // namespace

bool is_drained(const ClusterMap& map, std::string_view node) {
  return map.settings.contains(make_key(node));
}

void mark_drained(MapEditor& editor, std::string_view node, bool is_now_drained) {
  if (is_drained(editor.get_map(), node) == is_now_drained) return;
  editor.apply_change(SharedEntry{SharedTableId::kSettings, make_key(node),
                                  is_now_drained ? std::optional<std::string>("1") : std::nullopt});
}

Status apply_drain_request(MapEditor& editor, const SetDrained& request) {
  const ClusterMap& map = editor.get_map();
  if (map.get_version() < ClusterVersion::k4) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the previous release cannot drain nodes; run `keelkv cluster "
                      "finalize-upgrade` first");
  }
  bool has_match = false;
  for (const auto& [name, node] : map.nodes) {
    if ((request.is_site ? node.site : name) != request.name) continue;
    has_match = true;
    mark_drained(editor, name, request.is_drained);
  }
  if (!has_match) {
    return make_error(ErrorCode::kNotFound, "the cluster has no {} {:?}",
                      request.is_site ? "site" : "node", request.name.substr(0, 64));
  }
  if (!request.is_drained) return {};
  for (const auto& [id, shard] : map.shards) {
    if (std::ranges::all_of(shard.copies, [&map](const CopyRecord& copy) {
          return copy.is_leaving || is_drained(map, copy.node);
        })) {
      return make_error(ErrorCode::kInvalidArgument,
                        "every copy of shard {} would be drained; undrain another node first", id);
    }
  }
  return {};
}

}  // namespace keelkv::control
