#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "base/result.h"
#include "base/types.h"

namespace keelkv::shard {

// Bounds the memory that a replica uses for the large writes that it replays on other threads.
struct ReplayLimits {
  using Replay = absl::FunctionRef<Status()>;

  // The copy takes no entry while fragments of this size wait for their assembly.
  std::size_t max_waiting_bytes = 64 * kMiB;
  // The shard calls this on its own thread before each replay, while it still has its database.
  std::function<void()> report_memory = [] {};
  // Runs a replay on the calling thread, and returns its result. An announce_allocation() in the
  // replay may wait, or may end it with ErrorCode::kNoSpace. This may be called after the shard's
  // destruction.
  std::function<Status(Replay)> run_replay = [](Replay replay) { return replay(); };
};

}  // namespace keelkv::shard
