// Applies the limits of memory and disk space to what a request has written. The flags of a command
// refuse most writes before they execute, but not a script, a token or a command that rarely grows.
#pragma once

#include <cstdint>
#include <optional>

#include "base/space_level.h"
#include "server/executor/atomic_request.h"

namespace keelkv::server {

class PortExecutor;

// Only its execution shows whether a script is refused. Outside a block, it may catch the error and
// delete data instead, but its `reply` must not report a refusal for writes that commit.
std::optional<Failure> find_script_refusal(SpaceLevel space_level, const AtomicRequest& request,
                                           const store::Transaction& transaction,
                                           std::string_view reply);

// Holds the limits at the start of one request. It can be used on any thread.
struct WriteLimits {
  struct MemoryMargin {
    std::int64_t size_bytes = 0;
    std::int64_t used_bytes = 0;
  };

  bool is_active() const { return memory_margin || space_level != SpaceLevel::kAvailable; }

  // Returns a failure if the writes of `request`, whose reply is `reply`, exceed a limit. The
  // caller then undoes `transaction`. Precondition: if is_active(), that has measured its size
  // change.
  std::optional<Failure> find_failure(const AtomicRequest& request,
                                      const store::Transaction& transaction,
                                      std::string_view reply) const;

  // It is set only at the memory limit.
  std::optional<MemoryMargin> memory_margin;
  SpaceLevel space_level = SpaceLevel::kAvailable;
};

// Counts how much one shard has grown since it reached the memory limit.
class WriteLimiter {
 public:
  // Precondition: `port` has a shard that is not offloaded.
  WriteLimits sample_limits(const PortExecutor& port);
  // Call this once a request that ran under `limits` has logged its writes.
  void record_growth(const WriteLimits& limits, std::int64_t growth_bytes);

 private:
  std::int64_t used_margin_bytes_ = 0;
  std::int64_t min_data_bytes_ = INT64_MAX;  // The shard's least size since it reached the limit.
};

}  // namespace keelkv::server
