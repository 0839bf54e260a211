// This node's copy of the system shard: a log session whose records are changes to the ClusterMap.
#pragma once

#include <functional>
#include <memory>

#include "control/cluster_map.h"
#include "control/copy_status.h"
#include "control/map_snapshots.h"
#include "log/client/log_client.h"

namespace keelkv::control {

using CommitCallback = std::function<void(Result<Lsn> lsn)>;

// The map holds only committed changes, on the leader too, so nothing is ever undone.
class SystemLog final : private log::SessionListener {
 public:
  struct Options {
    log::SessionOptions session;
    // The leader stores a snapshot once the records since the last one have this size.
    std::uint64_t snapshot_after_bytes = 0;
  };

  // `client` and `snapshots` must outlive this object. `handle_change` follows every change of the
  // map, the role or the session's status.
  SystemLog(log::LogClient& client, MapSnapshotStore& snapshots, Options options,
            std::function<void()> handle_change);

  // Starts a snapshot transfer that is due. Returns when to call it again.
  MonotonicTime poll(MonotonicTime now);

  const ClusterMap& get_map() const { return map_; }
  Lsn get_map_lsn() const { return map_lsn_; }

  // Returns false while the map replays history, which must not be acted on.
  bool is_loaded() const { return is_loaded_; }
  void mark_loaded();

  // Returns whether the map has every committed record of a log that ends at `position`.
  bool has_applied(log::Position position) const;
  // Unlike the session's position, this one does not move backwards when the map is reloaded.
  log::Position get_highest_position() const;
  // See LogClient::query_log_end.
  void query_end(log::LogClient::PositionCallback callback);

  // Returns whether this copy is the leader and has no proposal in flight, so that get_map() is
  // current.
  bool can_propose() const { return session_->is_leader() && !is_stepping_down_ && !proposal_; }

  // Commits `changes` atomically. Fails with kTimeout if leadership ends first; the changes may
  // then still commit. Precondition: can_propose().
  void propose(const std::vector<MapChange>& changes, CommitCallback callback);

  // Makes poll() store a snapshot, also on a follower.
  void request_snapshot() { is_snapshot_requested_ = true; }

  // An ineligible copy gives up its leadership and never campaigns.
  void set_eligible(bool is_eligible);

  // This node has forced an election, which the map does not show yet. See has_unverified_slots().
  bool is_recovery_unrecorded() const { return is_recovery_unrecorded_; }
  void set_recovery_unrecorded(bool is_unrecorded) { is_recovery_unrecorded_ = is_unrecorded; }

  log::LogSession& get_session() { return *session_; }
  CopyStatus make_status() const;

 private:
  struct Proposal {
    Lsn lsn = 0;
    std::string record;
    CommitCallback callback;
  };

  void apply_entry(const log::EntryView& entry, bool is_own) override;
  void handle_leadership_started() override;
  void handle_commit(Lsn commit_lsn) override;
  void handle_confirmation() override {}
  void handle_leadership_ended() override;
  void handle_snapshot_required(bool has_diverged) override;
  void handle_status_changed() override;

  void apply_record(Lsn lsn, std::string_view record);
  void install_snapshot(MapSnapshot snapshot);

  log::LogClient& client_;
  MapSnapshotStore& snapshots_;
  const Options options_;
  const std::function<void()> handle_change_;
  MonotonicTime next_transfer_time_ = MonotonicTime::min();
  log::Position position_before_reload_;
  ClusterMap map_;
  Lsn map_lsn_ = 0;
  bool is_loaded_ = false;
  std::optional<MonotonicTime> caught_up_time_;
  bool needs_snapshot_ = false;
  bool is_snapshot_requested_ = false;
  std::uint64_t bytes_since_snapshot_ = 0;
  bool is_stepping_down_ = false;
  bool is_recovery_unrecorded_ = false;
  std::optional<Proposal> proposal_;
  std::unique_ptr<log::LogSession> session_;
};

}  // namespace keelkv::control
