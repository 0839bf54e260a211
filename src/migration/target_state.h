// This file defines the state of a migration, which the target stores.
// docs/contributors/formats/migration.md describes it.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "client/cluster_client.h"

namespace keelkv::migration {

enum class Phase : std::uint8_t {
  kNone,        // No migration is in progress.
  kStarting,    // Some slots may not have entered the migration yet.
  kFollowing,   // The owner writes to the slots.
  kSealed,      // A cutover has fenced the owner, and checks the slots.
  kFinishing,   // The copy is final, and its slots are leaving the migration.
  kAborting,    // The slots are being emptied, and are leaving the migration.
  kCancelling,  // The slots are leaving a migration that has not written to them.
  // The remaining phases are those of a whole restore, which a data node reports in its status.
  kRestoreLocking = 7,  // The slots are entering the restore, which has changed nothing yet.
  kRestoreLoading,      // The cluster's contents are being replaced.
  kRestoreUnlocking,    // The contents are final, and the slots are leaving the restore.
};

inline bool is_restore(Phase phase) {
  return phase >= Phase::kRestoreLocking && phase <= Phase::kRestoreUnlocking;
}

inline bool is_aborted(Phase phase) {
  return phase == Phase::kAborting || phase == Phase::kCancelling;
}

// A migration has one of these. Every change of it is a compare-and-swap.
struct Control {
  Phase phase = Phase::kNone;
  std::uint64_t migration_id = 0;
  // This identifies the only import process that may allocate epochs.
  std::uint64_t owner_id = 0;
  // This is the last allocated epoch. A slot accepts only the highest one that has acquired it.
  std::uint64_t epoch = 0;
  // This identifies the only cutover that may pause and resume the source, or is 0. Another process
  // may replace it once the target's time has passed `cutover_deadline`.
  std::uint64_t cutover_id = 0;
  UnixMilliseconds cutover_deadline = 0;
};

// Orders the runs of whole restores by their start. Unlike Control, it outlasts them.
struct RestoreOrder {
  std::uint64_t last_run_number = 0;
  // No run with a lower number may take ownership.
  std::uint64_t min_owner_number = 0;
};

// Says who can continue the stream at a checkpoint. The values are stored.
enum class Resumption : std::uint8_t {
  kPossible,
  kNeedsReload,     // The stream has a command that only a new snapshot can reproduce.
  kNeedsFieldCheck  // Only the follower that wrote it knows the unchecked deadlines.
};

// Describes where the data of a slot came from. The origin in the first slot of a source shard is
// also the shard's checkpoint: all of its slots have reached `offset`. The target reads the first
// two members, and refuses reads of an incomplete slot.
struct Origin {
  // This is the epoch that loaded the snapshot, or 0 while the slot waits for its first one.
  std::uint64_t generation = 0;
  // The whole snapshot has been loaded.
  bool is_complete = false;
  Resumption resumption = Resumption::kPossible;
  // This is compute_scope() of the source shard.
  std::uint64_t scope = 0;
  std::string address;
  std::string run_id;
  std::string replication_id;
  std::int64_t offset = 0;
  // This is the argument of the last SELECT before `offset`.
  std::uint64_t selected_database = 0;
};

struct SlotProgress {
  // The slot has all of its writes up to this replication offset, and no later one.
  std::int64_t offset = 0;
  // This is empty until a load has begun.
  std::optional<Origin> origin;

  bool is_complete() const { return origin && origin->is_complete; }
};

// Returns a random ID that is positive as a signed integer.
std::uint64_t generate_id();
std::span<const Slot> list_all_slots();
std::uint64_t compute_scope(std::span<const Slot> slots, std::uint64_t database);

// Returns MIGRATION `subcommand` for `slot`, followed by `numbers`.
client::Request make_slot_request(std::string_view subcommand, Slot slot,
                                  std::initializer_list<std::uint64_t> numbers = {});

Result<Control> read_control(client::ClusterClient& target);
// Applies `change` atomically and returns the result. It is called again after a conflict, possibly
// with a state that already includes its own change.
Result<Control> update_control(client::ClusterClient& target,
                               const std::function<Status(Control&)>& change);
// Works like update_control().
Result<RestoreOrder> update_restore_order(client::ClusterClient& target,
                                          const std::function<Status(RestoreOrder&)>& change);
// Returns whether a cutover holds `control`, and its deadline has not passed.
Result<bool> is_cutover_running(client::ClusterClient& target, const Control& control);
Result<UnixMilliseconds> read_target_time(client::ClusterClient& target);

// Makes every slot refuse the writes of clients. Fails unless the target is empty.
Status begin_slots(client::ClusterClient& target, const Control& control);
Result<std::vector<SlotProgress>> read_slots(client::ClusterClient& target,
                                             std::span<const Slot> slots);
// Works like read_slots(), and fences all epochs below `control.epoch`.
Result<std::vector<SlotProgress>> acquire_slots(client::ClusterClient& target,
                                                const Control& control,
                                                std::span<const Slot> slots);
// Executes the requests that `make_requests` returns for one slot of each shard.
Status execute_on_each_shard(
    client::ClusterClient& target,
    const std::function<std::vector<client::Request>(Slot)>& make_requests);
// Replaces the function libraries of every shard, unless a later epoch has acquired its first slot.
Status replace_libraries(client::ClusterClient& target, const Control& control,
                         std::span<const std::string> libraries);
// Makes the incomplete slots serve reads. This must precede the unlock of any slot, because
// redis-py resends a whole pipeline after LOADING, including the writes that have succeeded.
Status allow_reads(client::ClusterClient& target, const Control& control);
// Completes a phase in which the slots leave. Any process may do that. `last_slots`, which ascend,
// keep their progress until all others have left the migration.
Status end_migration(client::ClusterClient& target, const Control& control,
                     std::span<const Slot> last_slots = {});
// Returns whether `migration_id` is the last migration that was aborted.
Result<bool> was_aborted(client::ClusterClient& target, std::uint64_t migration_id);

// Returns the checkpoint of a source shard with `scope`, if all of its `slots` continue from that.
std::optional<Origin> find_checkpoint(std::span<const SlotProgress> slots, std::uint64_t scope);

// Returns whether the target refused a request because a later epoch has acquired its slot.
bool is_fenced(const Error& error);
// Gives a refusal for lack of memory or log space the code ErrorCode::kUnavailable.
void mark_space_error_as_transient(Error& error);
// Works like ClusterClient::retry_while_unavailable(), but without a timeout: the spool file keeps
// the source's writes meanwhile. It prints the cause of a long wait.
Status retry_until_stopped(client::ClusterClient& target, const std::stop_token& stop_token,
                           const std::function<Status()>& attempt);
// Sends `requests` with retry_until_stopped(). Each attempt repeats the failed ones, in order.
Status execute_until_stopped(client::ClusterClient& target, const std::stop_token& stop_token,
                             std::vector<client::Request> requests);

}  // namespace keelkv::migration
