#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "log/client/log_session.h"

namespace keelkv::log {

// Describes how far the wall clock of `node` is ahead of a shard's time.
struct ClockOffset {
  std::string node;
  std::int64_t offset_ms = 0;

  bool operator==(const ClockOffset&) const = default;
};

// Returns the offsets of this node and of the session's members whose magnitude is at least
// `min_offset`. Returns none while fewer than three machines have reported their clocks.
std::vector<ClockOffset> measure_clock_offsets(const LogSession& session,
                                               const std::string& local_node,
                                               Duration min_offset = {});

}  // namespace keelkv::log
