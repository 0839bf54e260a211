#pragma once

#include <atomic>

#include "migration/options.h"

namespace keelkv::migration {

inline constexpr std::chrono::hours kFinalPause{24};

struct CutoverOptions {
  // After a pause of this length, the cutover fails.
  Duration timeout = 10s;
  // The cutover checks everything and estimates the pause, but changes nothing.
  bool is_dry_run = false;
  bool may_skip_replicas = false;
  bool allows_clock_difference = false;  // See check_clock_difference().
};

struct CutoverResult {
  // This is the time from the pause of the source until the target accepted writes.
  Duration pause{};
  // Each names a node of the source that may accept writes again.
  std::vector<std::string> warnings;
};

// Pauses the source's writes, waits until the running import has applied all of them, and ends the
// migration. All nodes of the source stay paused for kFinalPause, and refuse writes afterwards.
// After an error or `is_interrupted`, the source accepts writes again, or the error says otherwise.
Result<CutoverResult> run_cutover(const Options& options, const CutoverOptions& cutover_options,
                                  const std::atomic<bool>& is_interrupted);

}  // namespace keelkv::migration
