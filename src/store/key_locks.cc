#include "store/key_locks.h"

#include <algorithm>

#include "base/injection.h"
#include "base/protobuf.h"
#include "store/keyspace.h"

namespace keelkv::store {
namespace {

// A request that meets more locked keys learns of the others in its next attempt.
constexpr std::size_t kMaxConflictKeyCount = 64;

std::pair<TableId, std::string_view> get_order(const KeyName& key) { return {key.table, key.name}; }

bool is_beyond(const LockRecord& part, Lsn horizon) { return horizon != 0 && part.lsn > horizon; }

}  // namespace

void KeyLocks::set_group_keys(std::vector<KeyName> keys) {
  group_keys_ = std::move(keys);
  std::ranges::sort(group_keys_);
  is_empty_ = group_keys_.empty() && parts_.empty();
}

void KeyLocks::update_part(std::string_view name, const Entry* entry) {
  if (const auto part = parts_.find(name); part != parts_.end()) remove_part(part);
  if (entry == nullptr || entry->get_type() != ValueType::kString) return;
  // A snapshot loads a long string in pieces, after which load_parts() follows.
  Result<LockRecord> record = ProtobufCodec<LockRecord>::decode(entry->get_string());
  if (!record) return;
  std::string().swap(record->effects);
  std::vector<KeyspaceEvent>().swap(record->events);
  const LockRecord& part = parts_.emplace(name, *std::move(record)).first->second;
  for (const LockedKey& key : part.keys)
    locks_by_hash_[locate_key(key.table, key.name).hash].holders.push_back({&part, &key});
  reserved_bytes_ += part.reserved_bytes;
  is_empty_ = false;
}

void KeyLocks::remove_part(Parts::iterator part) {
  for (const LockedKey& key : part->second.keys) {
    const auto entry = locks_by_hash_.find(locate_key(key.table, key.name).hash);
    HashLocks& locks = entry->second;
    locks.holders.erase(std::ranges::find(locks.holders, &key, &Holder::key));
    if (std::exchange(locks.is_awaited, false)) released_hashes_.push_back(entry->first);
    if (locks.holders.empty()) locks_by_hash_.erase(entry);
  }
  if (std::exchange(are_tables_awaited_, false)) released_hashes_.push_back(0);
  reserved_bytes_ -= part->second.reserved_bytes;
  parts_.erase(part);
  is_empty_ = group_keys_.empty() && parts_.empty();
  constexpr std::size_t kMaxRetainedCapacity = 1024;
  if (parts_.empty() && locks_by_hash_.capacity() > kMaxRetainedCapacity) locks_by_hash_.rehash(0);
}

void KeyLocks::load_parts(const Keyspace& keyspace) {
  while (!parts_.empty()) remove_part(parts_.begin());
  const Table* const table = keyspace.find_table(kMetadataTable);
  if (table == nullptr || reach_injection_point("bug_lose_locks_in_snapshot")) return;
  std::vector<Entry*> entries;
  table->keys.scan(0, SIZE_MAX, entries);
  for (const Entry* entry : entries) {
    if (entry->get_name().starts_with(kLockNamePrefix)) update_part(entry->get_name(), entry);
  }
}

bool KeyLocks::is_locked_by_group(const KeyLocation& location) const {
  return std::ranges::binary_search(group_keys_, std::pair(location.table, location.name), {},
                                    get_order);
}

bool KeyLocks::is_locked(const KeyLocation& location) const {
  if (is_empty_) return false;
  const auto entry = locks_by_hash_.find(location.hash);
  const auto matches = [&](const Holder& holder) { return holder.matches(location); };
  return is_locked_by_group(location) ||
         (entry != locks_by_hash_.end() && std::ranges::any_of(entry->second.holders, matches));
}

bool KeyLocks::is_part_in(const LockRecord& part, const SlotSet& slots) {
  return slots[part.slot % kSlotCount] || std::ranges::any_of(part.keys, [&](const LockedKey& key) {
           return slots[key.table % kSlotCount];
         });
}

bool KeyLocks::has_part_in(const SlotSet& slots) const {
  return std::ranges::any_of(parts_,
                             [&](const auto& part) { return is_part_in(part.second, slots); });
}

void KeyLocks::record_holder(const LockRecord* part, TableId table, std::string_view name) {
  const AttemptId age = part != nullptr ? part->age : AttemptId();
  if (conflict_.oldest_age && *conflict_.oldest_age <= age) return;
  if (part != nullptr) conflict_.lock_name = make_lock_name(part->attempt, part->slot);
  conflict_.oldest_age = age;
  conflict_.oldest_key = {table, std::string(name)};
}

bool KeyLocks::add_key_conflict(const KeyLocation& location, bool is_write, Lsn horizon) {
  if (is_locked_by_group(location)) {
    record_holder(nullptr, location.table, location.name);
    return true;
  }
  const auto entry = locks_by_hash_.find(location.hash);
  if (entry == locks_by_hash_.end()) return false;
  bool has_conflict = false;
  for (const Holder& holder : entry->second.holders) {
    if (!holder.matches(location) || (!is_write && !holder.key->is_exclusive) ||
        is_beyond(*holder.part, horizon))
      continue;
    has_conflict = true;
    record_holder(holder.part, location.table, location.name);
  }
  if (!has_conflict) return false;
  entry->second.is_awaited = true;
  const auto known =
      std::ranges::find(conflict_.keys, location.hash, &LockConflict::KeyAccess::hash);
  if (known != conflict_.keys.end()) {
    known->is_write |= is_write;
  } else if (conflict_.keys.size() < kMaxConflictKeyCount) {
    conflict_.keys.push_back({location.hash, is_write});
  }
  return true;
}

bool KeyLocks::add_table_conflict(std::size_t first, std::size_t end, bool is_write, Lsn horizon) {
  const auto group_key = std::ranges::partition_point(
      group_keys_, [first](const KeyName& other) { return other.table < first; });
  if (group_key != group_keys_.end() && group_key->table < end) {
    record_holder(nullptr, group_key->table, group_key->name);
    return true;
  }
  bool has_conflict = false;
  for (const auto& [name, part] : parts_) {
    if (is_beyond(part, horizon)) continue;
    const auto key = std::ranges::find_if(part.keys, [&](const LockedKey& candidate) {
      return candidate.table >= first && candidate.table < end &&
             (is_write || candidate.is_exclusive);
    });
    if (key == part.keys.end()) continue;
    has_conflict = true;
    record_holder(&part, key->table, key->name);
  }
  if (!has_conflict) return false;
  are_tables_awaited_ = conflict_.awaits_tables = true;
  if (is_write) {
    const auto first_slot = static_cast<Slot>(first % kSlotCount);
    const auto last_slot =
        static_cast<Slot>(std::min(first_slot + end - first, std::size_t{kSlotCount}) - 1);
    const SlotRange earlier = conflict_.cleared_slots.value_or(SlotRange{first_slot, last_slot});
    conflict_.cleared_slots = {std::min(earlier.first, first_slot),
                               std::max(earlier.last, last_slot)};
  }
  return true;
}

}  // namespace keelkv::store
