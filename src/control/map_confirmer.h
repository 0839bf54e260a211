// Proves that this node's map has every change that was acknowledged before a given moment.
//
// A round asks the members of the system log for their ends, and succeeds once this node has
// applied the most recent end of a quorum. It needs no controller and no clock. If no quorum
// answers, the round asks the data nodes, a majority of which has applied every acknowledged change
// of users or settings. journal/cluster-wide-state.md has the alternatives.
#pragma once

#include <map>
#include <set>

#include "control/condition_waiter.h"
#include "control/data_node_sets.h"
#include "control/system_log.h"
#include "control/system_shard_host.h"

namespace keelkv::control {

class MapConfirmer {
 public:
  // Without a request, a round starts every `round_interval`.
  MapConfirmer(SystemLog& system_log, SystemShardHost& host, const ClusterView& view,
               Duration round_interval);

  // Calls `callback` with true once a round that starts after this call has succeeded. It gets
  // false after `timeout`, or at the next failure if rounds have already failed for that long.
  void confirm_map(Duration timeout, std::function<void(bool is_confirmed)> callback);

  // Returns the clock of each log node in another site that has answered a round that started at
  // `min_time` or later.
  std::map<std::string, MonotonicTime> get_remote_times(MonotonicTime min_time,
                                                        std::string_view local_node) const;

  // Answers another node's MapPositionQuery. A process that has never reached a quorum of the log
  // may have forgotten a change that its predecessor applied, and has no answer.
  std::optional<log::Position> find_reportable_position() const;

  // Returns when to call it again.
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Round {
    std::uint64_t number = 0;
    MonotonicTime start_time = MonotonicTime::min();
  };

  struct ClockSample {
    MonotonicTime node_time;
    MonotonicTime request_time;  // This is by the local clock.
  };

  MonotonicTime get_next_round_time() const;
  void handle_log_end(const log::LogEnd& log_end);
  // Shortens the lease by the time that the local clock has missed, as that of a suspended VM does.
  void account_for_missed_time(const std::map<std::string, MonotonicTime>& node_times);
  void end_lease_of_replaced_cluster(MonotonicTime now);
  // Call this whenever a majority of the data nodes has answered.
  bool awaits_log_status();
  void query_data_nodes();
  // Ends the query of `last_round_`, with the position that this node must apply.
  void finish_query(std::optional<log::Position> target);
  void confirm_reached_targets();

  SystemLog& system_log_;
  SystemShardHost& host_;
  const ClusterView& view_;
  const Duration round_interval_;
  ConditionWaiter waiter_;
  Round last_round_;
  bool is_query_running_ = false;
  bool has_log_quorum_ = false;
  // While `has_log_quorum_` is false, this is the start of the first round without a quorum.
  MonotonicTime quorum_loss_time_ = MonotonicTime::min();
  std::optional<log::Position> last_log_end_;
  // This is the newest round that waits for each position.
  std::map<log::Position, Round> targets_;
  std::uint64_t requested_round_number_ = 0;
  Round confirmed_round_;
  std::map<std::string, ClockSample> clock_samples_;
  std::ptrdiff_t unreachable_member_count_ = 0;
  // The first and the last of the rounds that have failed since one found a target.
  std::optional<Round> first_failed_round_;
  Round last_failed_round_;
  // A majority of the data nodes has answered during this period, in which the node had no lease.
  MonotonicTime first_majority_time_;
  MonotonicTime last_majority_time_;
};

}  // namespace keelkv::control
