#pragma once

#include <absl/time/time.h>

#include <string>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv::backup {

// Returns, for example, "2027-01-07T23:05:54.315Z".
inline std::string format_timestamp(UnixMilliseconds time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(time), absl::UTCTimeZone());
}

// Accepts RFC 3339, which requires "Z" or an offset, and rounds down to milliseconds.
inline Result<UnixMilliseconds> parse_timestamp(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "time {:?} is not like 2027-01-07T23:05:54.315Z or 2027-01-08T01:05:54+02:00",
                      text);
  }
  return absl::ToUnixMillis(time);
}

}  // namespace keelkv::backup
