#pragma once

#include "migration/options.h"

namespace keelkv::migration {

inline constexpr std::chrono::hours kFinalPause{24};

// Pauses the source's writes, waits until the running import has applied all of them, and ends the
// migration. Returns the time from the pause until then, and leaves the source paused for
// kFinalPause. After an error, or a pause of `timeout`, the source accepts writes again.
Result<Duration> run_cutover(const Options& options, Duration timeout);

}  // namespace keelkv::migration
