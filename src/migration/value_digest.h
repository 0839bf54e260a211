#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace keelkv::migration {

// Returns a digest of the value in a DUMP `payload` that is independent of its encoding. It omits
// what replication does not preserve: the idle consumers, times and counters of a stream's groups,
// and the cached count of a HyperLogLog.
Result<std::uint64_t> compute_payload_digest(std::string_view payload,
                                             bool has_postponed_deadlines);

}  // namespace keelkv::migration
