#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/slot.h"
#include "base/types.h"
#include "control/copy_load.h"
#include "log/client/clock_offsets.h"
#include "log/client/log_session.h"

namespace keelkv::control {

enum class CopyRole : std::uint8_t {
  kLoading,  // Loads a snapshot or replays the log, and serves nothing yet.
  kReplica,
  kPrimary,
};

inline constexpr Duration kMinReportedClockOffset = 500ms;

// Holds what a worker reports about one shard copy. Data nodes exchange these.
struct ReportedCause {
  ShardId shard = 0;
  Lsn lsn = 0;

  bool operator==(const ReportedCause&) const = default;
};

// Describes the transactions across shards. Only a primary reports more than the first two counts.
struct TransactionStatus {
  std::uint64_t lock_wait_count = 0;  // This many requests have waited for a lock.
  std::uint64_t conflict_count = 0;   // This many attempts have met an older one, and were retried.
  std::uint64_t lock_count = 0;
  std::uint64_t decision_count = 0;
  Duration oldest_lock_age{};
  Duration oldest_decision_age{};
  // These are the highest shard::Causes of the shards that have lately had no primary, as of then.
  std::vector<ReportedCause> causes;

  bool operator==(const TransactionStatus&) const = default;
};

struct CopyStatus {
  ShardId shard_id = 0;
  CopyRole role = CopyRole::kLoading;
  Epoch epoch = 0;  // This is a primary's own epoch; otherwise the highest one that the copy knows.
  Lsn applied_lsn = 0;
  Lsn commit_lsn = 0;
  Lsn snapshot_lsn = 0;
  Lsn trim_lsn = 0;
  UnixMilliseconds snapshot_time = 0;  // It is 0 if unknown, or if there is no snapshot.
  std::uint64_t log_bytes = 0;
  std::uint64_t key_count = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t command_count = 0;  // The count starts with the copy.
  Duration commit_latency_p99{};    // A primary measures this over the last few seconds.
  std::uint32_t load_percent = 0;   // This is the progress while kLoading.
  bool is_taking_snapshot = false;
  std::vector<log::MemberStatus> log_members;  // This is copied from log::SessionStatus.
  std::vector<SlotRange> owned_slots;  // This is the ownership that the shard's log has committed.
  std::uint64_t finished_move_id =
      0;                // This is the last slot move from this shard whose outcome committed.
  std::string problem;  // `cluster status` shows this text, for example after a digest mismatch.
  bool has_primary_diverged = false;  // The copy's DivergenceMonitor reports this for `epoch`.

  // It is set by the control thread.
  std::uint64_t commands_per_second = 0;
  bool is_stalled = false;  // Its worker has stopped reporting.

  // The last slot move for which this shard has committed the source's scripts and functions.
  std::uint64_t latest_import_move_id = 0;

  log::CommitLoss commit_loss;                 // This is copied from log::SessionStatus.
  std::vector<log::ClockOffset> wrong_clocks;  // These are off by kMinReportedClockOffset or more.
  Lsn last_change_lsn = 0;                     // No later record has changed a key.
  // Bit v is set if the copy has clients of site view v, and is or has just been their gateway.
  std::uint32_t used_view_mask = 0;
  // The copy takes requests of site clients, or has yet to answer some.
  bool is_forwarding = false;
  std::uint64_t saved_bytes = 0;  // Compression saves this much memory.
  // These are the epochs at `commit_lsn` and `snapshot_lsn`.
  Epoch commit_epoch = 0;
  Epoch snapshot_epoch = 0;
  std::string log_lineage;  // A primary without slots reports LogSession::encode_lineage().
  // While the log cannot carry a digest record, this is the digest at `commit_lsn` with its lowest
  // bit set. Otherwise it is 0.
  std::uint64_t committed_digest = 0;
  bool was_commit_primary = false;  // This copy was the primary of `commit_epoch`.
  CopyLoad load;
  TransactionStatus transactions;

  // Unlike `memory_bytes`, this is about equal in all copies that have the same data.
  std::uint64_t get_uncompressed_bytes() const { return memory_bytes + saved_bytes; }

  bool operator==(const CopyStatus&) const = default;
};

}  // namespace keelkv::control
