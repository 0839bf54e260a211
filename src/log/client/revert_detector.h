// Decides which members may have been reverted together with their shared memory, from what one
// copy has seen of them. "Reverted machines" in docs/contributors/log-protocol.md has the rules.
// Performs no I/O and reads no clock.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "log/client/clock_reading.h"
#include "log/client/quorum_rules.h"
#include "log/client/witness_record.h"

namespace keelkv::log {

class RevertDetector {
 public:
  // Describes the copy's own data node.
  struct Options {
    std::string site;
    MachineId machine_id = 0;
    bool has_explicit_machine = false;
  };

  struct NodeView {
    std::string_view name;
    const LogStatus* status = nullptr;           // It is null while the node is unreachable.
    const LogStatus* previous_status = nullptr;  // This is the last one that was invalidated.
    std::uint64_t unanswered_attempt_count = 0;  // See Environment::count_unanswered_attempts().
  };

  // Describes the session at the time of a call.
  struct View {
    MonotonicTime now;
    const Membership* membership = nullptr;
    MemberReports reports{};
    std::vector<NodeView> nodes;  // It has an element for each node that was added.
    bool has_outvoted_member = false;
    Position earlier_commit;  // See Witness::get_earlier_commit().
  };

  // In a clock check, the caller sends each node a Watch, and then asks for its clocks.
  enum class Action : std::uint8_t { kNone, kUpdate, kStartClockCheck };

  explicit RevertDetector(Options options) : options_(std::move(options)) {}

  // The methods below take only the names of nodes that were added. So does every member of a View.
  void add_node(const NodeAddress& node, bool is_connected,
                const std::optional<WitnessedMember>& earlier);
  void remove_node(const std::string& name) { nodes_.erase(name); }

  void record_status(std::string_view name, const LogStatus& status, MonotonicTime now,
                     absl::FunctionRef<std::uint64_t()> generate_nonce);
  // Returns nothing for an answer that a later one has overtaken. `make_view` is rarely called.
  std::optional<Action> record_answer(std::string_view name, const LeaseResult& result,
                                      MonotonicTime now, absl::FunctionRef<View()> make_view);
  Action handle_connection(std::string_view name, bool has_seen_leader, MonotonicTime now);
  Action handle_disconnection(std::string_view name, const View& view);

  // Call it after any change of the statuses, and on Action::kUpdate. Returns the nodes that need a
  // new Watch.
  std::vector<std::string_view> update(const View& view);

  // Sets Watch::sync_mark and Watch::min_shard_time.
  void complete_watch(std::string_view name, Watch& watch) const;
  bool has_reported(std::string_view name) const { return get_node(name).has_reported; }
  // Returns Node::checked_end, or nothing if it is outdated.
  std::optional<Position> find_checked_end(std::string_view name) const;
  // Returns true if the node is unverified, and its elapsed-time clock has counted less than that
  // of another node with the log.
  bool has_missed_time(const View& view, std::string_view name) const;

  std::vector<WitnessedMember> list_witnessed_members(const Membership& membership) const;

  // The following require view.membership.
  RevertEvidence collect_evidence(const View& view) const;
  // Unlike collect_evidence(), this assumes that a pending clock check will find nothing.
  RevertEvidence predict_evidence(const View& view) const;
  MemberFlags find_unverified_members(const View& view, const MemberReports& reports) const;

  bool is_verified(std::string_view name) const { return get_node(name).is_verified; }
  // Verifies the nodes that have been connected since `start_time`, when the election began.
  void record_won_election(MonotonicTime start_time);
  // Verifies members for the leader of `epoch`. Returns false if a voting or refilling member
  // cannot be verified until an unreachable one returns.
  bool verify_members(const View& view, Epoch epoch);
  bool has_verified_quorum(const View& view) const;

 private:
  struct Answer {
    ClockReading reading;
    MonotonicTime arrival_time;
  };

  struct Node {
    std::string site;
    bool is_connected = false;
    bool has_reported = false;
    SyncMark sync_mark;  // This comes from the latest status. It outlasts the connection.

    // A revert of the node's machine after this time would have broken the connection.
    MonotonicTime connection_time = MonotonicTime::min();
    MonotonicTime disconnection_time = MonotonicTime::min();  // It is min() while connected.
    // The node has answered a request of this time. It is max() once the connection has closed.
    MonotonicTime answered_time = MonotonicTime::min();
    Answer last_answer;  // It outlasts the connection.

    // The copy has seen the node follow a leader, and has lost no connection to it since, except
    // by the end of its process.
    bool is_observed = false;
    // The copy has started an observation since `connection_time`.
    bool is_observed_on_connection = false;
    // At this time the node was observed, and either had stopped or answered a request.
    MonotonicTime observation_time = MonotonicTime::min();
    // This is NodeView::unanswered_attempt_count when `is_observed` was last set.
    std::uint64_t unanswered_attempt_count = 0;
    // The copy has established, as a leader and since `connection_time`, that the node has
    // forgotten no commit of another leader.
    bool is_verified = false;
    // The node was verified on an earlier connection, and its elapsed-time clock has missed no time
    // against the local one across any reconnect since.
    bool has_continuous_clock = false;

    // This is LogStatus::shard_time minus the local elapsed-time clock at its arrival.
    std::int64_t shard_time_offset_ms = 0;
    UnixMilliseconds min_shard_time = 0;  // See Watch::min_shard_time.

    // This is the member's acknowledged end or latest known commit at the last clock check that it
    // has answered. It covers every commit that another member can have lost in an earlier revert.
    Position checked_end;
    bool is_end_check_due = true;
    // The copy has started, or a node has reconnected, since `checked_end` was set.
    bool is_checked_end_outdated = true;
    // This is the last `checked_end` at which another member may have had an unobserved revert.
    // Observing this member from then on does not show that those records are uncommitted.
    Position unobserved_end;

    MonotonicTime get_request_time() const { return last_answer.reading.request_time; }
  };

  Node& get_node(std::string_view name);
  const Node& get_node(std::string_view name) const;
  bool is_observed(const View& view, std::string_view name) const;
  void start_observation(const View& view, std::string_view name);
  void start_clock_check(MonotonicTime now);
  bool has_independent_clocks(const View& view, std::string_view reconnected_name) const;
  void handle_missed_time(MonotonicTime start_time, MonotonicTime now);
  // Returns the statuses of the members that have answered the last clock check, if a quorum has.
  MemberReports get_checked_reports(const View& view) const;
  bool has_unobserved_last_commits(const View& view, std::string_view name) const;
  MemberFlags find_unobserved_members(const View& view) const;
  MemberFlags find_members_with_missed_time(const View& view, bool includes_verified = false) const;
  // Also returns those that report no time, if a member is missing.
  MemberFlags find_members_without_current_time(const View& view,
                                                bool includes_verified = false) const;
  MemberPositions get_unobserved_ends(const View& view) const;
  void record_checked_ends(const View& view);
  void start_observations(const View& view);
  std::vector<std::string_view> correct_clock_drift(const View& view);

  const Options options_;
  std::map<std::string, Node, std::less<>> nodes_;
  // At this time, the copy last asked all nodes for their clocks, to check that its own has run.
  MonotonicTime clock_check_time_ = MonotonicTime::min() + 1ns;
  // At this time, the copy last found that its elapsed-time clock had missed time.
  MonotonicTime resumption_time_ = MonotonicTime::min();
};

}  // namespace keelkv::log
