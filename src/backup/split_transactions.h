// Finds the transactions across slots of which a repair undoes only a part.
#pragma once

#include <set>

#include "backup/key_selector.h"
#include "backup/replay_plan.h"

namespace keelkv::backup {

struct SplitTransaction {
  UnixMilliseconds time = 0;  // This is the timestamp of its commit.
  std::set<std::string> other_keys;
};

struct SplitTransactions {
  static constexpr std::size_t kMaxCount = 10'000;

  std::vector<SplitTransaction> transactions;  // They are ordered oldest first.
  bool is_truncated = false;
};

// Returns the archived requests of endpoints that have committed after `cut_lsns`, and
// have changed both a selected key and another key of another slot. `owners` are the shards that
// have the selected slots at their cuts.
Result<SplitTransactions> find_split_transactions(Archive& archive, const KeySelector& selector,
                                                  const std::map<ShardId, Lsn>& cut_lsns,
                                                  const std::set<ShardId>& owners);

}  // namespace keelkv::backup
