// This node's copy of the system shard: a log session whose records are changes to the ClusterMap.
#pragma once

#include <functional>
#include <memory>

#include "control/cluster_map.h"
#include "control/copy_status.h"
#include "log/client/log_client.h"

namespace keelkv::control {

using CommitCallback = std::function<void(Result<Lsn> lsn)>;

// The map holds only committed changes, on the leader too, so nothing is ever undone.
class SystemLog final : private log::SessionListener {
 public:
  // `handle_change` follows every change of the map, the role or the session's status.
  SystemLog(log::LogClient& client, log::SessionOptions options,
            std::function<void()> handle_change);

  const ClusterMap& get_map() const { return map_; }
  Lsn get_map_lsn() const { return map_lsn_; }

  // False while the map replays history, which must not be acted on.
  bool is_loaded() const { return is_loaded_; }

  // Whether this copy is the leader and has no proposal in flight, so that get_map() is current.
  bool can_propose() const { return session_->is_leader() && !is_resigning_ && !proposal_; }

  // Commits `changes` atomically. Fails with kTimeout if leadership ends first; the changes may
  // then still commit. Precondition: can_propose().
  void propose(std::vector<MapChange> changes, CommitCallback callback);

  // An ineligible copy gives up its leadership and never stands.
  void set_eligible(bool is_eligible);

  log::LogSession& get_session() { return *session_; }
  CopyStatus make_status() const;

 private:
  struct Proposal {
    Lsn lsn = 0;
    std::vector<MapChange> changes;
    CommitCallback callback;
  };

  void apply_entry(const log::EntryView& entry, bool is_own) override;
  void handle_leadership_started() override;
  void handle_commit(Lsn commit_lsn) override;
  void handle_confirmation() override {}
  void handle_leadership_ended() override;
  void handle_snapshot_required(bool has_diverged) override;
  void handle_status_changed() override;

  void apply_changes(Lsn lsn, const std::vector<MapChange>& changes);

  std::function<void()> handle_change_;
  ClusterMap map_;
  Lsn map_lsn_ = 0;
  bool is_loaded_ = false;
  bool is_resigning_ = false;
  std::optional<Proposal> proposal_;
  std::unique_ptr<log::LogSession> session_;
};

}  // namespace keelkv::control
