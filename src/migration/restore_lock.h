// A whole restore runs as a migration whose source is an archive. docs/contributors/restore.md
// describes its phases.
#pragma once

#include <mutex>

#include "migration/slot_writer.h"
#include "transfer/import_target.h"

namespace keelkv::migration {

Error make_takeover_error();

// Keeps clients from writing to a cluster, and from reading its incomplete slots. The state is in
// the cluster, so it outlasts a failover and this process. Not thread-safe.
class RestoreLock {
 public:
  explicit RestoreLock(client::ClusterOptions options)
      : options_(std::move(options)), client_(options_) {}

  // Also allocates this run's number.
  Status connect();
  // After connect(), they do not depend on the given nodes staying up.
  const client::ClusterOptions& get_options() const { return options_; }
  client::ClusterClient& get_client() { return client_; }

  Phase get_phase() const { return control_.phase; }

  std::uint64_t get_run_number() const { return run_number_; }

  // Keeps the runs that started earlier from taking ownership. Fails if a later one has done so.
  Status exclude_earlier_runs();
  // Displaces the restore that is in progress, or begins one. No slot changes yet.
  Status take_ownership();
  // Fails if another run has taken ownership since this one did.
  Status check_ownership();
  // Returns whether a run that started later is known to have excluded this one.
  bool is_displaced();
  // Locks every slot, and fences any earlier restore. Unless that one has deleted the cluster's
  // contents already, it then calls `check_contents`, whose failure unlocks the slots again.
  Status acquire(const std::function<Status()>& check_contents);
  // Deletes every key, token, function and script. Calls `prepare_load`, if it is set, before the
  // first request that a low memory limit refuses.
  Status delete_contents(const std::function<Status()>& prepare_load = {});
  // Returns a target whose writes execute only until the slots are released, or another restore
  // acquires them. Several threads may call it. Precondition: delete_contents() has succeeded.
  std::unique_ptr<transfer::ImportTarget> open_target();
  // Deletes the temporary keys of failed attempts so that no delayed write can create them again.
  Status finish_load();
  // Unlocks the slots through `client`, which may have other credentials.
  Status release(client::ClusterClient& client);

 private:
  class Target;

  Status reset_slots();
  Status change_phase(client::ClusterClient& client, Phase phase);
  Status lock_slots();

  client::ClusterOptions options_;
  client::ClusterClient client_;
  const std::uint64_t owner_id_ = generate_id();
  std::uint64_t run_number_ = 0;
  Control control_;
  std::optional<SlotWriter> writer_;
  std::mutex deletions_mutex_;
  std::vector<client::Request> deletions_;
};

// Unlocks the cluster after an interrupted restore, and deletes its contents if they are
// incomplete. Returns the phase in which the restore was.
Result<Phase> abort_restore(const client::ClusterOptions& options);

}  // namespace keelkv::migration
