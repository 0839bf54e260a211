#include "control/shard_announcer.h"

namespace keelkv::control {
namespace {

// The settings table has an entry for each announced move, with this prefix and the move's ID.
constexpr std::string_view kAnnouncementPrefix = "announced-move:";
// A node that returns ends the wait for its lease within this time.
constexpr Duration kRetryInterval = 1s;
// A client that has fetched the topology just before the publication finishes within this time.
constexpr Duration kMaxFanOutDuration = 250ms;

std::string make_announcement_key(std::uint64_t move_id) {
  return fmt::format("{}{}", kAnnouncementPrefix, move_id);
}

bool is_first_move(const ClusterMap& map, const SlotMove& move) {
  return map.shards.at(move.target).slots.empty();
}

}  // namespace

bool is_target_announced(const ClusterMap& map, const SlotMove& move) {
  return map.settings.contains(make_announcement_key(move.id));
}

std::vector<MapChange> plan_announcements(const ClusterMap& map, const ClusterView& view) {
  std::vector<MapChange> changes;
  std::set<std::string> current_keys;
  for (const auto& [id, move] : map.slot_moves) {
    current_keys.insert(make_announcement_key(id));
    if (!is_first_move(map, move) || is_target_announced(map, move)) continue;
    const std::optional<LocatedCopy> target = view.find_newest_copy(move.target);
    if (!target || target->status->latest_import_move_id < id) continue;
    changes.emplace_back(SharedEntry{SharedTableId::kSettings, make_announcement_key(id), "1"});
  }
  for (const auto& [key, value] : map.settings) {
    if (key.starts_with(kAnnouncementPrefix) && !current_keys.contains(key))
      changes.emplace_back(SharedEntry{SharedTableId::kSettings, key, std::nullopt});
  }
  return changes;
}

void ShardAnnouncer::publish_announcements(const ClusterMap& map) {
  std::erase_if(state_->announcements,
                [&map](const auto& entry) { return !map.slot_moves.contains(entry.first); });
  for (const auto& [id, move] : map.slot_moves) {
    if (!is_target_announced(map, move)) continue;
    Announcement& announcement = state_->announcements[id];
    if (announcement.publication_time || read_clock_() < announcement.retry_time) continue;
    announcement.retry_time = read_clock_() + kRetryInterval;
    const bool waits_for_leases = move.target >= state_->known_shard_limit;
    const ShardId shard_limit = waits_for_leases ? map.shards.rbegin()->first + 1 : 0;
    publish_map_(waits_for_leases, [state = state_, read_clock = read_clock_, move_id = id,
                                    shard_limit](const Result<RequestResult>& result) {
      if (!result) return;
      state->known_shard_limit = std::max(state->known_shard_limit, shard_limit);
      const auto entry = state->announcements.find(move_id);
      if (entry != state->announcements.end() && !entry->second.publication_time)
        entry->second.publication_time = read_clock();
    });
  }
}

bool ShardAnnouncer::is_target_unlisted(const ClusterMap& map, const SlotMove& move) const {
  if (!is_first_move(map, move)) return false;
  const auto entry = state_->announcements.find(move.id);
  return entry == state_->announcements.end() || !entry->second.publication_time ||
         read_clock_() < *entry->second.publication_time + kMaxFanOutDuration;
}

}  // namespace keelkv::control
