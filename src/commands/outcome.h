#pragma once

#include <cstdint>

namespace keelkv::commands {

// Says what has become of a request, whatever the text of its reply. Links carry these numbers.
enum class Outcome : std::uint8_t {
  kExecuted,  // The reply is the command's own, which can be an error such as WRONGTYPE.
  kRejected,  // The request is invalid or not permitted, so a resend would fail too.

  // The request is valid, and has had no effect.
  kMoved,              // MOVED: another port serves its slot.
  kUnavailable,        // CLUSTERDOWN
  kReadOnly,           // READONLY
  kOutOfSpace,         // OOM: the memory or the log's disks are full.
  kMigrating,          // MIGRATING: a live migration owns the data.
  kBehindFailedWrite,  // A primary has undone it, because it publishes behind a failed write.

  kUncertain,  // UNCERTAIN: the write may or may not have been applied.
};

}  // namespace keelkv::commands
