#include "control/accepted_delays.h"

#include "base/codec.h"

namespace keelkv::control {
namespace {

constexpr std::string_view kKeyPrefix = "accepted-delay:";
// A new controller knows the slow copies well within this time.
constexpr Duration kObservationDuration = 30s;

std::string make_key(const ShardRecord& shard) {
  return fmt::format("{}{}:{}", kKeyPrefix, shard.id, shard.preferred_node);
}

}  // namespace

void record_accepted_delay(MapEditor& editor, const ClusterView& view, const ShardRecord& shard) {
  if (!view.is_copy_slow(shard.preferred_node, shard.id)) return;
  if (const auto delay = estimate_delay(editor.get_map(), view, shard.id, shard.preferred_node)) {
    editor.apply_change(SharedEntry{SharedTableId::kSettings, make_key(shard), encode(*delay)});
  }
}

std::optional<CopyDelay> find_accepted_delay(const ClusterMap& map, const ShardRecord& shard) {
  const auto entry = map.settings.find(make_key(shard));
  if (entry == map.settings.end()) return std::nullopt;
  const Result<CopyDelay> delay = decode<CopyDelay>(entry->second);
  return delay ? std::optional(*delay) : std::nullopt;
}

void plan_accepted_delay_cleanup(MapEditor& editor, const PlanningInput& input) {
  std::set<std::string> keys;
  for (const auto& [key, value] : editor.get_map().settings) {
    if (key.starts_with(kKeyPrefix)) keys.insert(key);
  }
  if (keys.empty() || input.now < input.leadership_start_time + kObservationDuration) return;
  for (const auto& [id, shard] : editor.get_map().shards) {
    if (input.view.is_copy_slow(shard.preferred_node, id)) keys.erase(make_key(shard));
  }
  for (const std::string& key : keys) {
    editor.apply_change(SharedEntry{SharedTableId::kSettings, key, std::nullopt});
  }
}

}  // namespace keelkv::control
