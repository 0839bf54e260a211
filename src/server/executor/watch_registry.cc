#include "server/executor/watch_registry.h"

#include "server/executor/key_count.h"

namespace keelkv::server {

// An invalidated watch is dropped, so that further writes to the key do not visit it.
void WatchRegistry::invalidate_key(std::string_view key) {
  auto entry = watches_.lower_bound({key, 0});
  while (entry != watches_.end() && entry->first.first == key) {
    if (entry->second.owner->ignores_writes()) {
      ++entry;
      continue;
    }
    entry->second.owner->invalidate();
    entry = watches_.erase(entry);
  }
}

void WatchRegistry::record_shard_change() {
  for (auto& [id, watch] : watches_) watch.has_shard_changed |= !watch.owner->ignores_writes();
}

void WatchRegistry::invalidate_existing_keys() {
  record_shard_change();
  for (const auto& [id, watch] : watches_) {
    if (watch.key_existed && !watch.owner->ignores_writes()) watch.owner->invalidate();
  }
}

void WatchRegistry::invalidate_all_keys() {
  for (const auto& [id, watch] : watches_) watch.owner->invalidate();
  watches_.clear();
}

std::size_t WatchRegistry::count_keys() const { return count_distinct_keys(watches_); }

void WatchSet::add_key(std::string_view key, bool key_exists) {
  const auto [stored_key, is_new] = keys_.emplace(key);
  if (!is_new) return;
  // Two tree nodes refer to each key.
  constexpr std::size_t kOverheadBytes = 160;
  memory_bytes_ += key.size() + kOverheadBytes;
  registry_.watches_.try_emplace({*stored_key, client_id_}, WatchRegistry::Watch{this, key_exists});
}

bool WatchSet::is_key_unchanged(std::string_view key) const {
  const auto entry = registry_.watches_.find({key, client_id_});
  return !has_lost_keys_ && entry != registry_.watches_.end() && !entry->second.has_shard_changed;
}

void WatchSet::clear() {
  is_invalid_ = has_lost_keys_ = false;
  if (is_empty()) return;
  for (const std::string& key : keys_) registry_.watches_.erase({key, client_id_});
  keys_.clear();
  memory_bytes_ = 0;
}

}  // namespace keelkv::server
