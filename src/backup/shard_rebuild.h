#pragma once

#include "backup/key_filter.h"
#include "backup/replay_plan.h"
#include "shard/causes.h"
#include "shard/group_replayer.h"
#include "shard/slot_ownership.h"
#include "store/database.h"
#include "store/lock_record.h"

namespace keelkv::backup {

// Returns the changes that the home of a lock has decided for its part, or nothing if it aborts.
using LockResolver = std::function<Result<std::optional<std::string>>(const store::LockRecord&)>;

// Represents one shard's data, rebuilt in memory from an archive.
class RebuiltShard {
 public:
  // The shard's state at `lsn` has the contents with which a move hands `slots` over to `target`.
  struct Handover {
    shard::MoveId move_id = 0;
    ShardId target = 0;
    SlotSet slots;
    Lsn lsn = 0;
  };

  // Rebuilds the state at `lsn`. `archive` and `plan` must outlive the result, which may lack the
  // keys that `filter` does not keep. If `resolve_lock` is set, the remaining locks are released,
  // and the replay cannot continue.
  static Result<RebuiltShard> rebuild_to(Archive& archive, const ReplayPlan& plan, Lsn lsn,
                                         const KeyFilter& filter = {},
                                         const LockResolver& resolve_lock = {});

  const SlotSet& get_served_slots() const { return ownership_.get_served_slots(); }
  shard::MoveId get_finished_move_id() const {
    return ownership_.get_state().finished.attempt.move_id;
  }

  std::map<ShardId, Lsn> read_highest_causes() { return shard::read_highest_causes(*database_); }

  // Returns the replayed moves from this shard, except those that their target refused.
  const std::vector<Handover>& get_departures() const { return departures_; }

  // Applies the following entries, and returns the first arrival of each of `slots`.
  Result<std::vector<Handover>> find_arrivals(SlotSet slots);

  // Calls `function` in a read-only transaction that expires nothing.
  template <typename Function>
  auto read_database(Function function) {
    store::Transaction& transaction = database_->begin({.mode = store::TransactionMode::kReplica});
    auto result = function(transaction);
    std::ignore = transaction.finish();
    return result;
  }

  Status visit_keys(Slot slot, const std::function<Status(const store::Key&)>& visit);

 private:
  RebuiltShard(Archive& archive, const ReplayPlan& plan, std::unique_ptr<store::Database> database,
               KeyFilter filter);

  // Stops early once the shard serves one of `awaited_slots`.
  Status replay_to(Lsn lsn, const SlotSet& awaited_slots = {});
  Status apply_entry(const log::EntryView& entry);
  Status apply_group_record(std::string_view record);
  Status apply_effects(std::string_view effects);
  Status release_locks(const LockResolver& resolve_lock);
  void load_ownership();

  Archive& archive_;
  const ReplayPlan& plan_;
  std::unique_ptr<store::Database> database_;
  std::unique_ptr<shard::GroupReplayer> group_replayer_ = std::make_unique<shard::GroupReplayer>();
  KeyFilter filter_;
  bool has_all_keys_ = filter_.keeps_all_keys();
  bool is_skipping_group_ = false;
  Lsn applied_lsn_;
  Lsn digest_mismatch_lsn_ = 0;
  shard::SlotOwnership ownership_;
  std::vector<Handover> departures_;
};

}  // namespace keelkv::backup
