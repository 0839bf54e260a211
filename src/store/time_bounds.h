#pragma once

#include <cstdint>
#include <string_view>

#include "base/clock.h"

namespace keelkv::store {

// This metadata key holds the expiry watermark. Every key and hash field with an earlier deadline
// has expired, on every copy, whether or not it has been deleted yet.
inline constexpr std::string_view kExpiryWatermarkName = "expiry:1";

// Describes how far a transaction may rely on TransactionOptions::now_ms. If it needs more, it has
// to wait.
struct TimeBounds {
  // A deadline before `passed_before_ms` has passed, and one from `future_from_ms` on has not.
  UnixMilliseconds passed_before_ms = 0;
  UnixMilliseconds future_from_ms = 0;
  // This is the shortest lifetime that may be counted from `now_ms`.
  std::int64_t min_lifetime_ms = 0;
  // This says whether `now_ms` may be used at all.
  bool is_known = true;
  // See ProvisionalDeadlines, which needs it only if `min_lifetime_ms` is positive.
  std::int64_t clock_offset_ms = 0;
  // If this is false, a replica treats no deadline as passed, and waits instead.
  bool trusts_watermark = true;
};

// Describes why a transaction could not complete.
enum class WaitReason : std::uint8_t {
  kNone,
  kTime,      // It needs tighter TimeBounds or, on a replica, a later expiry watermark.
  kDeletion,  // It needs the background deletion of expired keys to advance.
  kLock,      // It has observed a key that a background write or a prepared part has locked.
};

}  // namespace keelkv::store
