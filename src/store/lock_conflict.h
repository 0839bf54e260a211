#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/lock_record.h"

namespace keelkv::store {

// Describes why a transaction ends with WaitReason::kLock. It is empty for a record group's lock.
struct LockConflict {
  struct KeyAccess {
    std::uint64_t hash = 0;
    bool is_write = false;
  };

  bool is_empty() const { return keys.empty() && !awaits_tables; }

  // These are the first few keys that the transaction could not use.
  std::vector<KeyAccess> keys;
  // It reads or clears whole tables.
  bool awaits_tables = false;
  // It clears the tables of these slots, so it waits for every lock in them.
  std::optional<SlotRange> cleared_slots;
  // This is the age of the oldest transaction that holds one of the locks, and that lock's key. A
  // record group counts as older than any.
  std::optional<AttemptId> oldest_age;
  LockedKey oldest_key;
  std::string lock_name;  // This names the metadata entry of one of the locks, if any.
  // This is set if the waiting request belongs to a transaction across shards.
  std::optional<AttemptId> waiter_age;
};

}  // namespace keelkv::store
