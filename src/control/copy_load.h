#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/slot.h"

namespace keelkv::control {

// These are the name of a data node and the index of one of its workers.
using WorkerId = std::pair<std::string, std::uint32_t>;

// The range may include slots that the shard does not own.
struct SlotLoad {
  SlotRange slots;
  std::uint64_t accesses_per_second = 0;

  bool operator==(const SlotLoad&) const = default;
};

struct NamedLoad {
  std::string name;
  std::uint64_t accesses_per_second = 0;

  bool operator==(const NamedLoad&) const = default;
};

// Describes where a copy runs and, for a primary, who accesses which of its keys. The rates are
// estimates from a sample. Release 0.4 reports none of this.
struct CopyLoad {
  std::uint32_t worker_index = 0;
  // The worker has been without idle time, and its iterations have been long, for a few seconds.
  bool is_worker_saturated = false;
  // The ranges ascend and have about equal rates, except that a hot slot has one of its own.
  std::vector<SlotLoad> slots;
  std::vector<NamedLoad> keys;  // These two have the hottest few, in descending order.
  std::vector<NamedLoad> users;

  std::uint64_t sum_accesses_per_second() const {
    std::uint64_t sum = 0;
    for (const SlotLoad& load : slots) sum += load.accesses_per_second;
    return sum;
  }

  bool operator==(const CopyLoad&) const = default;
};

}  // namespace keelkv::control
