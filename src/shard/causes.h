// A record's *cause* is a committed record of another shard without which it would be half of a
// transaction. A restore includes no record without its causes. See
// docs/contributors/formats/slot-state.md.
#pragma once

#include <map>
#include <optional>

#include "base/types.h"
#include "store/database.h"
#include "store/effects.h"
#include "store/transaction.h"

namespace keelkv::shard {

// This is the metadata entry. Its suffix is the version of its encoding.
inline constexpr std::string_view kCausesName = "causes:1";

struct Cause {
  ShardId shard = 0;
  Lsn lsn = 0;

  bool operator==(const Cause&) const = default;
};

// Makes the record of `transaction` depend on `cause`, whose LSN may also be a later committed one
// of that shard. Precondition: the cluster version is at least 4.
void record_cause(store::Transaction& transaction, Cause cause);

// Returns the highest LSN of each shard that a record of this shard has named. It begins no
// transaction.
std::map<ShardId, Lsn> read_highest_causes(store::Database& database);

// Returns the cause that `change` records, if any.
std::optional<Cause> find_cause(const store::KeyedEffect& change);

}  // namespace keelkv::shard
