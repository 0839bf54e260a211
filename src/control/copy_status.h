#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/slot.h"
#include "base/types.h"
#include "log/client/clock_offsets.h"
#include "log/client/log_session.h"

namespace keelkv::control {

enum class CopyRole : std::uint8_t {
  kLoading,  // Loads a snapshot or replays the log, and serves nothing yet.
  kReplica,
  kPrimary,
};

inline constexpr Duration kMinReportedClockOffset = 500ms;

// What a worker reports about one shard copy. Data nodes exchange these.
struct CopyStatus {
  ShardId shard_id = 0;
  CopyRole role = CopyRole::kLoading;
  Epoch epoch = 0;  // A primary's own epoch; otherwise the highest one that the copy knows.
  Lsn applied_lsn = 0;
  Lsn commit_lsn = 0;
  Lsn snapshot_lsn = 0;
  Lsn trim_lsn = 0;
  UnixMilliseconds snapshot_time = 0;  // 0: unknown or no snapshot.
  std::uint64_t log_bytes = 0;
  std::uint64_t key_count = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t command_count = 0;  // Since the copy started.
  Duration commit_latency_p99{};    // Of the last few seconds, on a primary.
  std::uint32_t load_percent = 0;   // Progress while kLoading.
  bool is_taking_snapshot = false;
  std::vector<log::MemberStatus> log_members;  // From log::SessionStatus.
  std::vector<SlotRange> owned_slots;          // As committed in the shard's log.
  std::uint64_t finished_move_id =
      0;                              // The last slot move from this shard whose outcome committed.
  std::string problem;                // For `cluster status`, such as a digest mismatch.
  bool has_primary_diverged = false;  // From the copy's DivergenceMonitor, for `epoch`.

  // Set by the control thread.
  std::uint64_t commands_per_second = 0;
  bool is_stalled = false;  // Its worker has stopped reporting.

  // The last slot move for which this shard has committed the source's scripts and functions.
  std::uint64_t latest_import_move_id = 0;

  log::CommitLoss commit_loss;                 // From log::SessionStatus.
  std::vector<log::ClockOffset> wrong_clocks;  // These are off by kMinReportedClockOffset or more.
  Lsn last_change_lsn = 0;                     // No later record has changed a key.
  // Bit v is set if the copy has clients of site view v, and is or has just been their gateway.
  std::uint32_t used_view_mask = 0;

  bool operator==(const CopyStatus&) const = default;
};

}  // namespace keelkv::control
