#include "log/protocol/log_conflict.h"

#include "base/injection.h"

namespace keelkv::log {

std::optional<Position> find_conflicting_commit(const StoredLog& log,
                                                const EpochHistory& leader_history) {
  const Position snapshot = log.get_snapshot_position();
  // A snapshot of a later epoch shows only that this leader has been replaced.
  if (leader_history.contradicts(snapshot) && snapshot.epoch < leader_history.starts.back().epoch) {
    return snapshot;
  }
  const Position commit = log.get_commit_position();
  return leader_history.contradicts(commit) ? std::optional(commit) : std::nullopt;
}

bool may_have_lost_commit(const StoredLog& log, Epoch followed_epoch,
                          const EpochHistory& leader_history) {
  const Position commit = log.get_commit_position();
  // Only an election that skips epochs can lack a commit.
  return commit.lsn > 0 && leader_history.starts.size() == kMaxHistoryEpochCount &&
         leader_history.starts.front().epoch >= followed_epoch + kMinEpochGap &&
         !leader_history.contradicts(commit) &&
         !reach_injection_point("bug_trust_log_before_history");
}

bool must_quarantine(const StoredLog& log, const EpochHistory& leader_history,
                     bool has_missed_forced_recovery) {
  if (reach_injection_point("bug_delete_conflicting_log")) return false;
  if (find_conflicting_commit(log, leader_history)) return true;
  // A forced recovery has no quorum, so any record that it did not adopt may have committed.
  return has_missed_forced_recovery && log.get_end().lsn > 0 &&
         !leader_history.contains(log.get_end());
}

}  // namespace keelkv::log
