#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv::migration {

struct ValueDigest {
  std::uint64_t checksum = 0;
  // These belong to a stream's pending entries, in order. The checksum omits them.
  std::vector<std::uint64_t> delivery_counts;
};

// Returns a digest of the value in a DUMP `payload` that is independent of its encoding. It omits
// what replication does not preserve: the idle consumers, times and counters of a stream's groups,
// the cached count of a HyperLogLog, and the hash fields whose deadlines are before `now_ms`. The
// result is empty if no field remains.
Result<std::optional<ValueDigest>> compute_payload_digest(std::string_view payload,
                                                          UnixMilliseconds now_ms);

}  // namespace keelkv::migration
