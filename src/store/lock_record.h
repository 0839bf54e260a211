// A prepared part of a transaction across shards is one metadata entry, so it is logged, undone and
// snapshotted like any key. docs/contributors/formats/locks.md specifies it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "base/types.h"
#include "store/key.h"
#include "store/keyspace_event.h"

namespace keelkv::store {

// Identifies one try of a transaction. The first one is also its *age*: a lower one is older.
struct AttemptId {
  std::uint64_t number = 0;
  std::uint64_t origin = 0;

  auto operator<=>(const AttemptId&) const = default;
};

struct LockedKey {
  TableId table = 0;
  std::string name;
  bool is_exclusive = false;
};

struct LockRecord {
  static constexpr bool kHasSchema = true;

  AttemptId attempt;
  AttemptId age;
  Slot home_slot = 0;
  Slot slot = 0;  // This addresses the part. It cannot move while the record exists.
  Lsn lsn = 0;    // The log has the record here.
  std::vector<LockedKey> keys;
  // A commit applies these two.
  std::string effects;
  std::vector<KeyspaceEvent> events;
  std::uint64_t reserved_bytes = 0;  // This counts as memory of the database.
  std::uint32_t resolve_timeout_ms = 0;
  bool is_slow = false;  // The dry run was too slow for an event loop, so the commit is too.
};

// The suffix is the version of the encoding.
inline constexpr std::string_view kLockNamePrefix = "lock:1:";

// Returns the name of the metadata entry. After a slot move, a shard can have two parts of one
// attempt.
std::string make_lock_name(const AttemptId& attempt, Slot slot);

}  // namespace keelkv::store
